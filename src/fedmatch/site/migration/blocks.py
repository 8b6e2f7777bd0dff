"""Keeps a dataset out of use while it may hold a withdrawn person whom the registry cannot find in it.

A restored site can have a withdrawal from a dataset whose donors were assigned after its backup.

Earlier releases searched all datasets at each withdrawal. Where the migration has evidence that such a search would
have found cells, but no proof of who they are, it stores a `Suspicion`. That has no effect until the person withdraws.
"""

import shlex
from collections import defaultdict
from collections.abc import Container, Iterable
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.site.donors.records import DonorId, PersonWithdrawal
from fedmatch.site.donors.registry import Registry, read_registry
from fedmatch.site.migration.tombstones import DeferredSearch, UndecidedSearch, list_request_paths
from fedmatch.site.state import kinds
from fedmatch.site.storage.datasets import list_stored_directories, lock_withdrawals, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import Tombstone, read_tombstones, write_tombstone
from fedmatch.storage.files import create_directory, write_file


class Suspicion(msgspec.Struct, frozen=True):
    """Cells of `person` may be among those of `donor`, in every dataset that has that id."""

    person: DonorId
    donor: DonorId | None
    dataset_name: str = ""
    digest: str = ""
    """Without `donor`: the dataset in which the registry has no donors, for as long as it has none."""


class SuspicionChange(Tombstone, frozen=True, cache_hash=True):
    directory_name = "suspicions"
    added: tuple[Suspicion, ...] = ()
    cleared: tuple[Suspicion, ...] = ()
    """The suspicions that the steward has denied."""


class _Block(NamedTuple):
    dataset_name: str
    digest: str
    value: str | None
    """The value of the donor column."""
    suspicion: Suspicion


def add_suspicions(layout: SiteLayout, suspicions: Iterable[Suspicion]) -> None:
    known = {item for change in read_tombstones(layout, SuspicionChange).values() for item in change.added}
    if added := tuple(item for item in dict.fromkeys(suspicions) if item not in known):
        write_tombstone(layout, SuspicionChange(added))


def _list_unlinked_ids(registry: Registry) -> list[Suspicion]:
    """An import asks about an equal id, but nobody has answered that for two datasets of an earlier release."""
    declared_ids, spellings = {key for entry in registry.entries for key in entry.new_ids}, defaultdict(list)
    ids = (donor.id for item in registry.attributions.values() for donor in item.donors.values())
    for item in (item for item in dict.fromkeys(ids) if item not in declared_ids):
        spellings[item.normal_form].append(item)
    withdrawn_ids = (item for items in spellings.values() for item in items if registry.has_withdrawn_person([item]))
    return [Suspicion(item, other) for item in withdrawn_ids for other in spellings[item.normal_form] if other != item]


@lru_cache(maxsize=8)
def _find_blocks(changes: tuple[SuspicionChange, ...], registry: Registry) -> list[_Block]:
    cleared = {item for change in changes for item in change.cleared}
    added = (*(item for change in changes for item in change.added), *_list_unlinked_ids(registry))
    suspicions = [item for item in dict.fromkeys(added) if item not in cleared]
    blocks = []
    for item in (item for item in suspicions if registry.has_withdrawn_person([item.person])):
        if item.donor is None:
            if (item.dataset_name, item.digest) not in registry.attributions:
                blocks.append(_Block(item.dataset_name, item.digest, None, item))
        elif not registry.has_withdrawn_person([item.donor]):
            for key, attribution in registry.attributions.items():
                values = registry.select_donors(attribution, registry.find_persons([item.donor]))
                blocks += (_Block(*key, value, item) for value in values)
    return blocks


def _list_blocks(layout: SiteLayout) -> list[_Block]:
    if not read_tombstones(layout, PersonWithdrawal):
        return []
    return _find_blocks(tuple(read_tombstones(layout, SuspicionChange).values()), read_registry(layout))


def list_undecided_searches(layout: SiteLayout, digest: str) -> list[UndecidedSearch]:
    """Return those of the dataset `digest` that no decision or withdrawal of the suspected cells has ended."""
    searches = [item for item in read_tombstones(layout, UndecidedSearch).values() if item.digest == digest]
    decided_keys = {search.key for search in searches if not search.suspected_rows}
    return [
        search
        for search in searches
        if search.key not in decided_keys
        and not np.isin(search.suspected_rows, read_withdrawn_rows(layout, digest)).all()
    ]


