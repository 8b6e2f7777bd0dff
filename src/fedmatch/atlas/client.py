"""The researcher's operations on atlases. `fedmatch.Client` documents them."""

import logging
import re
import time
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec
from msgspec.structs import replace

from fedmatch.atlas import plan
from fedmatch.atlas.decisions import AtlasDecider, create_start_proposal
from fedmatch.atlas.replies import AtlasHistory, Version
from fedmatch.atlas.servers import AtlasServers
from fedmatch.atlas.status import get_atlas_status
from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError
from fedmatch.lineages.overlap import SiteLineages, read_overlap
from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.pki.signatures import read_identity, sign_message
from fedmatch.protocol.atlas import (
    MAX_FEATURE_COUNT,
    AtlasHeader,
    AtlasProgress,
    AtlasRecord,
    AtlasSettings,
    PopulationRequest,
    RunProgress,
    describe_dataset,
)
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.protocol.atlas_proposals import AtlasProposal
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.protocol.records import RUN_NAME_PATTERN, RunRecord, Signed
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.transport.servers import ServerPool, encode_request

if TYPE_CHECKING:
    import anndata

_MAX_REQUEST_COUNT, _MAX_CAUSE_COUNT = 16, 5
_LOGGER = logging.getLogger(__name__)
_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.1, 5.0
_POLL_FRACTION = 0.03
"""The poll interval as a fraction of the time waited so far."""
_POLL_SECONDS_PER_RUN = 0.002
"""A status reads every run's record. This keeps the cost of waiting constant for each run."""
_WARNING_INTERVAL_SECONDS = 15.0
_MAX_SETTINGS_BYTES = 100_000
_MAX_ATTEMPT_COUNT = 8
"""A command plans again whenever another transition wins its decision."""


class _Atlas(NamedTuple):
    history: AtlasHistory
    version: Version
    status: AtlasStatus
    delay: str | None
    """Why a decision is left open."""

    @property
    def is_end_unknown(self) -> bool:
        """Whether release 0.5.0 has reported an outcome that the servers have lost since."""
        return self.version.record.has_ended and not self.status.is_terminal


def _create_atlas(history: AtlasHistory, delay: str | None = None) -> _Atlas:
    if (version := history.current) is None:
        raise UnavailableError(f"the servers have lost atlas {history.name}")
    return _Atlas(history, version, get_atlas_status(*version, delay), delay)


def _get_known_status(atlas: _Atlas) -> AtlasStatus:
    if atlas.is_end_unknown:
        sites = ", ".join(atlas.status.waiting_for) or "its sites"
        raise UnavailableError(f"atlas {atlas.status.name} has ended, but {sites} must report its outcome again")
    return atlas.status


@contextmanager
def _explain_failure(action: str, name: str) -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        raise UnavailableError(f"the {action} of atlas {name} is not confirmed; repeat it: {error}") from error


def _create_conflict_error(name: str) -> UnavailableError:
    return UnavailableError(f"other clients keep changing atlas {name}; repeat the command")


