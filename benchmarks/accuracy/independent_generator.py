"""A second generator, for evaluation only. It shares no code or model with `fedmatch simulate`.

Types are the leaves of a random tree in a dense latent space, with heavy-tailed variation along axes of their own.
Genes are softplus functions of that space, with negative binomial counts. Markers are continuous intensities as from
imaging: saturating functions, with signal from a neighbouring cell, autofluorescence and staining batches. The values
are reproducible for one numpy version, up to differences between CPUs in the last bit of transcendental functions.
"""

from pathlib import Path

import anndata
import numpy as np
import pandas as pd
from scipy import sparse, special

from fedmatch.arrays import Array

MAX_CELL_COUNT = 100_000
"""The matrices are built in memory."""

_TYPE_COUNT = 18
_DIMENSION_COUNT = 24
_MARKER_COUNT = 40
_LINK_COUNT = 28
_GENE_COUNT = 2500
_BATCH_COUNT = 4


def simulate_independent_pair(output_directory: Path, cell_count: int, seed: int, scenario: str) -> None:
    """Write the same five files as `fedmatch simulate`."""
    generator = np.random.default_rng(seed)
    proportions = generator.permutation(np.geomspace(1, 45, _TYPE_COUNT))
    proportions /= proportions.sum()
    population_size = 2 * cell_count
    types = generator.choice(_TYPE_COUNT, population_size, p=proportions)
    states = _draw_states(generator, types)
    marker_weights = _draw_directions(generator, _MARKER_COUNT, density=0.25)
    gene_weights = _draw_directions(generator, _GENE_COUNT, density=0.15)
    gene_weights[:, _LINK_COUNT:] *= generator.gamma(1.2, 0.8, _GENE_COUNT - _LINK_COUNT)
    fidelities = generator.uniform(0.5, 0.95, _LINK_COUNT)
    fidelities[12 if scenario == "weak" else _LINK_COUNT - 4 :] = 0
    gene_weights[:, :_LINK_COUNT] *= np.sqrt(1 - fidelities**2)
    gene_weights[:, :_LINK_COUNT] += fidelities * marker_weights[:, :_LINK_COUNT]

    # Both sides take the cells of highest priority, so they overlap as far as their type weights allow.
    priorities = generator.random(population_size)
    site_only_types = generator.permutation(np.flatnonzero((proportions > 0.02) & (proportions < 0.09)))
    output_directory.mkdir()
    for index, side in enumerate(("protein", "rna")):
        weights = np.ones(_TYPE_COUNT)
        if scenario == "shifted":
            weights = np.exp(generator.uniform(-1.5, 1.5, _TYPE_COUNT))
        elif scenario == "site-only":
            weights[site_only_types[2 * index : 2 * index + 2]] = 0
        # The protein site is the smaller one, the opposite of `fedmatch simulate`.
        size = cell_count // 10 if scenario == "unequal" and side == "protein" else cell_count
        rows = generator.permutation(np.argsort(-weights[types] / priorities)[:size])
        if side == "protein":
            values = _measure_markers(generator, states[rows] @ marker_weights)
            feature_names = [f"marker-{column}" for column in range(_MARKER_COUNT)]
        else:
            values = _measure_genes(generator, states[rows], gene_weights)
            feature_names = [f"gene-{column}" for column in range(_GENE_COUNT)]
        cell_names = [f"cell-{row}" for row in rows]
        table = anndata.AnnData(values, pd.DataFrame(index=cell_names), pd.DataFrame(index=feature_names))
        table.write_h5ad(output_directory / f"{side}.h5ad")
        labels = pd.DataFrame({"cell": cell_names, "label": [f"type-{label}" for label in types[rows]]})
        labels.to_csv(output_directory / f"{side}_labels.csv", index=False)
    links = [(f"marker-{column}", f"gene-{column}") for column in range(_LINK_COUNT)]
    pd.DataFrame(links, columns=["protein", "gene"]).to_csv(output_directory / "links.csv", index=False)


def _draw_states(generator: np.random.Generator, types: Array) -> Array:
    """Return standardised latent states. The tree grows by splitting a random leaf, with steps that shrink by depth."""
    leaves = [(np.zeros(_DIMENSION_COUNT), 1.0)]
    while len(leaves) < _TYPE_COUNT:
        center, step = leaves.pop(generator.integers(len(leaves)))
        leaves += [(center + step * generator.normal(size=_DIMENSION_COUNT), max(0.8 * step, 0.45)) for _ in range(2)]
    centers = np.array([center for center, _ in leaves])
    axes = 0.3 * generator.normal(size=(_TYPE_COUNT, 3, _DIMENSION_COUNT))
    states = centers[types] + np.einsum("ca,cad->cd", generator.standard_t(6, (len(types), 3)), axes[types])
    states += 0.3 * generator.normal(size=states.shape)
    return (states - states.mean(axis=0)) / states.std(axis=0)


def _draw_directions(generator: np.random.Generator, count: int, density: float) -> Array:
    shape = (_DIMENSION_COUNT, count)
    weights = generator.normal(size=shape) * np.where(generator.random(shape) < density, 1, 0.1)
    return weights / np.linalg.norm(weights, axis=0)


def _measure_markers(generator: np.random.Generator, activations: Array) -> Array:
    cell_count = len(activations)
    activations = activations + 0.55 * generator.normal(size=activations.shape)
    signals = special.expit(2 * (activations - generator.uniform(0, 1.2, _MARKER_COUNT)))
    contamination = generator.beta(1, 7, (cell_count, 1))
    signals = (1 - contamination) * signals + contamination * generator.permutation(signals)
    signals += generator.gamma(3, 0.02, (cell_count, 1)) * generator.uniform(0.3, 2, _MARKER_COUNT)
    staining = generator.lognormal(0, 0.15, (_BATCH_COUNT, _MARKER_COUNT)) * generator.lognormal(6, 1, _MARKER_COUNT)
    signals *= staining[generator.integers(_BATCH_COUNT, size=cell_count)]
    return (signals * generator.lognormal(0, 0.25, signals.shape)).astype(np.float32)


def _measure_genes(generator: np.random.Generator, states: Array, weights: Array) -> sparse.csr_matrix:
    levels = generator.lognormal(-2.4, 1.1, _GENE_COUNT)
    levels[:_LINK_COUNT] = generator.lognormal(-1.3, 0.8, _LINK_COUNT)
    private_weights = 0.25 * generator.normal(size=(4, _GENE_COUNT))
    batch_effects = generator.lognormal(0, 0.12, (_BATCH_COUNT, _GENE_COUNT))
    blocks = []
    for block in np.array_split(states, len(states) // 1000 + 1):
        activations = 1.5 * block @ weights + generator.normal(size=(len(block), 4)) @ private_weights
        rates = levels * np.logaddexp(0, activations) * batch_effects[generator.integers(_BATCH_COUNT, size=len(block))]
        rates *= generator.lognormal(0, 0.45, (len(block), 1))
        blocks.append(sparse.csr_matrix(generator.negative_binomial(2, 2 / (2 + rates + 1e-9)).astype(np.float32)))
    return sparse.vstack(blocks, format="csr")
