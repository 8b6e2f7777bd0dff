"""The lineages and the local cells of a prepared dataset, for its steward. None of this may leave the site."""

from collections.abc import Sequence

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.lineages.names import CALL_NAMES, UNKNOWN_INDEX, normalize_lineages


class LineageCount(msgspec.Struct, frozen=True):
    lineage: str
    cell_count: int
    local_count: int
    """The part of `cell_count` that is in no shared meta-cell."""


class Composition(msgspec.Struct, frozen=True):
    counts: list[LineageCount]
    warnings: list[str]
    """Where the declared lineages differ from the detected or the shared ones, and the local lineages."""


def list_lineage_counts(totals: Array, local_counts: Array) -> list[LineageCount]:
    """Return the lineages that occur. The arrays have the cells of each of `CALL_NAMES`."""
    indices = np.flatnonzero(totals)
    return [LineageCount(CALL_NAMES[index], int(totals[index]), int(local_counts[index])) for index in indices]


def _count_lineages(dataset: PreparedDataset, first_metacell: int) -> Array:
    """Count the cells from `first_metacell` on. Empty cells are unknown, and so are all of format versions 1 and 2."""
    offsets, counts = dataset.metacell_offsets[first_metacell:], np.zeros(len(CALL_NAMES), np.int64)
    if dataset.metacell_lineages is not None:
        sizes = np.diff(np.minimum(offsets, dataset.cell_count - dataset.empty_cell_count))
        np.add.at(counts, dataset.metacell_lineages[first_metacell:], sizes)
    counts[UNKNOWN_INDEX] += offsets[-1] - offsets[0] - counts.sum()
    return counts


def compute_composition(dataset: PreparedDataset) -> Composition:
    counts = list_lineage_counts(_count_lineages(dataset, 0), _count_lineages(dataset, dataset.shared_metacell_count))
    warnings = _list_warnings(dataset, counts)
    if dataset.lineage_floor and dataset.lineage_floor.local:
        warnings.append(dataset.lineage_floor.describe_local_lineages(dataset.options.mixes_lineages))
    return Composition(counts, warnings)


def describe_local_cells(counts: Sequence[LineageCount]) -> str | None:
    """Return how many cells stay local, in total and by lineage, or None if none does."""
    cell_count, local_count = sum(row.cell_count for row in counts), sum(row.local_count for row in counts)
    if not local_count:
        return None
    parts = (f"{row.lineage} {row.local_count:,} of {row.cell_count:,}" for row in counts if row.local_count)
    return f"{local_count:,} of {cell_count:,} cells ({local_count / cell_count:.1%}) stay local: {'; '.join(parts)}"


def _list_warnings(dataset: PreparedDataset, counts: Sequence[LineageCount]) -> list[str]:
    calls, declared = dataset.lineages, normalize_lineages(dataset.options.lineages or ())
    if calls is None or dataset.options.lineages is None:
        return []
    features = "markers" if dataset.side == "protein" else "genes"
    if not calls.is_callable:
        text = f"the lineage tables recognise too few of these cells by their {features} to apply the declaration"
        return [text] if declared else []
    undeclared = [name for name in calls.detected if name not in declared]
    untestable = [name for name in declared if name not in calls.testable]
    undetected = [name for name in declared if name in calls.testable and name not in calls.detected]
    sizes = {row.lineage: row.cell_count for row in counts}
    unshared = set(declared) - {*calls.shared, *(dataset.lineage_floor.local if dataset.lineage_floor else ())}
    local = [row.lineage for row in counts if row.local_count and row.lineage in unshared]
    findings = (
        (
            undeclared,
            "detected but not declared: {}. If the data has such cells, declare them, or they can be matched to "
            "another lineage. Do not declare traces, such as doublets or cells that a sort has missed",
        ),
        (
            [f"{name} ({sizes[name]:,} cells)" for name in undetected if name in sizes],
            "declared, but no more distinct than doublets or spillover can be: {}. If the data has no such cells, "
            "remove the name, or a partner's cells of that lineage get wrong matches",
        ),
        (
            [name for name in undetected if name not in sizes],
            "declared but not detected: {}. A rare or dim lineage can be missed; if the data has no such cells, "
            "remove the name, or a partner's cells of that lineage get wrong matches",
        ),
        (untestable, f"declared, but the data has no {features} that identify it: {{}}"),
        (local, "declared, but too few of its cells can be shared, so runs leave it unmatched: {}"),
    )
    return [text.format(", ".join(names)) for names, text in findings if names]
