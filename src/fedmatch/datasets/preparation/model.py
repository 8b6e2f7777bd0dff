"""What maps a cell's values to its components, and those to the coordinates in which cells are grouped."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.components import Projection, fit_projection, project_cells
from fedmatch.datasets.preparation.denoising import Landmarks, denoise_cells, fit_whitening
from fedmatch.datasets.preparation.donors import fit_donor_offsets, subtract_offsets
from fedmatch.datasets.preparation.lineage_mixing import center_donors
from fedmatch.datasets.preparation.lineages import find_lineage_features
from fedmatch.datasets.preparation.mixing import compute_donor_penalty
from fedmatch.datasets.preparation.normalization import Normalization, fit_normalization, normalize_block
from fedmatch.datasets.preparation.pooling import fit_backgrounds
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.scan import Sample
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.lineages.evidence import compute_level_factor


class Model(NamedTuple):
    """What is fitted on the model cells."""

    normalization: Normalization
    backgrounds: Array
    projection: Projection
    gene_factor: float
    """The factor on the means that the lineage calls read. It is below 1 for large units, such as per million."""


class Embedding(NamedTuple):
    model: Model
    donor_offsets: Array
    """float64[donor, component]"""
    group_offsets: Array
    """float64[mixed lineage, donor, component]: what is subtracted in addition from the cells that are mixed."""
    whitening: Array
    landmarks: Landmarks | None


def _fit_model(sample: Sample, cells: Array, options: PrepareOptions, rules: Rules, workers: Workers) -> Model:
    blocks, value_scale = sample.select_model_cells(sample.hashes[cells]), sample.value_scale
    model_cells = cells[: sum(block.row_count for block in blocks)]  # They have the smallest hashes.
    donors = sample.donors[model_cells] * (options.min_metacell_donors > 1)
    feature_count, rescales_genes = len(sample.source.feature_names), rules >= Rules.RELEASE_0_4
    normalization = fit_normalization(blocks, feature_count, options.side, value_scale, rescales_genes)
    projection = fit_projection(blocks, donors, normalization, value_scale == "scaled", workers)
    is_released_raw = rules.has_strict_floors(options) and options.side == "rna" and normalization.is_identity
    backgrounds, gene_factor = fit_backgrounds(blocks, normalization, is_averaged=is_released_raw), 1.0
    if rules >= Rules.RELEASE_0_6 and options.side == "rna" and value_scale != "scaled":
        features = find_lineage_features(sample.source.feature_names, options.side)
        values = np.concatenate([normalize_block(block, normalization, features).values for block in blocks])
        gene_factor = compute_level_factor(values[values > 0])
    return Model(normalization, backgrounds, projection, gene_factor)


def _pad_donors(offsets: Array, sample: Sample) -> Array:
    """Append zeros for the further donors, who may have only empty cells."""
    missing_count = max(len(sample.donor_names) - offsets.shape[-2], 0)
    return np.pad(offsets, [(0, 0)] * (offsets.ndim - 2) + [(0, missing_count), (0, 0)])


def embed_sample(
    sample: Sample, fitted_cells: Array, cell_groups: Array, options: PrepareOptions, rules: Rules, workers: Workers
) -> tuple[Embedding, Array, Array]:
    """Return the embedding of the ascending `fitted_cells`, and every cell's components and denoised coordinates.

    The components have a further last row, for the empty cells. `cell_groups` is as in `LineagePlan`.
    """
    model = _fit_model(sample, fitted_cells, options, rules, workers)
    components = project_cells(sample.source, sample.row_cells, model.normalization, model.projection, workers)
    cells, donor_offsets = components[:-1], np.zeros((1, components.shape[1]))
    if options.removes_donor_offsets:
        donor_offsets = fit_donor_offsets(cells, sample.donors)
        subtract_offsets(cells, donor_offsets, sample.donors, cells)
    group_offsets = _pad_donors(center_donors(cells, cell_groups, sample.donors), sample)
    whitening, penalty = (
        fit_whitening(cells, workers),
        compute_donor_penalty(sample.donors, options.min_metacell_donors),
    )
    points, landmarks = denoise_cells(cells, whitening, penalty, workers, is_exact=rules < Rules.RELEASE_0_5)
    return Embedding(model, _pad_donors(donor_offsets, sample), group_offsets, whitening, landmarks), components, points
