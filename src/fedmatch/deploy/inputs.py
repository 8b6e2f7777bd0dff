"""Checks and prepares the two files of a custodian who holds both datasets."""

from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from fedmatch.datasets.composition import LineageCount, compute_composition
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.spec import MIN_LINK_COUNT, SIDES, CellFilter, Side
from fedmatch.site.storage.catalog import Registration, ReportProgress
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.limits import check_disk_space
from fedmatch.system import count_cores, release_free_memory

if TYPE_CHECKING:
    from fedmatch.datasets.inspection import SourceNames

_MAX_LISTED_VALUE_COUNT = 40
_MIN_SITE_CELL_BYTES, _MIN_EXPORT_CELL_BYTES = 300, 190
"""The bytes for each cell of a temporary site with both copies of its cells and dataset, and of an h5ad file."""


def check_names(
    paths: Mapping[Side, Path],
    options: Mapping[Side, PrepareOptions],
    requested: list[tuple[str, str]] | None,
    label_columns: tuple[str, ...],
    imputed_genes: tuple[str, ...],
    filters: Mapping[Side, CellFilter | None],
    accept_conflicting_links: bool,
) -> tuple[dict[Side, PrepareOptions], list[tuple[Side, str]], dict[Side, "SourceNames"]]:
    """Check all names before the long preparation.

    Returns `options` with the linked genes kept linkable, each label column with its side, and the names.
    """
    from fedmatch.datasets.inspection import read_source_names
    from fedmatch.releases.genes import find_gene_indices

    filter_columns = {side: cell_filter.column for side, cell_filter in filters.items() if cell_filter}
    names = {
        side: read_source_names(paths[side], options[side], label_columns, filter_columns.get(side)) for side in SIDES
    }
    markers, genes = names["protein"].features, names["rna"].features
    find_gene_indices(genes, imputed_genes)
    for side, cell_filter in filters.items():
        if cell_filter is not None and cell_filter.column not in names[side].columns:
            columns = ", ".join(names[side].columns) or "none"
            raise InputError(f"the {side} file has no annotation column {cell_filter.column!r}; it has: {columns}")
        if cell_filter is not None and (absent := sorted(set(cell_filter.values) - names[side].filter_values)):
            values = sorted(names[side].filter_values)
            raise InputError(
                f"column {cell_filter.column!r} cannot be used for the {side} filter, because it has no value "
                f"{absent[0]!r}; its {len(values):,} values include: {', '.join(values[:_MAX_LISTED_VALUE_COUNT])}"
            )
    label_senders = [
        (side, column) for column in label_columns for side in SIDES if column in names[side].shared_labels
    ]
    for label_column in set(label_columns) - {column for _, column in label_senders}:
        if any(label_column in names[side].columns for side in SIDES):
            raise InputError(f"no value of column {label_column!r} is shared by enough cells to be transferred")
        columns = "; ".join(f"the {side} file has {list(names[side].columns)}" for side in SIDES)
        raise InputError(f"neither file has the annotation column {label_column!r}: {columns}")
    marker_genes = options["protein"].source.get_marker_genes()
    resolved = resolve_links(markers, genes, requested, marker_genes, accept_conflicts=accept_conflicting_links)
    if len(resolved.links) < MIN_LINK_COUNT:
        raise InputError(
            f"too few links: {len(resolved.links)} markers are linked to a gene, but at least {MIN_LINK_COUNT} are "
            f"required; list more with --links. Unlinked markers: {', '.join(resolved.unlinked_markers) or 'none'}"
        )
    linked_genes = tuple(sorted({gene for link in resolved.links for gene in link.genes}))
    options = {**options, "rna": msgspec.structs.replace(options["rna"], extra_genes=linked_genes)}
    return options, label_senders, names


def check_match_space(names: Mapping[Side, "SourceNames"], scratch_directory: Path, output: Path | None = None) -> None:
    """Refuse before the first preparation what would fail at the second one, or at the export to `output`."""
    cell_count = sum(item.cell_count for item in names.values())
    sizes = {scratch_directory: _MIN_SITE_CELL_BYTES * cell_count}
    sizes |= {output: _MIN_EXPORT_CELL_BYTES * cell_count} if output else {}
    check_disk_space(sizes, f"matching {cell_count:,} cells, with temporary files under TMPDIR,")


def _register_input(
    layout: SiteLayout, path: Path, options: PrepareOptions, columns: Collection[str], report_progress: ReportProgress
) -> Registration:
    from fedmatch.site.commands.prepare import register_dataset

    side = options.side
    try:
        return register_dataset(
            layout,
            "input",
            str(path.absolute()),
            options,
            thread_count=count_cores(),
            kept_columns=columns,
            report_progress=lambda stage, fraction: report_progress(f"{side}: {stage}", fraction),
        )
    except InputError as error:
        raise InputError(f"{side} input: {error}".replace("--value-scale", f"--{side}-scale")) from error


def register_inputs(
    layouts: Mapping[Side, SiteLayout],
    paths: Mapping[Side, Path],
    options: Mapping[Side, PrepareOptions],
    columns: Collection[str],
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> dict[Side, Registration]:
    """Store only the annotations `columns`. Two preparations of 3 million cells at a time do not fit into 4 GiB."""
    registrations = {}
    for side in SIDES:
        registrations[side] = _register_input(layouts[side], paths[side], options[side], columns, report_progress)
        release_free_memory()
    return registrations


def check_declarations(
    registrations: Mapping[Side, Registration],
    datasets: Mapping[Side, PreparedDataset],
    report_warning: Callable[[str], None],
) -> dict[Side, list[LineageCount]]:
    """Report the warnings about each side's file and declared lineages, and return its cells by lineage."""
    compositions = {side: compute_composition(dataset) for side, dataset in datasets.items()}
    for side, composition in compositions.items():
        interpretation = registrations[side].list_origins()[0].interpretation
        for warning in interpretation.warnings if interpretation else ():
            report_warning(f"{side} input: {warning}")
        for warning in composition.warnings:
            report_warning(f"{side} lineages: {warning}")
    return {side: composition.counts for side, composition in compositions.items()}
