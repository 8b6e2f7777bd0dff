"""Random assignment problems with degeneracies, and a check against scipy."""

import numpy as np

from fedmatch.assignment.solver import UNIT
from fedmatch.synthetic.assignment import compute_optimum, generate_clusters


def generate_random_case(seed, max_size):
    """Return a problem with random sizes, dimension, threshold and degeneracies."""
    generator = np.random.default_rng(seed)
    sizes = [int(max_size ** (generator.random() ** 0.4)) for _ in range(2)]
    sides = generate_clusters(
        generator,
        sizes,
        generator.choice([1, 2, 3, 8, 15, 16, 16]),
        cluster_count=generator.integers(1, 30),
        spread=generator.choice([0, 0.003, 0.1, 0.3, 3]),
        imbalance=generator.choice([1, 3, 30]),
    )
    for vectors in sides:
        size = len(vectors)
        if generator.random() < 0.3:
            vectors[: generator.integers(size + 1)] = vectors[-1]
        if generator.random() < 0.2:
            vectors[:] = vectors[np.arange(size) // generator.integers(2, 6)]
        if generator.random() < 0.2:
            vectors[generator.random(size) < generator.random()] = 0
        if generator.random() < 0.2:
            vectors[:] = vectors * generator.uniform(0, 1, (size, 1))
    correlation = generator.choice([-500, -1.5, -0.5, 0, 0.3, 0.6, 0.8, 0.95, 0.9999, 1.5])
    return *sides, int(correlation * UNIT)


def check_against_scipy(left, right, threshold, result):
    objective = int(result.dots.sum()) - threshold * len(result.dots)
    assert objective <= compute_optimum(left, right, threshold) <= result.row_duals.sum() + result.column_duals.sum()
