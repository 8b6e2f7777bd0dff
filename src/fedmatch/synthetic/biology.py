"""The parameters that all sites of one `biology_seed` share.

Both assays are log-linear in a cell's state. The features of the protein assay are markers. Those of the RNA assay
are programs: distributions over genes, from which a cell draws transcripts. Each linked gene and each lineage gene is
a program by itself.
"""

from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.linear_algebra import multiply_matrices
from fedmatch.protocol.spec import Side
from fedmatch.synthetic.panel import (
    BASE_GENE_COUNT,
    LINEAGE_GENES,
    Panel,
    get_ancestry,
    get_gene_levels,
    get_marker_levels,
)
from fedmatch.synthetic.sampling import TABLE_SIZE, RandomStream, compute_exponential
from fedmatch.synthetic.sites import GENERATOR_VERSION, get_panel

SHARED_FACTOR_COUNT = 6
PRIVATE_FACTOR_COUNT = 3
_REGULATED_PROGRAM_COUNT = 56
_HOUSEKEEPING_PROGRAM_COUNT = 8
_GENES_PER_PROGRAM = 60
_USELESS_LINK_COUNT = 4
_WEAK_USEFUL_LINK_COUNT = 12
_MISLEADING_LINK_COUNT = 2
_LINEAGE_GENE_LOG_RATES = (-5.5, -2.3, -1.0, 0.0)
"""The log rates by level. Level 0 is ambient RNA."""


@dataclass(frozen=True)
class Assay:
    """The model of one side's log rates."""

    type_profiles: Array  # [type, feature]
    loadings: Array  # [shared factors followed by private factors, feature]
    donor_scale: float
    noise_scale: float
    size_scale: float


@dataclass(frozen=True)
class Biology:
    panel: Panel
    assays: dict[Side, Assay]
    background_rates: Array  # [marker]
    spillover: Array  # [marker], the fraction of a marker's signal that the next channel receives
    gene_tables: Array  # [program, TABLE_SIZE], genes repeated in proportion to their probability
    gene_names: tuple[str, ...]


def create_stream(biology_seed: int) -> RandomStream:
    return RandomStream(f"biology/{biology_seed}")


def generate_proportions(biology_seed: int, panel: Panel) -> Array:
    """Return the share of each type in the population. Rare types vary less, so that they stay rare."""
    percentages = np.array([cell_type.percentage for cell_type in panel.cell_types])
    deviations = create_stream(biology_seed).derive("proportions").draw_normal(1, len(percentages))[0]
    weights = percentages * compute_exponential(np.where(percentages < 1, 0.15, 0.35) * deviations)
    return weights / weights.sum()


def generate_biology(biology_seed: int, scenario: str, generator_version: int = GENERATOR_VERSION) -> Biology:
    stream, panel = create_stream(biology_seed), get_panel(scenario)
    proportions = generate_proportions(biology_seed, panel)
    marker_count = len(panel.marker_names)
    linked_markers = [panel.marker_names.index(marker) for marker, _ in panel.links]

    # Marker states run from about 0 (negative) to 1 (bright).
    marker_states = np.array([get_marker_levels(cell_type, panel) for cell_type in panel.cell_types]) / 3
    marker_states += 0.11 * _draw_nested_effects(stream.derive("marker states"), panel, marker_count, 0.5, 1.0)
    state_loadings = 0.11 * stream.derive("marker loadings").draw_sparse(SHARED_FACTOR_COUNT, marker_count, 0.3)

    gains = stream.derive("marker gains").draw_uniform(1, marker_count, 1.9, 3.4)
    floors = stream.derive("marker floors").draw_uniform(1, marker_count, 0.2, 1.8)
    protein = _create_assay(
        stream.derive("protein"), floors + gains * marker_states, gains * state_loadings, noise_range=(0.4, 0.55)
    )

    link_profiles, link_loadings = _draw_linked_genes(
        stream.derive("links"),
        panel,
        marker_states[:, linked_markers],
        state_loadings[:, linked_markers],
        proportions,
        _WEAK_USEFUL_LINK_COUNT if scenario == "weak" else len(panel.links) - _USELESS_LINK_COUNT,
    )
    program_profiles, program_loadings = _draw_programs(stream.derive("programs"), panel, proportions)
    lineage_genes = BASE_GENE_COUNT + np.arange(len(LINEAGE_GENES) if generator_version > 1 else 0)
    gene_levels = np.array([get_gene_levels(cell_type) for cell_type in panel.cell_types])[:, : len(lineage_genes)]
    rna = _create_assay(
        stream.derive("rna"),
        np.hstack([link_profiles, program_profiles, np.take(_LINEAGE_GENE_LOG_RATES, gene_levels)]),
        np.hstack([link_loadings, program_loadings, np.zeros((SHARED_FACTOR_COUNT, len(lineage_genes)))]),
        noise_range=(0.2, 0.35),
    )
    return Biology(
        panel=panel,
        assays={"protein": protein, "rna": rna},
        background_rates=stream.derive("background").draw_uniform(1, marker_count, 0.5, 3.0)[0],
        spillover=stream.derive("spillover").draw_uniform(1, marker_count, 0.0, 0.06)[0],
        gene_tables=_draw_gene_tables(stream.derive("genes"), len(panel.links), lineage_genes),
        gene_names=panel.gene_names[: BASE_GENE_COUNT + len(lineage_genes)],
    )