def _get_marker_path(layout: SiteLayout, tombstone_id: str) -> Path:
    """Losing a marker only repeats the search."""
    return layout.data_directory / kinds.COMPLETED_SEARCHES.name / tombstone_id


def mark_search_complete(layout: SiteLayout, tombstone_id: str) -> None:
    create_directory((path := _get_marker_path(layout, tombstone_id)).parent)
    write_file(path, b"")


def list_due_searches(layout: SiteLayout) -> dict[str, DeferredSearch]:
    """Return the incomplete searches whose dataset is stored again, by the names of their tombstones."""
    return {
        tombstone_id: search
        for tombstone_id, search in read_tombstones(layout, DeferredSearch).items()
        if not _get_marker_path(layout, tombstone_id).exists() and search.digest in list_stored_directories(layout)
    }


def _describe_remedy(layout: SiteLayout, name: str, reason: str, remedy: str = "") -> str:
    remedy = remedy or "run `fedmatch site withdraw` for their id in it"
    return (
        f"dataset {name} is not used, because it may hold a withdrawn donor: {reason}. If it does, {remedy}. Once it "
        f"does not, state that with `fedmatch site donors clear {name} --directory "
        f"{shlex.quote(str(layout.directory.absolute()))}`"
    )


def _describe_suspicion(layout: SiteLayout, block: _Block) -> str:
    name, person = block.dataset_name, block.suspicion.person
    if block.value:
        remedy = f"run `fedmatch site withdraw --dataset {name} --donor {shlex.quote(block.value)}`"
        return _describe_remedy(layout, name, f"its donor {block.value!r} may be {person}", remedy)
    remedy = (
        f"run `fedmatch site donors assign {name} --donor-column COLUMN`; if that leaves this version, put its source "
        f"back, or remove its runs and run `fedmatch site remove-dataset {block.digest}`"
    )
    return _describe_remedy(layout, name, f"its donors are unknown, and may include {person}", remedy)


def describe_person_blocks(layout: SiteLayout, person: DonorId, digests: Container[str]) -> list[str]:
    """Return why those of `digests` that may still hold the withdrawn `person` are not used, with the remedies."""
    registry = read_registry(layout)
    blocks = (block for block in _list_blocks(layout) if person in registry.find_persons([block.suspicion.person]))
    distinct = {(block.dataset_name, block.value): block for block in blocks if block.digest in digests}
    return [_describe_suspicion(layout, block) for block in distinct.values()]


def describe_block(layout: SiteLayout, digest: str) -> str | None:
    """Return why the dataset `digest` must not be used, with the remedy. The text must not leave the site."""
    if list_request_paths(layout) or any(search.digest == digest for search in list_due_searches(layout).values()):
        return "a withdrawal of an earlier release is incomplete; repeat `fedmatch site withdraw`, or start the site"
    if read_tombstones(layout, PersonWithdrawal) and digest in read_registry(layout).unattributed_digests:
        return (
            "a donor was withdrawn from the dataset after the site's backup, which lacks the dataset's donors; repeat "
            "`fedmatch site donors assign` for it, which erases the donor's cells"
        )
    for block in (block for block in _list_blocks(layout) if block.digest == digest):
        return _describe_suspicion(layout, block)
    for search in list_undecided_searches(layout, digest):
        reason = f"{search.donor!r} withdrew from dataset {search.requested_dataset}, and {search.reason}"
        return _describe_remedy(layout, search.dataset_name, reason)
    return None


def clear_datasets(layout: SiteLayout, digests: set[str]) -> bool:
    """Record that the `digests` hold none of the persons who have withdrawn so far. Return whether that was open."""
    with lock_withdrawals(layout):
        searches = [search for digest in sorted(digests) for search in list_undecided_searches(layout, digest)]
        for search in searches:
            write_tombstone(layout, msgspec.structs.replace(search, suspected_rows=()))
        if cleared := tuple({block.suspicion: None for block in _list_blocks(layout) if block.digest in digests}):
            write_tombstone(layout, SuspicionChange(cleared=cleared))
    return bool(searches or cleared)