class AtlasClient:
    def __init__(self, directory: Path, pool: ServerPool, list_datasets: Callable[..., plan.Datasets]) -> None:
        self._directory, self._list_datasets = directory, list_datasets
        self._researcher = read_identity(directory).name
        self._servers = AtlasServers(pool, self._researcher)
        self._decider = AtlasDecider(directory, self._servers, self._sign_statement)

    def _sign_statement(self, statement: msgspec.Struct) -> Signed:
        body = encode_request(statement)
        return Signed(body, *sign_message(self._directory, body))

    def _find_atlas(self, name: str) -> tuple[AtlasHistory, str | None, str | None]:
        """Return the settled history, why a decision is left open, and why the servers may lack the whole atlas."""
        if not (isinstance(name, str) and re.fullmatch(NAME_PATTERN, name)):
            raise InputError(f"an atlas's name has 1 to 63 lower-case letters, digits and hyphens, got {name!r}")
        replies = self._servers.read_atlas(name)
        return *self._decider.settle_history(replies.get_history(name)), replies.describe_omission()

    def _read_atlas(self, name: str, *, may_be_removed: bool = False) -> _Atlas:
        history, delay, omission = self._find_atlas(name)
        if history.current and (may_be_removed or not history.current.is_removed):
            return _create_atlas(history, delay)
        if delay or omission:
            raise UnavailableError(delay or f"atlas {name} is unknown, but an absent node may hold it: {omission}")
        raise NotFoundError(f"researcher {self._researcher} has no atlas {name}; `fedmatch atlas list` shows all")

    def _confirm_version(self, version: Version, *, has_runs: bool) -> AtlasStatus:
        """Confirm the decisions of `version` for a repeated command, whose first attempt may have reached few nodes."""
        record = self._servers.read_record(version.record.key)
        self._servers.confirm_record(record if has_runs else replace(record, runs=()))
        return get_atlas_status(*version)

    def _report_status(self, history: AtlasHistory) -> AtlasStatus:
        return _create_atlas(*self._decider.settle_history(history)).status

    def submit_atlas(self, name: str, settings: AtlasSettings) -> AtlasStatus:
        settings = _validate_settings(settings)
        for _ in range(_MAX_ATTEMPT_COUNT):
            current = (history := self._find_atlas(name)[0]).current
            if current is not None and not current.is_removed:
                if current.record.header.settings != settings or current.record.actions:
                    raise InputError(
                        f"atlas {name} exists already; change it with `fedmatch atlas update`, remove it, or choose "
                        "another name"
                    )
                with _explain_failure("submission", name):
                    return self._confirm_version(current, has_runs=True)
            visible = self._list_datasets(partial(plan.may_select_site, settings, (), ()))
            plan.check_choices(settings.selection, visible, "the datasets that are visible to this researcher")
            datasets = plan.select_datasets(settings, visible)
            _check_named_sites(settings, None, datasets)
            requests = plan.plan_requests(self._researcher, settings, datasets)
            version = current.record.header.version + 1 if current else 1
            record = plan.create_version(name, version, settings, datasets, requests, self._sign_statement)
            with _explain_failure("submission", name):
                history, proposal = self._servers.confirm_record(record), create_start_proposal(record.key)
                decision, history = self._decider.decide_slot(history, proposal)
                if decision.value == proposal.value:
                    return self._report_status(history)
        raise _create_conflict_error(name)

    def update_atlas(
        self,
        name: str,
        changes: Mapping[str, Any],
        added: Collection[str],
        dropped: Collection[str],
        dropped_run_ids: Collection[str],
        *,
        drop_failed_runs: bool,
        accept_inconclusive: bool,
    ) -> AtlasStatus:
        """`changes` replaces fields of the settings, but adds to `site_label_columns`."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            _, version, status, _ = self._read_atlas(name)
            header, pairs = version.record.header, version.report.pairs
            visible = self._list_datasets(partial(plan.may_select_site, header.settings, added, dropped))
            dropped_pairs = [pairs[_expand_run_id(name, prefix, pairs)] for prefix in dropped_run_ids]
            dropped_pairs += [r.pair for r in status.runs if drop_failed_runs and r.state in ("failed", "refused")]
            settings = _change_selection(header, visible, added, dropped, dropped_pairs)
            settings = _change_settings(settings, changes, accept_inconclusive=accept_inconclusive)
            if (record := self._plan_successor(version, status, settings, visible)) is None:
                return status
            with _explain_failure("update", name):
                proposal = AtlasProposal(version.next_slot, 1, "supersede", version.record.key, record.key)
                history = self._servers.confirm_record(record)
                decision, history = self._decider.decide_slot(history, proposal)
                if decision.value == proposal.value:
                    return self._report_status(history)
        raise _create_conflict_error(name)

    def _plan_successor(
        self, version: Version, status: AtlasStatus, settings: AtlasSettings, visible: plan.Datasets
    ) -> AtlasRecord | None:
        """Return None if `version` has succeeded and nothing would change."""
        header = (previous := self._servers.read_record(version.record.key)).header
        datasets = plan.select_datasets(settings, visible, header.datasets)
        _check_named_sites(settings, header.settings, datasets)
        requests = plan.plan_requests(self._researcher, settings, datasets)
        is_complete = status.state == "succeeded"
        kept_runs = [run for run in previous.runs if _is_run_usable(version.report.progress, run.run_id, status)]
        reference_key = previous.key if is_complete and status.embedding == "complete" else header.reference_key
        record = plan.create_version(
            header.name,
            header.version + 1,
            settings,
            datasets,
            requests,
            self._sign_statement,
            kept_runs,
            reference_key,
        )
        has_equal_runs = {run.run_id for run in record.runs} == version.report.pairs.keys()
        has_equal_labels = plan.list_transfers(record) == plan.list_transfers(previous)
        return None if is_complete and has_equal_runs and has_equal_labels and settings == header.settings else record

    def get_status(self, name: str) -> AtlasStatus:
        return _get_known_status(self._read_atlas(name))

    def list_atlases(self) -> list[AtlasStatus]:
        """An atlas whose state cannot be confirmed causes a warning, or an error if no other can be listed."""
        replies, statuses, errors = self._servers.read_atlases(), [], []
        for name, history in (replies.histories or {"": AtlasHistory("")}).items():
            try:
                if cause := replies.describe_gap(history):
                    subject = f"atlas {name}" if name else "your atlases"
                    raise UnavailableError(f"the state of {subject} is not confirmed: {cause}")
                settled, delay = self._decider.settle_history(history)
                if settled.current and not settled.current.is_removed:
                    statuses.append(_get_known_status(_create_atlas(settled, delay)))
            except UnavailableError as error:
                errors.append(error)
        if errors and not statuses:
            raise errors[0]
        for omitted in errors:
            warnings.warn(f"the list omits an atlas: {omitted}", stacklevel=3)
        if cause := replies.describe_omission():
            warnings.warn(f"the list can lack an atlas that only an absent node holds: {cause}", stacklevel=3)
        return sorted(statuses, key=lambda status: -status.submitted_at)

    def wait_for_atlas(
        self, name: str, timeout_seconds: float | None, on_progress: Callable[[AtlasStatus], None] | None
    ) -> AtlasStatus:
        start_time = report_time = time.monotonic()
        deadline, status = start_time + (float("inf") if timeout_seconds is None else timeout_seconds), None
        while True:
            try:
                status, report_time = self.get_status(name), time.monotonic()
            except (UnavailableError, NotFoundError) as error:
                if status is None and (time.monotonic() >= deadline or isinstance(error, NotFoundError)):
                    raise
                if time.monotonic() - report_time > _WARNING_INTERVAL_SECONDS:
                    _LOGGER.warning("still waiting: %s", error)
                    report_time = time.monotonic()
            if status is not None:
                if on_progress is not None:
                    on_progress(status)
                if status.is_terminal or time.monotonic() >= deadline:
                    return status
            now = time.monotonic()
            seconds = min(_MIN_POLL_SECONDS + _POLL_FRACTION * (now - start_time), _MAX_POLL_SECONDS)
            seconds = max(seconds, _POLL_SECONDS_PER_RUN * len(status.runs if status else ()))
            time.sleep(max(min(seconds, deadline - now), 0.0))

    def load_map(
        self, name: str, features: Mapping[Side, Sequence[str]], skipped: Sequence[str], has_metacells: bool = False
    ) -> "anndata.AnnData":
        from fedmatch.atlas.map import DatasetPopulations, build_map
        from fedmatch.atlas.population_client import request_populations
        from fedmatch.releases.selection import ALL_FEATURES

        status = _get_known_status(atlas := self._read_atlas(name))
        if status.state != "succeeded":
            raise (InputError if status.is_terminal else UnavailableError)(
                f"atlas {name} is {status.state}, not succeeded; see `fedmatch atlas status {name}`"
            )
        if status.embedding == "none":
            raise InputError(f"atlas {name} has no embedding; add it with `fedmatch atlas update {name} --embedding`")
        if (
            any(not 0 < len(item) <= 256 for names in features.values() for item in names)
            or max(map(len, features.values())) > MAX_FEATURE_COUNT
        ):
            raise InputError(
                f"a map has at most {MAX_FEATURE_COUNT} genes and as many markers, each of 1 to 256 characters"
            )
        if any(ALL_FEATURES in names and (has_metacells or len(names) > 1) for names in features.values()):
            raise InputError(f"{ALL_FEATURES!r} cannot be combined with other names of its side, or with meta-cells")
        plan.check_choices(skipped, status.datasets, "the datasets of the atlas")
        record = self._servers.read_record(atlas.version.record.key)
        sides = {describe_dataset(run.request, side): side for run in record.runs for side in SIDES}
        if not (datasets := [dataset for dataset in status.datasets if not plan.is_covered(dataset, skipped)]):
            raise InputError(f"every dataset of atlas {name} is skipped")

        def request_dataset(dataset: str) -> DatasetPopulations:
            site, _, dataset_name = dataset.partition("/")
            names = tuple(features[sides[dataset]])
            request = PopulationRequest(
                record.key, dataset_name, names, "metacells" if has_metacells else "populations"
            )
            if ALL_FEATURES in names:
                request = PopulationRequest(record.key, dataset_name, (), "profiles")
            content = request_populations(self._directory, self._servers, site, self._sign_statement(request))
            return DatasetPopulations(sides[dataset], request, content)

        with ThreadPoolExecutor(_MAX_REQUEST_COUNT) as executor:
            calls = {dataset: executor.submit(request_dataset, dataset) for dataset in datasets}
        if errors := {
            key: error for key, call in calls.items() if isinstance(error := call.exception(), FedmatchError)
        }:
            raise _combine_map_errors(status, errors)
        return build_map(record.header, status, {dataset: call.result() for dataset, call in calls.items()}, skipped)

    def read_lineages(
        self, status: AtlasStatus, datasets: Collection[str], get_record: Callable[[str], RunRecord]
    ) -> dict[str, SiteLineages]:
        """Return what one run of each of `datasets` reports of its lineages. Its partner is among them, if any is."""
        runs = sorted(status.runs, key=lambda run: sum(name in datasets for name in run.datasets))
        sources = {name: (run.run_id, side) for run in runs for side, name in zip(SIDES, run.datasets, strict=True)}

        def read_dataset(name: str) -> SiteLineages | None:
            run_id, side = sources[name]
            overlap = read_overlap(get_record(run_id).commits[0].report.metrics)
            return overlap and overlap.sites[side]

        with ThreadPoolExecutor(_MAX_REQUEST_COUNT) as executor:
            return {
                name: item for name, item in zip(datasets, executor.map(read_dataset, datasets), strict=True) if item
            }

    def cancel_atlas(self, name: str) -> AtlasStatus:
        for _ in range(_MAX_ATTEMPT_COUNT):
            history, version, status, _ = atlas = self._read_atlas(name)
            if _get_known_status(atlas).state in ("succeeded", "failed"):
                return status
            with _explain_failure("cancellation", name):
                if status.state == "cancelled":
                    return self._confirm_version(version, has_runs=False)
                proposal = AtlasProposal(version.next_slot, 1, "cancel", version.record.key)
                if self._decider.decide_slot(history, proposal)[0].value == proposal.value:
                    return replace(status, state="cancelled", reason=None)
        raise _create_conflict_error(name)

    def remove_atlas(self, name: str) -> AtlasStatus:
        """A repetition is allowed, because the first attempt may have reached too few nodes."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            history, version, status, delay = atlas = self._read_atlas(name, may_be_removed=True)
            if not (status.is_terminal or atlas.is_end_unknown):
                if delay:
                    raise UnavailableError(delay)
                raise InputError(f"atlas {name} has not ended; cancel it before you remove it")
            proposal = AtlasProposal(version.next_slot, 1, "remove", version.record.key)
            with _explain_failure("removal", name):
                if version.is_removed:
                    self._decider.confirm_removal(version.record.key)
                elif self._decider.decide_slot(history, proposal)[0].value != proposal.value:
                    continue
                self._decider.remove_versions(history, version)
            return replace(status, state="removed")
        raise _create_conflict_error(name)


