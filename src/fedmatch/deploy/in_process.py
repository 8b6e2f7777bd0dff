"""One run from files to AnnData objects in the calling process, with the result that a cluster would give."""

import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import anndata
import msgspec
import pandas as pd

from fedmatch.arrays import Arrays, encode_arrays
from fedmatch.datasets.composition import LineageCount
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.deploy.child_process import call_in_child_process
from fedmatch.deploy.inputs import check_declarations, check_match_space, check_names, register_inputs
from fedmatch.deploy.nodes import RESEARCHER_NAME
from fedmatch.deploy.warm_up import compile_missing_kernels
from fedmatch.errors import RunError
from fedmatch.links.resolve import resolve_links
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.records import Commit, Outcome, OutcomeStage, RunRecord, RunRequest, Signed, propose_outcome
from fedmatch.protocol.releases import ReleaseKind, create_release_request
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, CellFilter, Parameters, Side, Spec
from fedmatch.protocol.versions import compute_digest, compute_version
from fedmatch.releases.filters import select_cells
from fedmatch.releases.kinds import KINDS
from fedmatch.report.summary import RunSummary, summarize_run
from fedmatch.results.fields import ResultFields
from fedmatch.results.lookup import FieldsSource, load_cells
from fedmatch.results.stored import StoredResult
from fedmatch.site.export import has_positional_names
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.releases import read_releases, write_release
from fedmatch.site.storage.sender import DatasetSender
from fedmatch.storage.files import create_directory
from fedmatch.system import count_cores, release_free_memory
from fedmatch.transport.config import NodeConfig

_MIN_CHILD_PROCESS_CELL_COUNT = 1_000_000
"""From here on, the 2 s of a process start matter less than the 2 GiB that the caller's allocators would reserve."""


class MatchSummary(RunSummary, frozen=True):
    """The numbers of the run report, and how the inputs were read."""

    unlinked_markers: tuple[str, ...]
    value_scales: dict[Side, str]
    lineage_counts: dict[Side, list[LineageCount]]

    def __repr__(self) -> str:
        """Return a few lines, because a notebook displays them after the call."""
        lines = [
            f"Matched {self.round_reports[-1].pair_count:,} meta-cell pairs; version {self.version}",
            f"Values read as: {', '.join(f'{scale} ({side})' for side, scale in self.value_scales.items())}",
            f"Links used: {len(self.links)}; markers left unlinked: {', '.join(self.unlinked_markers) or 'none'}",
            *(f"Unmatched: {exclusion}" for exclusion in self.unmatched_lineages + self.unmatched_populations),
        ]
        return "\n".join([*lines, f"Warning: {self.warning}"] if self.warning else lines)


class MatchOutput(NamedTuple):
    summary: MatchSummary
    results: dict[Side, anndata.AnnData]


def _compute_run(spec: Spec, models: Mapping[Side, SiteModel]) -> tuple[RunRecord, dict[Side, Arrays]]:
    """Return the settled record and the arrays of each side's result, or raise `RunError` if the run fails."""
    request = RunRequest("in process", RESEARCHER_NAME, *SIDES, spec)
    record = RunRecord(Signed(msgspec.msgpack.encode(request), certificate=b"", signature=b""), time.time())
    transcripts = defaultdict[int, dict[Side, list[str]]](lambda: {side: [] for side in SIDES})

    def append_digest(side: Side, round_index: int, arrays: Arrays) -> None:
        transcripts[round_index][side].append(compute_digest(encode_arrays(arrays)))

    states, reports = run_rounds(
        models,
        spec.parameters,
        lambda side, index, _, message: append_digest(side, index, message.arrays),
        append_digest,
    )
    for index, report in enumerate(reports):
        version = compute_version(index, record.get_parent_version(index), transcripts[index], report)
        record = msgspec.structs.replace(record, commits=(*record.commits, Commit(version, report)))
    state, reason = propose_outcome(record)
    if state != "succeeded":
        raise RunError(f"the run is {state}: {reason}")
    arrays = {side: models[side].compute_result(states[side]) for side in SIDES}
    outcome = Outcome(state, reason, time.time() - record.submitted_at)
    return msgspec.structs.replace(record, outcome=outcome, outcome_stage=OutcomeStage.SETTLED), arrays


def _create_sender(layout: SiteLayout, dataset: PreparedDataset) -> DatasetSender:
    (registration,) = list_registrations(layout)
    return DatasetSender(layout, registration, dataset, is_cell_column=True)  # Nothing leaves the custodian.


