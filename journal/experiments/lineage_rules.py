"""Try rules against a dim undeclared lineage and against declared doublets. See journal/lineage-traces.md.

PYTHONPATH=. python journal/experiments/lineage_rules.py DATA
"""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.accuracy import runs
from benchmarks.accuracy.contamination import Dimming, LineageShare
from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import Input, InputCache, Subset
from fedmatch.lineages import evidence
from fedmatch.lineages.names import UNKNOWN_INDEX
from fedmatch.method.populations import estimate_support
from fedmatch.method.shard import final
from fedmatch.protocol.spec import SIDES

match_datasets = runs.match_datasets


def unmatch_unknown_cells(datasets, *arguments):
    results = match_datasets(datasets, *arguments)
    if not isinstance(results, str) and (dataset := datasets["protein"]).lineages.is_callable:
        is_unknown = np.repeat(dataset.metacell_lineages == UNKNOWN_INDEX, np.diff(dataset.metacell_offsets))
        results["protein"]["pair"] = np.where(is_unknown, -1, results["protein"]["pair"])
    return results


def subtract_lineage_deficit(own, partner, agreement, is_declared, is_mixed):
    return estimate_support(own, partner, agreement, False, is_mixed)


RULES = {
    "current": None,
    "unknown cells stay unmatched": (runs, "match_datasets", unmatch_unknown_cells),
    "markers are relative to their own maximum": (evidence, "_PANEL_WEIGHT", 0.0),
    "declared runs use the lineage deficit": (final, "estimate_support", subtract_lineage_deficit),
}


def list_cases():
    for name, declaration in product(REAL_DATASETS, ("undeclared", "declared")):
        yield declaration, name, [Input(name, side, declaration=declaration) for side in SIDES]
    others = Subset(("T", "NK", "myeloid", "progenitor", "erythroid"))
    for gain in (0.1, 0.03):
        protein = Input("cytof_marrow", "protein", dimming=Dimming(("B",), gain))
        yield "dim", f"gain {gain}", [protein, Input("cytof_marrow", "rna", others)]
    for seed, share in product(range(4), (0.03, 0.05)):
        target = LineageShare("tumour", share, as_doublets=True)
        protein = Input("mibi_dcis", "protein", declaration="with traces", lineage_share=target, modification_seed=seed)
        yield "doublets", f"{share} {seed}", [protein, Input("mibi_dcis", "rna", declaration="declared")]


def measure_case(rule, group, name, inputs):
    if RULES[rule]:
        setattr(*RULES[rule])
    with tempfile.TemporaryDirectory() as directory:
        cache = InputCache(Path(sys.argv[1]), Path(directory))
        for site_input in inputs:
            cache.prepare_input(site_input)
        record, lineages = runs.execute_run(runs.Run(*inputs), cache), cache.load_input(inputs[0]).dataset.lineages
    return {
        "rule": rule,
        "group": group,
        "name": name,
        "failed": record["failed"],
        "accuracy": record.get("protein_accuracy", 0),
        "wrong": max(record.get(f"{side}_wrong_lineage", np.nan) for side in SIDES),
        "undetected": ",".join(set(lineages.shared) - set(lineages.detected)),
        "unconfirmed": ",".join(lineages.unconfirmed),
    }


if __name__ == "__main__":
    rows = []
    for rule in RULES:
        with ProcessPoolExecutor(4) as executor:
            rows += executor.map(measure_case, *zip(*((rule, *case) for case in list_cases()), strict=True))
    table = pd.DataFrame(rows)
    print(table[table["rule"] == "current"].round(3).to_string())
    for value in ("accuracy", "wrong"):
        print(table.pivot_table(value, ["group", "name"], "rule", sort=False, dropna=True).round(3).to_string())