def _combine_map_errors(status: AtlasStatus, errors: Mapping[str, FedmatchError]) -> FedmatchError:
    """Name every dataset of `errors`, so that one more request can succeed."""
    causes = list(dict.fromkeys(map(str, errors.values())))
    if len(causes) > _MAX_CAUSE_COUNT:
        causes[_MAX_CAUSE_COUNT:] = [f"and {len(causes) - _MAX_CAUSE_COUNT} more"]
    if any(run.notice and not errors.keys().isdisjoint(run.datasets) for run in status.runs):
        causes.append(f"`fedmatch atlas update {status.name}` replaces the runs that have a notice")
    options = " ".join(f"--skip {dataset}" for dataset in errors)
    remedy = f"{options} exports the map without {'that dataset' if len(errors) == 1 else 'those datasets'}"
    return type(next(iter(errors.values())))("; ".join([*causes, remedy]))


def _is_run_usable(progress: AtlasProgress, run_id: str, status: AtlasStatus) -> bool:
    """The unfinished runs of a cancelled version, or of a revoked certificate, are about to end without a result."""
    run, is_stopped = progress.runs.get(run_id, RunProgress()), status.state == "cancelled" or progress.obstacle
    return not run.notice and (run.state == "succeeded" if run.state else not is_stopped)


