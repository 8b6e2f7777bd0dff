"""The datasets of a serving site: loaded, verified and, after a disk loss, prepared again."""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from msgspec.structs import replace

from fedmatch.datasets.prepared import FORMAT_VERSION, PreparedDataset
from fedmatch.errors import FedmatchError, NotFoundError, PolicyError, is_transient_error
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Catalog, DatasetInfo
from fedmatch.protocol.records import RunRecord, RunRequest
from fedmatch.protocol.spec import MIN_LINK_COUNT, Side, Spec
from fedmatch.site.daemon.cell_integrity import CellMonitor
from fedmatch.site.daemon.changes import POLL_SECONDS, ChangeDetector
from fedmatch.site.daemon.integrity import IntegrityMonitor
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.governance.policy import Policy, Rules, load_policy
from fedmatch.site.governance.policy_edits import audit_policy
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.storage.catalog import Registration, find_run_registration, list_catalog_inputs, list_registrations
from fedmatch.site.storage.columns import ColumnStore, compute_annotation_digest
from fedmatch.site.storage.datasets import get_unpublished_directory, list_unpublished_digests
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_REMEDY = "the steward has to repeat `fedmatch site prepare`, as `fedmatch site datasets` shows"


def _round_cell_count(cell_count: int) -> int:
    """Keep two digits, because the difference of two exact counts would be that of an added or withdrawn donor."""
    return cell_count - cell_count % int(10 ** max(len(str(cell_count)) - 2, 0))


class ChangedColumnError(RejectionError):
    """The labels that a version of an atlas has pinned are no longer available."""