def _draw_nested_effects(
    stream: RandomStream, panel: Panel, column_count: int, density: float, leaf_scale: float
) -> Array:
    """Return each type's sum of sparse effects over its ancestry, so that related types are similar."""
    effects = np.zeros((len(panel.cell_types), column_count))
    for row, cell_type in zip(effects, panel.cell_types, strict=True):
        for name, _ in get_ancestry(cell_type)[1:]:
            scale = leaf_scale if name == cell_type.name else 1.0
            row += scale * stream.derive(name).draw_sparse(1, column_count, density)[0]
    return effects


def _center_profiles(profiles: Array, proportions: Array) -> Array:
    return profiles - multiply_matrices(proportions[None], profiles)


def _create_assay(
    stream: RandomStream, type_profiles: Array, shared_loadings: Array, noise_range: tuple[float, float]
) -> Assay:
    private_loadings = stream.derive("private").draw_sparse(PRIVATE_FACTOR_COUNT, type_profiles.shape[1], 0.4)
    private_loadings *= stream.derive("private scale").draw_scalar(0.15, 0.3)
    return Assay(
        type_profiles=type_profiles,
        loadings=np.vstack([shared_loadings, private_loadings]),
        donor_scale=stream.derive("donor scale").draw_scalar(0.08, 0.16),
        noise_scale=stream.derive("noise scale").draw_scalar(*noise_range),
        size_scale=stream.derive("size scale").draw_scalar(0.25, 0.4),
    )


def _draw_linked_genes(
    stream: RandomStream,
    panel: Panel,
    marker_states: Array,
    state_loadings: Array,
    proportions: Array,
    useful_count: int,
) -> tuple[Array, Array]:
    """Return the profiles and loadings of genes that follow their marker's state in part."""
    link_count = len(panel.links)
    slopes = stream.derive("slopes").draw_uniform(1, link_count, 1.2, 3.6)[0]
    order = stream.derive("order").draw_permutation(link_count)
    slopes[order[useful_count:]] = 0.0
    slopes[order[-_MISLEADING_LINK_COUNT:]] = -0.8
    unrelated_effects = _draw_nested_effects(stream.derive("unrelated"), panel, link_count, 0.5, 1.0)
    profiles = slopes * marker_states + stream.derive("unrelated scale").draw_scalar(0.25, 0.4) * unrelated_effects
    log_levels = stream.derive("levels").draw_uniform(1, link_count, -3.4, -1.0)
    return log_levels + _center_profiles(profiles, proportions), slopes * state_loadings


def _draw_programs(stream: RandomStream, panel: Panel, proportions: Array) -> tuple[Array, Array]:
    """Return the profiles and loadings of the regulated programs, followed by the housekeeping programs."""
    counts = [_REGULATED_PROGRAM_COUNT, _HOUSEKEEPING_PROGRAM_COUNT]
    program_count = sum(counts)
    responses = np.repeat([1.0, 0.15], counts)
    leaf_scale = stream.derive("leaf scale").draw_scalar(0.95, 1.2)
    effects = _draw_nested_effects(stream.derive("effects"), panel, program_count, 0.4, leaf_scale)
    log_levels = np.repeat([1.3, 2.6], counts) + stream.derive("depth").draw_scalar(-0.15, 0.15)
    log_levels = log_levels + 0.3 * stream.derive("levels").draw_normal(1, program_count) * responses
    loadings = 0.2 * stream.derive("loadings").draw_sparse(SHARED_FACTOR_COUNT, program_count, 0.3)
    return log_levels + responses * _center_profiles(effects, proportions), responses * loadings


def _draw_gene_tables(stream: RandomStream, link_count: int, lineage_genes: Array) -> Array:
    unlinked_genes = np.arange(link_count, BASE_GENE_COUNT)
    members = [
        unlinked_genes[stream.derive("members", program).draw_permutation(len(unlinked_genes))[:_GENES_PER_PROGRAM]]
        for program in range(_REGULATED_PROGRAM_COUNT)
    ]
    members += np.array_split(unlinked_genes, _HOUSEKEEPING_PROGRAM_COUNT)
    tables = [np.full(TABLE_SIZE, gene) for gene in range(link_count)]
    quantiles = (np.arange(TABLE_SIZE) + 0.5) / TABLE_SIZE
    for program, genes in enumerate(members):
        weights = compute_exponential(1.3 * stream.derive("weights", program).draw_normal(1, len(genes))[0])
        cumulative_weights = np.cumsum(weights)
        tables.append(genes[np.searchsorted(cumulative_weights, quantiles * cumulative_weights[-1])])
    tables += [np.full(TABLE_SIZE, gene) for gene in lineage_genes]
    return np.array(tables, np.uint16)