def _change_settings(
    settings: AtlasSettings, changes: Mapping[str, Any], *, accept_inconclusive: bool
) -> AtlasSettings:
    site_columns = settings.site_label_columns | changes.get("site_label_columns", {})
    parameters = replace(settings.parameters, accept_inconclusive=True) if accept_inconclusive else settings.parameters
    return _validate_settings(
        replace(settings, **{**changes, "site_label_columns": site_columns, "parameters": parameters})
    )


def _expand_run_id(name: str, prefix: str, run_ids: Collection[str]) -> str:
    if re.match(RUN_NAME_PATTERN, prefix) or (run_id := expand_run_id(prefix, lambda: list(run_ids))) not in run_ids:
        raise InputError(f"run {prefix} is not in atlas {name}; `fedmatch atlas status {name} --runs` lists its runs")
    return run_id


def _change_selection(
    header: AtlasHeader, visible: plan.Datasets, added: Collection[str], dropped: Collection[str], pairs: Iterable[str]
) -> AtlasSettings:
    """Adding a site or a dataset also undoes the earlier drops of it and of its pairs."""
    settings = header.settings
    plan.check_choices(added, visible, "the datasets that are visible to this researcher")
    new_drops = [choice for choice in dropped if choice not in settings.dropped_datasets]
    plan.check_choices(new_drops, {*header.datasets, *visible}, "the datasets of the atlas or the visible ones")
    dropped_datasets = {choice for choice in settings.dropped_datasets if not plan.is_covered(choice, added)}
    dropped_datasets.update(dropped)
    if conflicts := [choice for choice in added if plan.is_covered(choice, dropped_datasets)]:
        raise InputError(f"{conflicts[0]} cannot be added while it or its site is dropped; add the site instead")
    kept_drops = (p for p in settings.dropped_pairs if not any(plan.is_covered(d, added) for d in p.split(" x ")))
    return replace(
        settings,
        selection=tuple(sorted({*settings.selection, *added})) if settings.selection else (),
        dropped_datasets=tuple(sorted(dropped_datasets)),
        dropped_pairs=tuple(sorted({*kept_drops, *pairs})),
    )


