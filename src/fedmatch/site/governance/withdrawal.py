"""Starts, resumes and repeats the withdrawal of a donor. `erasure.py` then deletes the cells.

The request is stored first, and no dataset is used until the search has written all its tombstones. The search is
imported only when it is needed, because the readers take a second to import.
"""

import logging
from collections import Counter
from collections.abc import Collection
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import msgspec

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.withdrawal_request import WithdrawalRequest, WithdrawalScope
from fedmatch.site.storage.catalog import Registration, find_registration, list_all_registrations
from fedmatch.site.storage.datasets import list_stored_directories, lock_withdrawals
from fedmatch.site.storage.deferred_searches import list_due_searches, list_request_paths, list_undecided_searches
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.suppression import select_spellings
from fedmatch.site.storage.tombstones import (
    DeferredSearch,
    UndecidedSearch,
    list_withdrawals,
    read_tombstones,
    write_tombstone,
)
from fedmatch.storage.files import create_directory, delete_path, write_file

_LOGGER = logging.getLogger(__name__)


def _search_datasets(
    layout: SiteLayout, request: WithdrawalRequest, absent_names: Collection[str] = (), *, is_deferred: bool = False
) -> WithdrawalScope:
    from fedmatch.site.governance.withdrawal_search import WithdrawalSearch

    with suppress(UnavailableError):  # A dataset is readable only after its earlier withdrawals are complete.
        complete_erasures(layout)
    with ExitStack() as resources:
        return WithdrawalSearch(layout, request, resources).write_tombstones(absent_names, is_deferred=is_deferred)


def _execute_request(
    layout: SiteLayout,
    path: Path,
    request: WithdrawalRequest,
    absent_names: Collection[str] = (),
    *,
    was_searched: bool = False,
) -> WithdrawalScope:
    try:
        scope = _search_datasets(layout, request, absent_names)
    except (InputError, NotFoundError) as error:
        if was_searched or not isinstance(error.__cause__, DamagedDatasetError):  # A backup may restore the dataset.
            delete_path(path)
        raise
    delete_path(path)
    return scope


def withdraw_donor(
    layout: SiteLayout,
    registration: Registration,
    donor: str,
    donor_column: str | None = None,
    absent_names: Collection[str] = (),
    *,
    is_repetition: bool = False,
) -> WithdrawalScope:
    """Write the tombstones of `donor`. A repetition writes those that are missing.

    `absent_names` are undecided datasets that, by the steward's decision, have no cell of the donor left.
    """
    name = registration.info.name
    if donor_column and registration.options.donor_column not in (None, donor_column):
        raise InputError(
            f"dataset {name} was prepared with the donor column {registration.options.donor_column!r}, not "
            f"{donor_column!r}; withdraw each of the person's ids in that column, without --donor-column"
        )
    if (donor_column := registration.options.donor_column or donor_column) is None:
        raise InputError(f"dataset {name} was prepared without donors; name the source's column with --donor-column")
    request = WithdrawalRequest(name, donor, donor_column, registration.info.digest, is_repetition)
    path = layout.pending_withdrawal_directory / compute_digest(content := msgspec.json.encode(request))
    was_searched = not list_request_paths(layout) and any(
        (item.requested_dataset, item.donor) == (name, donor) for item in list_withdrawals(layout, request.digest)
    )
    create_directory(path.parent)
    write_file(path, content)
    with lock_withdrawals(layout):
        return _execute_request(layout, path, request, absent_names, was_searched=was_searched)


def _is_withdrawn_version_removed(layout: SiteLayout, name: str, donor: str) -> bool:
    digests = {item.info.digest for item in list_all_registrations(layout) if item.info.name == name}
    if digests and list_request_paths(layout):  # A killed command may not have written its tombstones.
        return False
    return not any(item.digest in digests and select_spellings([donor], item.ids) for item in list_withdrawals(layout))


def withdraw_or_decide(
    layout: SiteLayout, name: str, donor: str, donor_column: str | None, absent_names: Collection[str]
) -> WithdrawalScope:
    """Like `withdraw_donor`, but `absent_names` also apply after the removal of those datasets or of dataset `name`."""
    searches = [
        item
        for item in read_tombstones(layout, UndecidedSearch).values()
        if item.requested_dataset == name and select_spellings([donor], [item.donor])
    ]
    decisions = {item.create_decision() for item in searches if item.dataset_name in absent_names}
    for absent_name in set(absent_names) - {
        *list_stored_directories(layout),
        *(item.dataset_name for item in searches),
    }:
        find_registration(layout, absent_name)
    if decisions and _is_withdrawn_version_removed(layout, name, donor):
        scope = WithdrawalScope()  # A later dataset `name` may give the id to another person.
        scope.notes.append(
            f"No version of dataset {name} has this withdrawal any longer, so only --absent-from was recorded. "
            "Omit that option to start a new withdrawal."
        )
    else:
        scope = withdraw_donor(layout, find_registration(layout, name), donor, donor_column, absent_names)
    for decision in decisions:
        write_tombstone(layout, decision)
        scope.decided_digests.append(decision.digest)
    candidates = [*searches, *scope.undecided_searches]
    scope.undecided_searches = [item for item in list_undecided_searches(layout) if item in candidates]
    return scope


