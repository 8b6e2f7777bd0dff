"""Compare rules for a subtype that only one site has. See journal/method-site-only.md.

PYTHONPATH=. python journal/experiments/subtype_rules.py DATA CACHE tuning|held-out [RULE ...]
"""

import math
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import Input, InputCache, Simulation
from benchmarks.accuracy.runs import Run, execute_run
from fedmatch.method import populations
from fedmatch.method.parameters import METHOD
from fedmatch.protocol.spec import SIDES

LIMIT, EXCLUDED = METHOD.max_subtype_deficit, np.float32(100)


def fit_composition(own, partner, agreement, iteration_count):
    populations._SUBTYPE_ITERATION_COUNT = iteration_count
    try:
        return populations._fit_composition(own, partner, agreement)
    finally:
        populations._SUBTYPE_ITERATION_COUNT = 4


def compute_unit(own, partner, typical):
    distance = 1 - (own.vectors @ partner.vectors.T).max(axis=1).mean()
    return math.hypot(typical, 3 * max(distance, 0.02))


def iterate_longer(iteration_count, own, partner, agreement):
    log_ratios, typical = fit_composition(own, partner, agreement, iteration_count)
    return -log_ratios / compute_unit(own, partner, typical)


measure_deficit = partial(iterate_longer, 4)


def exclude_at_limit(own, partner, agreement):
    deficit = measure_deficit(own, partner, agreement)
    return np.where(deficit > LIMIT, EXCLUDED, deficit)


def converge_beyond_limit(own, partner, agreement):
    """Only a population that is already beyond the limit gets the deficit of the converged fit."""
    deficit = measure_deficit(own, partner, agreement)
    unit = compute_unit(own, partner, fit_composition(own, partner, agreement, 4)[1])
    return np.where(deficit > LIMIT, -fit_composition(own, partner, agreement, 64)[0] / unit, deficit)


def share_with_neighbors(own, partner, agreement):
    """A population beyond the limit takes the highest deficit among those within the kernel's half maximum."""
    deficit = measure_deficit(own, partner, agreement)
    is_near = np.exp(20 * (own.vectors @ own.vectors.T - 1)) > 0.5
    return np.where(deficit > LIMIT, (is_near * deficit).max(axis=1), deficit)


def omit_unsupported_votes(own, partner, agreement):
    shares = partner.shares * (measure_deficit(partner, own, agreement) <= LIMIT)
    return measure_deficit(own, partner._replace(shares=shares / shares.sum()), agreement)


def compare_signatures(own, partner, agreement):
    """Signatures are not fitted, so they do not depend on the seed."""
    log_ratios, typical = fit_composition(
        *(side._replace(vectors=side.signatures) for side in (own, partner)), agreement, 4
    )
    return -log_ratios / compute_unit(own, partner, typical)


def confirm_by_signatures(keeps_slope, own, partner, agreement):
    """Exclude a population that is beyond the limit both in the embedding and by its signature."""
    deficit = measure_deficit(own, partner, agreement)
    is_confirmed = np.minimum(deficit, compare_signatures(own, partner, agreement)) > LIMIT
    return np.where(is_confirmed, EXCLUDED, deficit * keeps_slope)


def take_confirmed_maximum(keeps_unconfirmed, own, partner, agreement):
    deficits = np.array([function(own, partner, agreement) for function in (measure_deficit, compare_signatures)])
    return np.where(deficits.min(axis=0) > LIMIT, deficits.max(axis=0), deficits[0] * keeps_unconfirmed)


RULES = {
    "embedding": measure_deficit,
    "none": lambda own, partner, agreement: np.zeros(len(own.shares), np.float32),
    "8 iterations": partial(iterate_longer, 8),
    "64 iterations": partial(iterate_longer, 64),
    "exclude at limit": exclude_at_limit,
    "converge beyond limit": converge_beyond_limit,
    "share with neighbors": share_with_neighbors,
    "omit unsupported votes": omit_unsupported_votes,
    "signatures": compare_signatures,
    "only if confirmed": partial(confirm_by_signatures, False),
    "also if confirmed": partial(confirm_by_signatures, True),
    "confirmed maximum": partial(take_confirmed_maximum, False),
    "raise if confirmed": partial(take_confirmed_maximum, True),
}


def list_runs(is_held_out):
    biologies, seeds = (range(301, 307), range(10, 16)) if is_held_out else (range(1, 5), range(4))
    for name, declaration, seed in product(REAL_DATASETS, ("declared", "undeclared"), seeds):
        yield "real", name, Run(*(Input(name, side, declaration=declaration) for side in SIDES), seed)
    for scenario, biology, seed in product(("site-only", "balanced", "shifted", "weak", "unequal"), biologies, seeds):
        if scenario == "site-only" or seed < seeds[2]:
            inputs = (Input(Simulation(scenario, 15_000, biology), side) for side in SIDES)
            yield "site-only" if scenario == "site-only" else "other simulations", scenario, Run(*inputs, seed)


def measure_rule(cache, rule, run):
    populations._measure_subtype_deficit = lambda *arguments: RULES[rule](*arguments).astype(np.float32)
    return execute_run(run, cache)


def main():
    cache, runs = InputCache(Path(sys.argv[1]), Path(sys.argv[2])), list(list_runs(sys.argv[3] == "held-out"))
    inputs = {item for *_, run in runs for item in (run.protein, run.rna) if not cache.has_input(item)}
    rows = []
    with ProcessPoolExecutor(6) as executor:
        list(executor.map(cache.prepare_input, inputs))
        for rule in sys.argv[4:] or RULES:
            records = executor.map(partial(measure_rule, cache, rule), [run for *_, run in runs])
            rows += [
                {"group": group, "name": name, "rule": rule} | record
                for (group, name, _), record in zip(runs, records, strict=True)
            ]
    table = pd.DataFrame(rows)
    table["below 0.7"] = table[[f"{side}_site_only_unmatched" for side in SIDES]].lt(0.7).mean(axis=1)
    columns = [f"{side}_{name}" for name in ("accuracy", "macro_recall", "site_only_unmatched") for side in SIDES]
    print(
        table.groupby(["group", "rule"], sort=False)[[*columns, "below 0.7", "failed"]]
        .mean()
        .sort_index(level=0, sort_remaining=False)
        .round(4)
        .to_string()
    )
    for side in SIDES:
        print(table.pivot_table(f"{side}_accuracy", "name", "rule", sort=False).round(3).to_string())


if __name__ == "__main__":
    main()