def _check_named_sites(settings: AtlasSettings, earlier: AtlasSettings | None, datasets: plan.Datasets) -> None:
    """A misspelt site would silently get the default column or rules. A site that was dropped may stay named."""

    def list_sites(item: AtlasSettings | None) -> set[str]:
        return {*item.site_label_columns, *(rule.site for rule in item.label_map if rule.site)} if item else set()

    sites = set(map(plan.get_site, datasets))
    if (
        unknown := list_sites(settings)
        - list_sites(earlier)
        - sites
        - set(map(plan.get_site, settings.dropped_datasets))
    ):
        raise InputError(
            f"the label columns or the label map name the site {min(unknown)!r}, but the atlas has: "
            + ", ".join(sorted(sites))
        )


def _validate_settings(settings: AtlasSettings) -> AtlasSettings:
    """Check the constraints of the fields, which msgspec otherwise applies only when it decodes."""
    if len(data := encode_request(settings)) > _MAX_SETTINGS_BYTES:
        raise InputError(
            f"the label map, the links and the dropped pairs take {len(data):,} bytes, but the limit is "
            f"{_MAX_SETTINGS_BYTES:,}"
        )
    try:
        return msgspec.msgpack.decode(data, type=AtlasSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid atlas settings: {str(error).replace('$.', '')}") from error