def _log_scope(scope: WithdrawalScope) -> None:
    for note in scope.notes:
        _LOGGER.warning("%s", note)
    for search in scope.undecided_searches:
        _LOGGER.warning("dataset %s may hold a withdrawn donor; see `fedmatch site datasets`", search.dataset_name)


def _resume_request(layout: SiteLayout, path: Path) -> None:
    if compute_digest(content := path.read_bytes()) != path.name:
        raise InputError(f"the request {path} is damaged; repeat the last `fedmatch site withdraw`, then delete it")
    request = msgspec.json.decode(content, type=WithdrawalRequest)
    digests = [item.info.digest for item in list_all_registrations(layout) if item.info.name == request.dataset_name]
    if not digests:
        delete_path(path)
        return
    request = request if request.digest in digests else request._replace(digest=digests[-1])
    _log_scope(_execute_request(layout, path, request))


def _resume_deferred_search(layout: SiteLayout, search: DeferredSearch) -> None:
    name = search.requested_dataset or search.dataset_name
    request = WithdrawalRequest(name, search.donor, search.donor_column, search.digest)
    _log_scope(_search_datasets(layout, request, is_deferred=True))


def resume_withdrawals(layout: SiteLayout) -> None:
    """Continue the searches of killed commands, and those of datasets that were lost and are stored again."""
    if not (list_request_paths(layout) or list_due_searches(layout)):
        return
    errors = []
    with suppress(BlockingIOError), lock_withdrawals(layout, is_blocking=False):  # The command may be running.
        steps = [partial(_resume_request, layout, path) for path in list_request_paths(layout)]
        steps += [partial(_resume_deferred_search, layout, search) for search in list_due_searches(layout)]
        for step in steps:
            try:
                step()
            except FedmatchError as error:
                errors.append(error)
    if errors:
        raise errors[0]


def repeat_withdrawal(
    layout: SiteLayout, digest: str, token: str, missing_keys: Collection[tuple[str, str]] = ()
) -> None:
    """Write the tombstones of the withdrawal `token` from the dataset `digest` again, after they were lost.

    The steward's requests among `missing_keys`, the digests and tokens of all lost tombstones, come first, because
    their searches compare cells that any other tombstone erases.
    """
    key_counts = Counter(key[0] for key in missing_keys)  # A request that completes another shares its dataset.
    for key in sorted(missing_keys, key=lambda key: (key_counts[key[0]], key)):
        with suppress(FedmatchError):  # The call for `key` reports it.
            _repeat_token(layout, *key, accepts_indirect=False)
    _repeat_token(layout, digest, token, accepts_indirect=True)


def _repeat_token(layout: SiteLayout, digest: str, token: str, *, accepts_indirect: bool) -> None:
    from fedmatch.site.governance.dataset_cells import DatasetCells
    from fedmatch.site.governance.withdrawal_search import WithdrawalSearch

    registrations = [item for item in list_all_registrations(layout) if item.info.digest == digest]
    if not registrations or any(withdrawal.token == token for withdrawal in list_withdrawals(layout, digest)):
        return
    with lock_withdrawals(layout), ExitStack() as resources:
        cells = DatasetCells(layout, digest, registrations, "", resources)
        for item in cells.withdrawals:  # The repetition of another token may have erased the id already.
            if item.token == cells.compute_indirect_token(token) or token == cells.compute_indirect_token(item.token):
                write_tombstone(layout, msgspec.structs.replace(item, token=token))
                return
        ids = dict(zip(cells.donors.tokens, cells.donors.ids, strict=True))
        donor = {cells.compute_indirect_token(key): value for key, value in ids.items()}.get(token)
        if donor and accepts_indirect:
            request = WithdrawalRequest(cells.name, donor, cells.donor_column, digest)
            WithdrawalSearch(layout, request, resources).write_indirect_tombstone(cells, token)
            return
    if not (donor := ids.get(token)):
        raise InputError(
            f"a donor was withdrawn from dataset {registrations[0].info.name} after the backup that this site was "
            "restored from; repeat `fedmatch site withdraw`"
        )
    # As in the command, the newest version defines the person. It may correct the donors of an earlier one.
    newest = [item for item in list_all_registrations(layout) if item.info.name == registrations[0].info.name][-1]
    donor_column = newest.options.donor_column or cells.donor_column
    _log_scope(withdraw_donor(layout, newest, donor, donor_column, is_repetition=True))