def _resolve_filter(layout: SiteLayout, dataset: PreparedDataset, cell_filter: CellFilter | None) -> Selection | None:
    if cell_filter is None:
        return None
    column = _create_sender(layout, dataset).label_column(cell_filter.column)
    return Selection(*select_cells(cell_filter, column, dataset.metacell_count))


def _export_results(
    layouts: Mapping[Side, SiteLayout],
    results: Mapping[Side, StoredResult],
    releases: Sequence[tuple[Side, ReleaseKind, tuple[str, ...]]],
    cell_names: Mapping[Side, pd.Index],
) -> dict[Side, anndata.AnnData]:
    """Deliver `releases`, each given by its sender, kind and names, and return each side's export."""
    record = results["protein"].record
    run_id, version = record.run_id, record.commits[-1].version
    for side, kind, names in releases:
        request, dataset = create_release_request(run_id, version, side, kind, names), results[side].dataset
        sender = _create_sender(layouts[side], dataset)
        content = KINDS[kind].compute_release(request, sender, dataset, results[side].arrays)
        write_release(layouts[PARTNER_SIDES[side]], request, content)
    exports = {}
    for side, layout in layouts.items():
        is_positional = has_positional_names(layout, results[side].dataset.digest)
        fields = ResultFields(results[side], read_releases(layout, run_id, version), None, is_positional)
        exports[side] = load_cells(FieldsSource(fields), cell_names[side])
    return exports


def match_in_process(
    paths: Mapping[Side, Path],
    options: Mapping[Side, PrepareOptions],
    scratch_directory: Path,
    *,
    cell_names: Mapping[Side, pd.Index],
    links: list[tuple[str, str]] | None,
    label_columns: tuple[str, ...],
    imputed_genes: tuple[str, ...],
    parameters: Parameters,
    filters: Mapping[Side, CellFilter | None],
    accept_conflicting_links: bool,
    report_warning: Callable[[str], None],
) -> MatchOutput:
    """Prepare both files in `scratch_directory`, match them and apply the releases. The output refers to no file."""
    options, label_senders, names = check_names(
        paths, options, links, label_columns, imputed_genes, filters, accept_conflicting_links
    )
    check_match_space(names, scratch_directory)
    compile_missing_kernels()
    layouts = {side: SiteLayout(scratch_directory / side, NodeConfig(mirror_directory="mirror")) for side in SIDES}
    for layout in layouts.values():
        create_directory(layout.directory)
    columns = {*label_columns, *(item.column for item in filters.values() if item)}
    register = partial(register_inputs, layouts, paths, options, columns)
    is_large = sum(item.cell_count for item in names.values()) >= _MIN_CHILD_PROCESS_CELL_COUNT
    registrations = call_in_child_process(register, scratch_directory) if is_large else register()
    datasets = {side: open_dataset(layouts[side], registrations[side].info.digest) for side in SIDES}
    lineage_counts = check_declarations(registrations, datasets, report_warning)
    protein, rna = (registrations[side].info for side in SIDES)
    resolved = resolve_links(
        protein.linkable_features,
        rna.linkable_features,
        links,
        protein.marker_genes,
        accept_conflicts=accept_conflicting_links,
    )
    spec = Spec(
        protein.digest,
        rna.digest,
        resolved.links,
        parameters,
        protein_where=filters["protein"],
        rna_where=filters["rna"],
    )
    selections = {side: _resolve_filter(layouts[side], datasets[side], filters[side]) for side in SIDES}
    with ThreadPoolExecutor(count_cores()) as executor:
        models = {side: SiteModel(datasets[side], side, spec, executor, selections[side]) for side in SIDES}
        record, arrays = _compute_run(spec, models)
    del models
    release_free_memory()
    releases: list[tuple[Side, ReleaseKind, tuple[str, ...]]]
    releases = [(side, "labels", (column,)) for side, column in label_senders]
    if imputed_genes:
        releases.append(("rna", "genes", imputed_genes))
    summary = MatchSummary(
        **msgspec.structs.asdict(summarize_run(record)),
        unlinked_markers=resolved.unlinked_markers,
        value_scales={side: datasets[side].value_scale for side in SIDES},
        lineage_counts=lineage_counts,
    )
    results = {side: StoredResult(record, datasets[side], arrays[side]) for side in SIDES}
    return MatchOutput(summary, _export_results(layouts, results, releases, cell_names))
