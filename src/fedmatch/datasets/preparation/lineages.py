"""The lineage calls of a dataset. Those of meta-cells read only means of groups that meet the floors."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.floors import LineageFloor
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import Block, expand_block, map_blocks
from fedmatch.datasets.preparation.normalization import Normalization, linearize_values, read_normalized_blocks
from fedmatch.datasets.preparation.partition import Partition
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.lineages.calls import (
    assign_lineages,
    call_cells,
    call_populations,
    find_admixed_lineages,
    find_omitted_lineages,
)
from fedmatch.lineages.evidence import (
    MarkerPanel,
    compute_gene_evidence,
    convert_to_levels,
    estimate_unscaled_means,
    find_myeloid_progenitors,
    remove_ambient_keratins,
)
from fedmatch.lineages.names import (
    CALL_NAMES,
    GRANULOCYTE,
    LINEAGES,
    SOLID_TISSUE_LINEAGES,
    UNKNOWN_INDEX,
    normalize_declaration,
    normalize_lineages,
)
from fedmatch.lineages.stored import DatasetLineages
from fedmatch.lineages.tables import find_primary_granule_genes, find_program_genes, resolve_marker_names
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.structure import Structure
from fedmatch.numerics.vectors import average_groups
from fedmatch.protocol.spec import Side


class LineageInput(NamedTuple):
    feature_indices: Array
    """Ascending; they include those of `find_lineage_features`."""
    values: Array
    """float32[feature, meta-cell]: what `linkable_values` would hold for those features."""
    value_scale: ValueScale
    structure: Structure
    cell_order: Array | None
    """The input row of each stored cell, or None to call no single cells."""
    row_metacells: Array
    """The meta-cell of each input row; -1 for an empty or repeated one."""
    backgrounds: Array
    """The background for each of `feature_indices`."""
    noiseless_values: Array | None = None
    """`values` before the noise of a donor floor."""
    rules: Rules = Rules.CURRENT
    gene_factor: float = 1.0
    """As in `Model`."""
    pool_lineages: Array | None = None
    """As in `PreparedDataset`."""

    @property
    def uses_first_rules(self) -> bool:
        return self.rules == Rules.RELEASE_0_3


def _find_program_features(feature_names: Sequence[str]) -> list[list[int]]:
    indices = {name: index for index, name in enumerate(feature_names)}
    return [[indices[gene] for gene in genes] for genes in find_program_genes(feature_names)]


def find_lineage_features(feature_names: Sequence[str], side: Side) -> Array:
    """Return the ascending indices of the features that the calls read."""
    if side == "protein":
        return np.arange(len(feature_names))
    programs = _find_program_features(feature_names)
    return np.array(sorted({index for program in programs for index in program}), np.int64)


def _call_block(normalization: Normalization, panel: MarkerPanel, declared: tuple[str, ...], block: Block) -> Array:
    values = expand_block(block, len(normalization.feature_factors))
    levels = linearize_values(values, normalization.log_parameters) - np.minimum(normalization.feature_baselines, 0)
    return call_cells(panel.compute_ratios(levels, declared), declared)


def _convert_to_levels(means: Array, normalization: Normalization) -> Array:
    return convert_to_levels(means, normalization.feature_factors, normalization.feature_baselines)


def _count_detected_genes(source: CellSource, inputs: LineageInput, workers: Workers) -> Array:
    """Return the mean number of positive values in the cells of each population."""

    def count_rows(rows: slice, block: Block) -> Array:
        return np.diff(np.searchsorted(np.flatnonzero(block.values > 0), block.offsets))

    counts = np.concatenate(list(map_blocks(source, count_rows, workers, "Calling lineages")))
    structure, is_counted = inputs.structure, inputs.row_metacells >= 0
    populations = structure.populations[inputs.row_metacells[is_counted]]
    return average_groups(counts[is_counted, None], populations, structure.population_count)[:, 0]


def _find_hidden_lineages(structure: Structure, pool_lineages: Array, missing: set[str]) -> Array:
    """Return bool[population, lineage]: the `missing` lineages that the plain means show in most of a population.

    The floors can erase the genes of a lineage that few donors have. Its cells would then be matched to another.
    """
    counts = np.zeros((structure.population_count, len(CALL_NAMES)), np.int64)
    np.add.at(counts, (structure.populations[: len(pool_lineages)], pool_lineages), 1)
    is_majority = 2 * counts > counts.sum(axis=1, keepdims=True)
    return np.logical_and(is_majority[:, :UNKNOWN_INDEX], [name in missing for name in LINEAGES])


def call_lineages(
    source: CellSource, options: PrepareOptions, normalization: Normalization, inputs: LineageInput, workers: Workers
) -> tuple[DatasetLineages, Arrays, Callable[[Block], Array] | None]:
    """Return the dataset's lineages, the arrays that it stores, and what gives the `cell_lineage_masks` of a block."""
    structure, declared, arrays = inputs.structure, normalize_lineages(options.lineages or ()), {}
    means, sizes = structure.average_populations(inputs.values.T), np.bincount(structure.populations)
    shared_count, is_ambient = structure.shared_population_count, np.zeros(len(sizes), bool)
    admixed_masks, call_block = np.zeros(len(structure.populations), np.uint16), None
    if options.side == "rna":
        programs = _find_program_features(source.feature_names)
        has_levels = inputs.value_scale != "scaled" or not inputs.uses_first_rules
        means = means * np.float32(inputs.gene_factor)
        if inputs.value_scale == "scaled":
            means = estimate_unscaled_means(means, inputs.backgrounds)
        program_means = [means[:, np.isin(inputs.feature_indices, program) & has_levels] for program in programs]
        if not inputs.uses_first_rules:
            count_genes = partial(_count_detected_genes, source, inputs, workers)
            program_means, is_ambient = remove_ambient_keratins(program_means, sizes[:shared_count], count_genes)
        evidence = undeclared_evidence = compute_gene_evidence(program_means, shared_count, not inputs.uses_first_rules)
        granule_features = [
            source.feature_names.index(gene) for gene in find_primary_granule_genes(source.feature_names)
        ]
        is_progenitor = find_myeloid_progenitors(means[:, np.isin(inputs.feature_indices, granule_features)])
    else:
        is_progenitor = np.zeros(len(sizes), bool)
        names = resolve_marker_names(source.feature_names, options.source.get_marker_genes())
        panel = MarkerPanel(names, _convert_to_levels(means, normalization), sizes, shared_count)
        evidence, undeclared_evidence = panel.compute_evidence(declared), panel.compute_evidence(())
        if not declared and not inputs.uses_first_rules:  # In a choice among declared lineages, this amplifies noise.
            evidence = panel.correct_for_background(evidence)
        detected = tuple(compress(LINEAGES, evidence.is_detected_anywhere))
        is_image = SOLID_TISSUE_LINEAGES.intersection(detected) and not inputs.uses_first_rules
        if inputs.cell_order is not None and (declared or is_image):
            cell_panel = panel
            if inputs.noiseless_values is not None and inputs.rules > Rules.RELEASE_0_4:
                # Cells have no noise, and their calls stay at the site, so every population calibrates their markers.
                levels = _convert_to_levels(structure.average_populations(inputs.noiseless_values.T), normalization)
                cell_panel = MarkerPanel(names, levels, sizes, len(sizes))
            call_block = partial(_call_block, normalization, cell_panel, declared or detected)
            masks = map_blocks(source, lambda _, block: call_block(block), workers, "Calling lineages")
            arrays["cell_lineage_masks"] = np.concatenate(list(masks))[inputs.cell_order]
        if inputs.cell_order is not None and declared and inputs.rules > Rules.RELEASE_0_4:
            ratios = panel.compute_ratios(_convert_to_levels(inputs.values.T, normalization), declared)
            admixed_masks = find_admixed_lineages(ratios, declared)
    calls = call_populations(evidence, options.side, declared, sizes[:shared_count], is_ambient)
    local: tuple[str, ...] = ()
    if inputs.pool_lineages is not None and (missing := set(declared) - set(calls.dataset.shared)):
        evidence = assign_lineages(evidence, _find_hidden_lineages(structure, inputs.pool_lineages, missing))
        calls = call_populations(evidence, options.side, declared, sizes[:shared_count], is_ambient)
        local = tuple(name for index, name in enumerate(LINEAGES) if name in missing and index in calls.indices)
    declares_granulocytes = GRANULOCYTE in normalize_declaration(options.lineages or ())
    lineages = replace(calls.dataset, local=local, declares_granulocytes=declares_granulocytes)
    if inputs.uses_first_rules:
        lineages = replace(lineages, unconfirmed=(), covered=())
    elif declared:
        undeclared_calls = call_populations(undeclared_evidence, options.side, (), sizes[:shared_count])
        omitted = find_omitted_lineages(undeclared_calls, declared, sizes[:shared_count], is_progenitor)
        lineages = replace(lineages, omitted=omitted)
    rows = [population_masks[structure.populations] for population_masks in calls.masks]
    if inputs.rules > Rules.RELEASE_0_4:
        rows += [admixed_masks, calls.distinct_masks[structure.populations]]
    arrays |= {"metacell_lineages": calls.indices[structure.populations], "metacell_lineage_masks": np.stack(rows)}
    return lineages, arrays, call_block


