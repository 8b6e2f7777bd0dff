"""Rejected parts of the matching method, in plain numpy; see journal/method-*.md. They are not bit-reproducible."""

import numpy as np


def solve_unbalanced_transport(similarities, row_masses, column_masses, temperature=0.025, penalty=0.1):
    """Return a soft coupling. Replaced by an assignment of jittered copies, which has a certificate."""
    kernel = np.exp((similarities - similarities.max()) / temperature) + 1e-60
    exponent = penalty / (penalty + temperature)
    row_scales, column_scales = row_masses, column_masses
    for _ in range(30):
        row_scales = row_masses * (kernel @ column_scales) ** -exponent
        column_scales = column_masses * (row_scales @ kernel) ** -exponent
    coupling = kernel * row_scales[:, None] * column_scales
    return coupling / coupling.sum()


def compute_kernel_masses(components, bandwidth=0.3, exponent=0.7):
    """Return masses that flatten a kernel density. Quadratic in the rows, and no better than leverage."""
    centered = components - components.mean(axis=0)
    squared_norms = np.square(centered).sum(axis=1)
    distances = squared_norms[:, None] + squared_norms - 2 * centered @ centered.T
    kernel = (1 + distances / (bandwidth * distances.mean())) ** -4
    masses = np.ones(len(components))
    for _ in range(10):
        masses = np.sqrt(masses / (kernel @ masses))
    return masses**exponent


def choose_partners_by_mean_shift(cells, partners, sharpness=15):
    """Return each cell's partner after one mean-shift step. It loses rare types."""
    similarities = cells @ partners.T
    weights = np.exp(sharpness * (similarities - similarities.max(axis=1, keepdims=True)))
    return (weights @ partners @ partners.T).argmax(axis=1)


def compute_mantel_statistic(protein_links, rna_links):
    """Compare the correlations between links. It has less power than third moments."""
    indices = np.triu_indices(protein_links.shape[1], 1)
    return np.corrcoef(protein_links.T)[indices] @ np.corrcoef(rna_links.T)[indices]


def compute_adaptive_statistic(protein_moments, rna_moments):
    """Reweight links towards a block whose centred third moments agree. It adds little power to the plain sum."""
    products = np.sign(protein_moments * rna_moments) * np.sqrt(np.abs(protein_moments * rna_moments))
    weights = np.ones(len(products))
    for _ in range(2):
        weights = np.sqrt(np.maximum(products @ weights @ weights, 0)) + 1e-9
        weights /= np.sqrt(np.square(weights).mean())
    return products @ weights @ weights @ weights
