"""The researcher's operations on atlases. `fedmatch.Client` documents them."""

import logging
import re
import time
import warnings
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from fedmatch.atlas import plan
from fedmatch.atlas.replies import AtlasReplies
from fedmatch.atlas.servers import AtlasServers
from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError
from fedmatch.lineages.overlap import SiteLineages, read_overlap
from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.pki.signatures import read_identity, sign_message
from fedmatch.protocol.atlas import (
    MAX_FEATURE_COUNT,
    AtlasHeader,
    AtlasRecord,
    AtlasSettings,
    PopulationRequest,
    describe_dataset,
)
from fedmatch.protocol.atlas_api import AtlasStatus, AtlasView
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.protocol.records import RUN_NAME_PATTERN, RunCommand, RunRecord, Signed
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


class AtlasClient:
    def __init__(self, directory: Path, pool: ServerPool, list_datasets: Callable[[], plan.Datasets]) -> None:
        self._directory, self._list_datasets = directory, list_datasets
        self._researcher = read_identity(directory).name
        self._servers = AtlasServers(pool, self._researcher)

    def _sign_statement(self, statement: msgspec.Struct) -> Signed:
        body = encode_request(statement)
        return Signed(body, *sign_message(self._directory, body))

    def _read_views(self, name: str) -> AtlasReplies:
        if not (isinstance(name, str) and re.fullmatch(NAME_PATTERN, name)):
            raise InputError(f"an atlas's name has 1 to 63 lower-case letters, digits and hyphens, got {name!r}")
        return self._servers.read_views(name)

    def _find_view(self, name: str) -> AtlasView | None:
        return next(iter(self._read_views(name).views), None)

    def _read_view(self, name: str) -> AtlasView:
        for view in (replies := self._read_views(name)).views:
            if view.status.state != "removed":
                return view
        if cause := replies.describe_omission():
            raise UnavailableError(f"atlas {name} is unknown, but an absent node may hold it: {cause}")
        raise NotFoundError(f"researcher {self._researcher} has no atlas {name}; `fedmatch atlas list` shows all")

    def _write_records(self, action: str, name: str, records: list[AtlasRecord]) -> AtlasStatus:
        try:
            self._servers.write_records(records)
            view, record = self._find_view(name), records[-1]
            if view is None or (view.keys[-1], view.marks >= record.marks) < (record.key, True):
                raise UnavailableError("the servers have lost it")
        except UnavailableError as error:
            raise UnavailableError(f"the {action} of atlas {name} is not confirmed; repeat it: {error}") from error
        return view.status

    def submit_atlas(self, name: str, settings: AtlasSettings) -> AtlasStatus:
        settings, view = _validate_settings(settings), self._find_view(name)
        if view is not None and view.status.state != "removed":
            if (record := self._servers.read_record(view.keys[-1])).header.settings != settings or record.actions:
                raise InputError(
                    f"atlas {name} exists already; change it with `fedmatch atlas update`, remove it, or choose "
                    "another name"
                )
            return self._write_records("submission", name, [record])
        visible = self._list_datasets()
        plan.check_choices(settings.selection, visible, "the datasets that are visible to this researcher")
        datasets = plan.select_datasets(settings, visible)
        _check_named_sites(settings, None, datasets)
        requests = plan.plan_requests(self._researcher, settings, datasets)
        version = view.status.version + 1 if view else 1
        record = plan.create_version(name, version, settings, datasets, requests, self._sign_statement)
        return self._write_records("submission", name, [record])

    def update_atlas(
        self,
        name: str,
        changes: Mapping[str, Any],
        added: Collection[str],
        dropped: Collection[str],
        dropped_run_ids: Iterable[str],
        *,
        drop_failed_runs: bool,
        accept_inconclusive: bool,
    ) -> AtlasStatus:
        """`changes` replaces fields of the settings, but adds to `site_label_columns`."""
        view, visible = self._read_view(name), self._list_datasets()
        previous, status = self._servers.read_record(view.keys[-1]), view.status
        header, pairs = previous.header, {run.run_id: run.pair for run in status.runs}
        dropped_pairs = [pairs[_expand_run_id(name, prefix, pairs)] for prefix in dropped_run_ids]
        dropped_pairs += [run.pair for run in status.runs if drop_failed_runs and run.state in ("failed", "refused")]
        settings = _change_selection(header, visible, added, dropped, dropped_pairs)
        site_columns = settings.site_label_columns | changes.get("site_label_columns", {})
        parameters = replace(settings.parameters, accept_inconclusive=True) if accept_inconclusive else None
        changes = {**changes, "site_label_columns": site_columns, "parameters": parameters or settings.parameters}
        settings = _validate_settings(replace(settings, **changes))
        datasets = plan.select_datasets(settings, visible, header.datasets)
        _check_named_sites(settings, header.settings, datasets)
        requests = plan.plan_requests(self._researcher, settings, datasets)
        kept_ids = _list_usable_run_ids(status)
        kept_runs = [run for run in previous.runs if run.run_id in kept_ids]
        is_complete = status.state == "succeeded" and not status.reason
        reference_key = previous.key if is_complete and status.embedding == "complete" else header.reference_key
        record = plan.create_version(
            name, header.version + 1, settings, datasets, requests, self._sign_statement, kept_runs, reference_key
        )
        run_ids = {run.run_id for run in record.runs}
        has_equal_labels = plan.list_transfers(record) == plan.list_transfers(previous)
        if is_complete and has_equal_labels and (settings, run_ids) == (header.settings, pairs.keys()):
            return status
        commands = [RunCommand("cancel", r.run_id) for r in status.runs if not (r.is_terminal or r.run_id in run_ids)]
        supersession = plan.create_command(previous, "supersede", commands, self._sign_statement)
        return self._write_records("update", name, [supersession, record])

    def get_status(self, name: str) -> AtlasStatus:
        return self._read_view(name).status

    def list_atlases(self) -> list[AtlasStatus]:
        replies = self._servers.read_views()
        statuses = [view.status for view in replies.views if view.status.state != "removed"]
        statuses.sort(key=lambda status: -status.submitted_at)
        if cause := replies.describe_omission():
            warnings.warn(f"the list can lack an atlas that only an absent node holds: {cause}", stacklevel=3)
        return statuses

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

        status = (view := self._read_view(name)).status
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
        record = self._servers.read_record(view.keys[-1])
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
        status = (view := self._read_view(name)).status
        if status.state in ("succeeded", "failed"):
            return status
        commands = [RunCommand("cancel", run.run_id) for run in status.runs if not run.is_terminal]
        record = self._servers.read_record(view.keys[-1])
        return self._write_records(
            "cancellation", name, [plan.create_command(record, "cancel", commands, self._sign_statement)]
        )

    def remove_atlas(self, name: str) -> AtlasStatus:
        """A repetition is allowed, because the first attempt may have reached too few nodes."""
        view = self._find_view(name) or self._read_view(name)
        if not view.status.is_terminal:
            raise InputError(f"atlas {name} has not ended; cancel it before you remove it")
        for key in view.keys:  # The newest version comes last, so the atlas stays listed until all are removed.
            record = self._servers.read_record(key)
            commands = [RunCommand(action, run.run_id) for run in record.runs for action in ("cancel", "remove")]
            status = self._write_records(
                "removal", name, [plan.create_command(record, "remove", commands, self._sign_statement)]
            )
        return status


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


def _list_usable_run_ids(status: AtlasStatus) -> set[str]:
    """The unfinished runs of a cancelled version are about to end as cancelled."""
    return {
        run.run_id
        for run in status.runs
        if not run.notice and (run.state == "succeeded" or not (run.is_terminal or status.state == "cancelled"))
    }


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