def call_regions(
    source: CellSource,
    options: PrepareOptions,
    value_scale: ValueScale,
    normalization: Normalization,
    backgrounds: Array,
    gene_factor: float,
    regions: Partition,
    workers: Workers,
    structure: Structure | None = None,
) -> Array:
    """Return the index into `CALL_NAMES` of each of the `regions` of input rows, or of its population in `structure`.

    The calls read plain means, so they only group the cells and find a declared lineage that the floors hide.
    """
    features, sizes = find_lineage_features(source.feature_names, options.side), np.diff(regions.offsets)
    if len(features) == 0:
        return np.full(len(sizes), UNKNOWN_INDEX, np.uint8)
    row_regions, sums = regions.get_metacells(source.cell_count), np.zeros((len(sizes), len(features)))
    for rows, block in read_normalized_blocks(source, normalization, features, workers, "Calling lineages"):
        _add_rows(block, row_regions[rows], sums)
    structure = structure or Structure(np.ones(len(sizes), np.float32), np.arange(len(sizes)))
    means = (sums.T / sizes).astype(np.float32)
    inputs = LineageInput(features, means, value_scale, structure, None, row_regions, backgrounds[features])
    inputs = inputs._replace(gene_factor=gene_factor)
    lineages, arrays, _ = call_lineages(source, options, normalization, inputs, workers)
    return np.where(lineages.is_callable, arrays["metacell_lineages"], np.uint8(UNKNOWN_INDEX))


@compile_kernel
def _add_rows(block: Block, groups: Array, sums: Array) -> None:
    for row in range(len(groups)):
        if groups[row] >= 0:
            for entry in range(block.offsets[row], block.offsets[row + 1]):
                sums[groups[row], np.uint32(block.features[entry])] += block.values[entry]


def apply_lineage_floor(lineages: DatasetLineages, floor: LineageFloor, options: PrepareOptions) -> DatasetLineages:
    """Remove the local lineages, which a few shared cells of other regions could otherwise stand for."""
    names = {*floor.local, *lineages.local}
    kept = {
        field: tuple(name for name in getattr(lineages, field) if name not in names)
        for field in ("shared", "possible", "unconfirmed")
    }
    local = tuple(name for name in normalize_lineages(options.lineages or ()) if name in names)
    return replace(lineages, **kept, local=local, is_mixed=bool(floor.mixed))
