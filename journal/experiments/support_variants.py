"""The parameter search and rejected parts of the second method; see journal/method-{tuning,support}.md."""

import numpy as np


def search_parameters(evaluate, cases, parameter_count, step_count=14, draw_count=220, rate=170):
    """Return the offsets, in units of each parameter's step, that raise the mean of `evaluate(case, offsets, seed)`."""
    generator, offsets, history = np.random.default_rng(0), np.zeros(parameter_count), []
    for _ in range(step_count):
        directions = generator.choice([-0.7, 0.7], (draw_count, parameter_count))
        differences = []
        for direction in directions:
            case, seed = cases[generator.integers(len(cases))], generator.integers(2**31)
            differences.append(evaluate(case, offsets + direction, seed) - evaluate(case, offsets - direction, seed))
        gradient = np.linalg.lstsq(directions, np.clip(np.array(differences) / 2, -0.03, 0.03), rcond=None)[0]
        offsets = offsets + np.clip(rate * gradient, -0.5, 0.5)
        history.append(offsets)
    return np.mean(history[2 * step_count // 3 :], axis=0)


def measure_geometry(left, right, coupling):
    """Return the RV coefficient of two sites' population directions under `coupling`. Weak on real data."""
    cross = left.T @ coupling @ right
    own, other = left.T @ (coupling.sum(axis=1)[:, None] * left), right.T @ (coupling.sum(axis=0)[:, None] * right)
    return np.square(cross).sum() / np.sqrt(np.square(own).sum() * np.square(other).sum())


def measure_doubt_with_spread(shares, support, log_ratios):
    """Return a doubtful share that rises with the spread of the compositions. Safer, but it fails more valid runs."""
    spread = min(np.quantile(np.abs(log_ratios), 0.6, weights=shares, method="inverted_cdf"), 1.5)
    doubts = 1 / (1 + np.exp((support - 0.31 - 0.23 * (spread - 0.7)) / 0.05))
    return shares @ (doubts * (support > 0.14))


def choose_by_plain_vote(cells, partners, compactness, sharpness=6):
    """Return each cell's partner by a vote of all partners. A large subtype outvotes a small one."""
    weights = np.exp(sharpness * (cells @ (partners * compactness[:, None]).T))
    return (weights @ (np.exp(5 * (partners @ partners.T - 1)) * compactness)).argmax(axis=1)
