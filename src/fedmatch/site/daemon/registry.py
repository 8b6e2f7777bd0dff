"""The datasets of a serving site: loaded, verified and, after a disk loss, prepared again."""

import logging
import threading
import time
from collections.abc import Callable

from msgspec.structs import replace

from fedmatch.datasets.prepared import PreparedDataset, load_dataset, verify_dataset
from fedmatch.errors import FedmatchError, InputError, PolicyError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Catalog, DatasetInfo
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import MIN_LINK_COUNT, Side
from fedmatch.site.governance.policy import Policy, Rules, load_policy
from fedmatch.site.storage.catalog import Registration, list_registrations, restore_dataset
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_POLL_SECONDS = 0.2
_MAX_RESTORE_DELAY_SECONDS = 300.0


class DatasetRegistry:
    """All methods are thread-safe. Two daemon threads follow the catalog directory and restore datasets."""

    def __init__(self, layout: SiteLayout, site: str, thread_count: int) -> None:
        self._layout, self._site, self._thread_count = layout, site, thread_count
        self._registrations = list_registrations(layout)
        self._datasets: dict[str, PreparedDataset] = {}
        self._lost: dict[str, Registration] = {}
        self._is_lost = threading.Event()

    def start_threads(self, on_change: Callable[[], None]) -> None:
        threading.Thread(target=self._follow_catalog, args=(on_change,), daemon=True).start()
        threading.Thread(target=self._restore_datasets, daemon=True).start()

    def _follow_catalog(self, on_change: Callable[[], None]) -> None:
        known_times = None
        while True:
            paths = (self._layout.catalog_directory, self._layout.policy_path)
            times = [path.stat().st_mtime_ns if path.exists() else 0 for path in paths]
            # A second change within the resolution of the timestamps would be missed.
            if times != known_times or time.time_ns() - max(times) < 2e9 * _POLL_SECONDS:
                known_times = times
                try:
                    self.reload_catalog()
                except FedmatchError as error:
                    _LOGGER.error("%s%s", error, f": {error.__cause__}" if isinstance(error, PolicyError) else "")
                on_change()
            time.sleep(_POLL_SECONDS)

    def reload_catalog(self) -> None:
        self._registrations = list_registrations(self._layout)
        registered = {registration.info.digest: registration for registration in self._registrations}
        for digest in (self._datasets.keys() | self._lost.keys()) - registered.keys():
            self._datasets.pop(digest, None)
            self._lost.pop(digest, None)
        for digest, registration in registered.items():
            if digest not in self._datasets and not self._load_dataset(digest):
                self._lost[digest] = registration
                self._is_lost.set()
        load_policy(self._layout.policy_path)

    def _load_dataset(self, digest: str) -> bool:
        directory = self._layout.get_dataset_directory(digest)
        try:
            verify_dataset(load_dataset(directory))
            # Mapped again, so that the arrays that no run reads leave the resident set.
            self._datasets[digest] = load_dataset(directory)
        except InputError as error:
            _LOGGER.warning("%s", error)
            return False
        self._lost.pop(digest, None)
        return True

    def _restore_datasets(self) -> None:
        delay_seconds = 0.5
        while True:
            self._is_lost.wait(delay_seconds if self._lost else None)
            self._is_lost.clear()
            for digest, registration in list(self._lost.items()):
                _LOGGER.info("preparing dataset %s again from its source", registration.info.name)
                try:
                    restore_dataset(self._layout, registration, thread_count=self._thread_count)
                except Exception:
                    _LOGGER.exception("cannot restore dataset %s", registration.info.name)
                self._load_dataset(digest)
            delay_seconds = min(1.5 * delay_seconds, _MAX_RESTORE_DELAY_SECONDS) if self._lost else 0.5

    def read_policy(self) -> Policy:
        return load_policy(self._layout.policy_path)

    def get_catalog(self) -> Catalog:
        """Return the datasets and features that the policy publishes, and to whom."""
        try:
            policy = load_policy(self._layout.policy_path)
        except PolicyError:
            policy = Policy()
        infos = []
        for info in (item.info for item in self._registrations if policy.is_published(item.info.name)):
            features = policy.get_rules(info.name).select_linkable_features(info.side, info.linkable_features)
            infos.append(replace(info, linkable_features=features))
        listed = {info.name: policy.get_rules(info.name).researchers for info in infos}
        return Catalog(tuple(infos), tuple(sorted(set(policy.researchers).union(*listed.values()))), listed)

    def _find_info(self, policy: Policy, request: RunRequest) -> DatasetInfo:
        """Return the run's dataset. Of several names of one digest, the oldest published one has its rules applied."""
        side = request.get_side(self._site)
        digest = request.spec.get_dataset(side)
        infos = [item.info for item in self._registrations if (item.info.digest, item.info.side) == (digest, side)]
        if not infos:
            raise PolicyError(f"no {side} dataset has digest {digest}")
        return max(infos, key=lambda info: policy.is_published(info.name))

    def get_rules(self, request: RunRequest) -> Rules:
        policy = self.read_policy()
        return policy.get_rules(self._find_info(policy, request).name)

    def authorize_run(self, request: RunRequest) -> PreparedDataset:
        """Return the run's dataset, or raise `RejectionError` if this site may not or cannot compute for the run."""
        spec, side = request.spec, request.get_side(self._site)
        try:
            policy = load_policy(self._layout.policy_path)
            digest = spec.get_dataset(side)
            info = self._find_info(policy, request)
            policy.check_run(request, self._site, info.name)
            _check_links(request, side, info.linkable_features)
            if digest in self._lost:
                raise RejectionError("unavailable", f"dataset {info.name} is lost and has to be prepared again")
            if (dataset := self._datasets.get(digest)) is None:
                raise RejectionError("busy", f"dataset {info.name} is being verified")
            policy.get_rules(info.name).check_floors(dataset.min_metacell_size, dataset.min_metacell_donors)
        except PolicyError as error:
            raise RejectionError("refused", str(error)) from error
        return dataset


def _check_links(request: RunRequest, side: Side, linkable_features: tuple[str, ...]) -> None:
    links = request.spec.links
    if unknown := {name for link in links for name in link.get_features(side)}.difference(linkable_features):
        raise PolicyError(f"these linked features are not linkable in the dataset: {', '.join(sorted(unknown))}")
    if len(set(links)) < MIN_LINK_COUNT:
        raise PolicyError(f"the run has {len(set(links))} usable links; at least {MIN_LINK_COUNT} are required")