class DatasetRegistry:
    """All methods are thread-safe. Daemon threads follow the catalog, and repair the datasets and their cells."""

    def __init__(self, layout: SiteLayout, site: str, thread_count: int) -> None:
        self._layout, self._site = layout, site
        self._registrations = list_registrations(layout)
        self._catalog_changes = ChangeDetector(list_catalog_inputs(layout))
        self._reload_lock = threading.Lock()
        self._monitor = IntegrityMonitor(layout, self._list_versions, thread_count)
        self._cell_monitor = CellMonitor(layout, self._list_versions, thread_count)
        self.suspended_digests: set[str] = set()
        """Datasets from which, according to a run record, a donor was withdrawn after the site's last backup."""
        self.overcounting_digests: frozenset[str] = frozenset()
        """A copy of `Registry.overcounting_digests`, which the erasure thread keeps current."""

    def start_threads(self, on_change: Callable[[], None]) -> None:
        with suppress(FedmatchError):
            for line in list_required_actions(self._layout, self.read_policy()):
                _LOGGER.warning("%s", line)
        threading.Thread(target=self._follow_catalog, args=(on_change,), daemon=True).start()
        self._monitor.start_thread()
        self._cell_monitor.start_thread()

    def _follow_catalog(self, on_change: Callable[[], None]) -> None:
        marker_directory = get_unpublished_directory(self._layout)
        changes = ChangeDetector([*list_catalog_inputs(self._layout), self._layout.policy_path, marker_directory])
        is_policy_audited = False
        while True:
            if changes.poll_paths():
                is_policy_audited = False
                try:
                    self.reload_catalog()
                except (FedmatchError, OSError) as error:
                    _LOGGER.error("%s%s", error, f": {error.__cause__}" if isinstance(error, PolicyError) else "")
                on_change()
            is_policy_audited = is_policy_audited or self._audit_policy()
            time.sleep(POLL_SECONDS)

    def _audit_policy(self) -> bool:
        """Return False after a disk error. It needs no report: no message leaves while the audit log fails."""
        with suppress(OSError):
            policy = None
            with suppress(PolicyError):
                policy = self.read_policy()
            audit_policy(self._layout, policy)
            return True
        return False

    def reload_catalog(self) -> None:
        with self._reload_lock:
            self._registrations = list_registrations(self._layout)
        load_policy(self._layout.policy_path)

    def _list_versions(self) -> list[Registration]:
        return [version for registration in self._registrations for version in registration.list_versions()]

    def list_datasets(self) -> list[DatasetInfo]:
        """Return the current version of each dataset, oldest first."""
        return [registration.info for registration in self._registrations]

    def get_revision(self) -> object:
        """Return a value that changes with everything in memory on which `authorize_run` depends."""
        return self._registrations, len(self.suspended_digests), self.overcounting_digests

    def has_withdrawal(self, record: RunRecord) -> bool:
        """Return whether a donor has been withdrawn from this site's dataset in the run."""
        request = record.request
        return bool(list_withdrawals(self._layout, request.spec.get_dataset(request.get_side(self._site))))

    def report_damage(self, digest: str) -> None:
        self._monitor.report_damage(digest)

    def close_erased_datasets(self) -> set[str]:
        return self._monitor.close_erased_datasets()

    def read_policy(self) -> Policy:
        """Raise `PolicyError` for a missing or invalid file, and `OSError` for a read error, which must end no run."""
        try:
            return load_policy(self._layout.policy_path)
        except PolicyError as error:
            if error.__cause__ and is_transient_error(error.__cause__):
                raise error.__cause__ from None
            raise

    def get_catalog(self) -> Catalog:
        """Return the datasets and features that the policy publishes, and to whom."""
        try:
            policy = load_policy(self._layout.policy_path)
        except PolicyError:
            policy = Policy()
        published = [item for item in self._registrations if policy.is_published(item.info.name)]
        infos, withdrawn_digests = [], list_unpublished_digests(self._layout)
        for item in (item for item in published if item.info.digest not in withdrawn_digests):
            info, rules = item.info, policy.get_rules(item.info.name)
            features = rules.select_linkable_features(info.side, info.linkable_features)
            infos.append(
                replace(
                    info,
                    cell_count=_round_cell_count(info.cell_count),
                    linkable_features=features,
                    marker_genes={marker: genes for marker, genes in info.marker_genes.items() if marker in features},
                    released_labels=rules.released_labels,
                    annotation_digest=compute_annotation_digest(item),
                    floors=(item.options.min_metacell_size, item.options.min_metacell_donors),
                )
            )
        retired_digests = {
            item.info.name: tuple(version.info.digest for version in item.predecessors)
            for item in published
            if item.predecessors
        }
        for info in (item.info for item in published if item.info.digest in withdrawn_digests):
            retired_digests[info.name] = (*retired_digests.get(info.name, ()), info.digest)
        listed = {item.info.name: policy.get_rules(item.info.name).researchers for item in published}
        researchers = tuple(sorted(set(policy.researchers).union(*listed.values())))
        return Catalog(tuple(infos), researchers, listed, retired_digests=retired_digests)

    def _find_registration(self, policy: Policy, request: RunRequest) -> Registration:
        side = request.get_side(self._site)
        try:
            return find_run_registration(self._list_versions(), request, side, policy.is_published)
        except NotFoundError as error:
            raise PolicyError(str(error)) from error

    def find_registration(self, request: RunRequest) -> Registration:
        with _convert_policy_error():
            return self._find_registration(self.read_policy(), request)

    def check_parties(self, request: RunRequest) -> None:
        """Raise `PolicyError` unless the policy lists the run's dataset, researcher and partner."""
        policy = self.read_policy()
        policy.check_parties(request, self._site, self._find_registration(policy, request).info.name)

    def _reload_changed_catalog(self) -> None:
        with self._reload_lock, suppress(FedmatchError):  # `_follow_catalog` logs it.
            if self._catalog_changes.poll_paths():
                self._registrations = list_registrations(self._layout)

    def check_annotations(self, request: RunRequest, column: str, annotation_digest: str) -> bool:
        """Raise `ChangedColumnError` if `column` may differ from that of the import which an atlas has pinned.

        Return False if no job has read the column of the present import yet.
        """
        self._reload_changed_catalog()
        version = self.find_registration(request)
        if (current_digest := compute_annotation_digest(version)) == annotation_digest:
            return True
        store = ColumnStore(self._layout, version.info.digest, version.info.name)
        pinned, current = (store.read_value_digest(column, digest) for digest in (annotation_digest, current_digest))
        if pinned is None or current not in (None, pinned):
            raise ChangedColumnError(
                "failed",
                f"the annotations of dataset {version.info.name} have changed since this version of the atlas; "
                "run `fedmatch atlas update`",
            )
        return current is not None

    def check_not_superseded(self, request: RunRequest) -> None:
        """Raise `RejectionError` for a new run that was planned with an outdated catalog."""
        self._reload_changed_catalog()
        registration = self.find_registration(request)
        if all(item.key != registration.key for item in self._registrations):
            raise RejectionError("refused", _describe_superseded(registration.info))

    def get_metacell_count(self, request: RunRequest) -> int:
        """Return the size of the run's dataset, or 0 if it is unknown. This reads no file."""
        digest = request.spec.get_dataset(request.get_side(self._site))
        return next((item.info.metacell_count for item in self._list_versions() if item.info.digest == digest), 0)

    def get_rules(self, request: RunRequest) -> Rules:
        policy = self.read_policy()
        return policy.get_rules(self._find_registration(policy, request).info.name)

    def accepts_inconclusive_run(self, request: RunRequest) -> bool:
        with _convert_policy_error():
            return self.get_rules(request).accept_inconclusive

    def authorize_run(self, request: RunRequest, *, is_finished: bool = False) -> PreparedDataset:
        """Return the run's dataset, or raise `RejectionError` if this site may not or cannot compute for the run.

        A release of a run that `is_finished` does not use its links or its filter, so they are not checked.
        """
        side = request.get_side(self._site)
        with _convert_policy_error():
            policy = self.read_policy()
            info = self._find_registration(policy, request).info
            if is_finished:
                policy.check_parties(request, self._site, info.name)
            else:
                policy.check_run(request, self._site, info.name)
                _check_links(request, side, info.linkable_features)
            dataset = self._open_dataset(info, request.spec)
            if dataset.has_weak_floors and not is_finished:
                if all(item.info.digest != info.digest for item in self._registrations):
                    raise PolicyError(_describe_superseded(info))
                raise PolicyError(f"dataset {info.name} has the weaker donor floor of release 0.3.0; {_REMEDY}")
            rules = policy.get_rules(info.name)
            if is_finished and dataset.format_version == 1 and dataset.options.donor_column:
                rules = replace(rules, min_metacell_donors=1)  # `apply_donor_floor` pools the release up to the floor.
            _check_floors(rules, info.name, dataset)
            if info.digest in self.overcounting_digests and policy.get_rules(info.name).min_metacell_donors > 1:
                raise PolicyError(f"the floors of dataset {info.name} count one person twice; {_REMEDY}")
        return dataset

    def _open_dataset(self, info: DatasetInfo, spec: Spec) -> PreparedDataset:
        if info.digest in self.suspended_digests or list_withdrawals(self._layout, info.digest):
            raise RejectionError(
                "failed",
                f"a donor has been withdrawn from dataset {info.name}; submit a new run once the site's steward has "
                "prepared its successor",
            )
        if describe_block(self._layout, info.digest):
            raise RejectionError("unavailable", f"dataset {info.name} waits for the completion of a donor's withdrawal")
        if (dataset := self._monitor.get_dataset(info.digest)) is None:
            raise RejectionError("unavailable", f"dataset {info.name} is lost and has to be prepared again")
        if dataset.format_version < min(spec.algorithm_version, FORMAT_VERSION):
            if all(item.info.digest != info.digest for item in self._registrations):
                raise PolicyError(_describe_superseded(info))
            raise PolicyError(
                f"dataset {info.name} has format version {dataset.format_version}, which serves only its finished "
                f"runs; {_REMEDY}"
            )
        return dataset


@contextmanager
def _convert_policy_error() -> Iterator[None]:
    try:
        yield
    except PolicyError as error:
        raise RejectionError("refused", str(error)) from error


def _describe_superseded(info: DatasetInfo) -> str:
    return f"dataset {info.name} has been prepared again since; submit the run again"


def _check_floors(rules: Rules, name: str, dataset: PreparedDataset) -> None:
    try:
        rules.check_dataset(dataset)
    except PolicyError as error:
        raise PolicyError(f"dataset {name} cannot be used: {error}; {_REMEDY}") from error


def _check_links(request: RunRequest, side: Side, linkable_features: tuple[str, ...]) -> None:
    links = request.spec.links
    if unknown := {name for link in links for name in link.get_features(side)}.difference(linkable_features):
        raise PolicyError(f"these linked features are not linkable in the dataset: {', '.join(sorted(unknown))}")
    if len(set(links)) < MIN_LINK_COUNT:
        raise PolicyError(
            f"the run has {len(set(links))} usable links; at least {MIN_LINK_COUNT} are required. A link needs its "
            f"marker in the linkable_features of {request.protein_site}, and its gene in those of {request.rna_site}"
        )
