"""Counts of markers and transcripts in given cells."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.linear_algebra import multiply_matrices
from fedmatch.protocol.spec import Side
from fedmatch.synthetic.biology import PRIVATE_FACTOR_COUNT, SHARED_FACTOR_COUNT, Biology
from fedmatch.synthetic.cohort import DONOR_COUNT, Cells, Cohort
from fedmatch.synthetic.imaging import image_cells
from fedmatch.synthetic.panel import LINEAGE_GENES
from fedmatch.synthetic.sampling import compute_exponential
from fedmatch.synthetic.tissue import LINEAGE_STARTS, TissueCohort

_TRAJECTORY_LENGTH = 0.5
_CLONE_SCALE, _CLONE_DENSITY = 1.2, 0.5
_LINEAGE_EFFECT_SCALE = 0.6
"""The scale of each donor's effect on the gene programs of each lineage in `carcinoma`.

It keeps 85% of the cells unmixable.
"""


def measure_markers(biology: Biology, cohort: Cohort, cells: Cells) -> Array:
    """Return uint16 counts [cell, marker]."""
    stream = cohort.stream
    signals, sizes = _compute_rates(biology, "protein", cohort, cells)
    background = biology.background_rates
    if isinstance(cohort, TissueCohort):
        neighbor_signals = [
            _compute_rates(biology, "protein", cohort, other)[0] for other in cohort.generate_neighbors(cells)
        ]
        signals, background = image_cells(biology, cohort, cells, signals, neighbor_signals)
    rates = signals + background
    spilled = signals * biology.spillover
    rates[:, 1:] += spilled[:, :-1]
    rates[:, :-1] += 0.3 * spilled[:, 1:]
    return stream.derive("marker counts").draw_poisson(cells.ids, rates * sizes)


def measure_transcripts(biology: Biology, cohort: Cohort, cells: Cells) -> tuple[Array, Array, Array]:
    """Return the values, indices and offsets of the CSR counts [cell, gene]."""
    stream = cohort.stream
    rates, sizes = _compute_rates(biology, "rna", cohort, cells)
    program_counts = stream.derive("program counts").draw_poisson(cells.ids, rates * sizes)
    gene_count = len(biology.gene_names)
    return stream.derive("transcripts").draw_transcripts(cells.ids, program_counts, biology.gene_tables, gene_count)


def _compute_rates(biology: Biology, side: Side, cohort: Cohort, cells: Cells) -> tuple[Array, Array]:
    """Return the rates [cell, feature] and the size factors [cell, 1]."""
    assay, cell_types, stream = biology.assays[side], biology.panel.cell_types, cohort.stream
    feature_count = assay.type_profiles.shape[1]
    # The trajectory position and the shared factors belong to the cell; everything else belongs to the assay.
    positions = stream.derive("trajectory").draw_uniform(cells.ids, 1)
    shared_factors = stream.derive("factors").draw_normal(cells.ids, SHARED_FACTOR_COUNT)
    shared_factors += 0.3 * stream.derive("donor factors").draw_normal(DONOR_COUNT, SHARED_FACTOR_COUNT)[cells.donors]
    stream = stream.derive(side)
    private_factors = stream.derive("factors").draw_normal(cells.ids, PRIVATE_FACTOR_COUNT)

    log_rates = multiply_matrices(np.hstack([shared_factors, private_factors]), assay.loadings)
    log_rates += assay.type_profiles[cells.types]
    neighbors = [biology.panel.type_names.index(cell_type.neighbor or cell_type.name) for cell_type in cell_types]
    directions = assay.type_profiles[neighbors] - assay.type_profiles
    log_rates += _TRAJECTORY_LENGTH * positions * positions * directions[cells.types]
    log_rates += (assay.donor_scale * stream.derive("donors").draw_normal(DONOR_COUNT, feature_count))[cells.donors]
    log_rates += assay.noise_scale * stream.derive("noise").draw_normal(cells.ids, feature_count)
    is_clonal = np.array([cell_type.is_clonal for cell_type in cell_types])[cells.types]
    clone_effects = _CLONE_SCALE * stream.derive("clones").draw_sparse(DONOR_COUNT, feature_count, _CLONE_DENSITY)
    log_rates[is_clonal] += clone_effects[cells.donors[is_clonal]]
    if (cohort.site.scenario, side) == ("carcinoma", "rna"):
        strata = LINEAGE_STARTS[cells.types] * DONOR_COUNT + cells.donors
        effects = _LINEAGE_EFFECT_SCALE * stream.derive("donor lineages").draw_normal(strata, feature_count)
        programs = slice(len(biology.panel.links), -len(LINEAGE_GENES))
        log_rates[:, programs] += effects[:, programs]
    log_sizes = assay.size_scale * stream.derive("size").draw_normal(cells.ids, 1)
    return compute_exponential(log_rates), compute_exponential(log_sizes)
