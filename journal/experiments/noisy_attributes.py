"""Counts the refusals of real cell types and of noisy attributes of donors. The argument is the data directory."""

import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.interfaces import ReleaseError

DRAW_COUNT = 20


def is_refused(dataset, values):
    codes, names = pd.factorize(values)
    try:
        label_metacells(dataset, "column", names, codes, dataset.cell_donors)
    except ReleaseError:
        return True
    return False


def hides_negative_values(dataset, values):
    codes, names = pd.factorize(values)
    try:
        column = label_metacells(dataset, "column", names, codes, dataset.cell_donors)
    except ReleaseError:
        return True
    return not any(name.startswith("-") and code in column.metacell_codes for code, name in enumerate(column.values))


def print_refusals(dataset, labels):
    generator, donors = np.random.default_rng(0), dataset.cell_donors
    for column in ("source_label", "label"):
        types = pd.factorize(labels[column])[0][dataset.cell_order]
        refusals = [is_refused(dataset, types == code) for code in np.unique(types)]
        print(
            f"  {column}: {is_refused(dataset, types)}; one type against the rest: {sum(refusals)} of {len(refusals)}"
        )
    for subtype_count, error_rate in ((3, 0), (5, 0), (3, 0.1)):
        refusals = []
        for code in np.argsort(-np.bincount(types))[1:4]:
            subtypes = (generator.permutation(donors.max() + 1) % subtype_count)[donors]
            subtypes = (subtypes + (generator.random(len(donors)) < error_rate)) % subtype_count
            refusals.append(hides_negative_values(dataset, np.where(types == code, -1 - subtypes, types)))
        print(f"  {subtype_count} subtypes of a minority type, {error_rate:.0%} wrong: {sum(refusals)} of 3 hidden")
    for error_rate in (0.1, 0.2, 0.3, 0.4, 0.45):
        counts = np.zeros(2, int)
        for _ in range(DRAW_COUNT):
            values = (generator.permutation(donors.max() + 1) % 2)[donors] ^ (
                generator.random(len(donors)) < error_rate
            )
            counts += is_refused(dataset, values), is_refused(dataset, values + 2 * types)
        print(f"  {error_rate:.0%} wrong: {counts[0]} of {DRAW_COUNT}; joined to the type: {counts[1]}")


FILES = (("mibi_breast", "protein", "intensities"), ("mibi_dcis", "protein", "log"), ("mibi_dcis", "rna", "counts"))
for name, side, scale in FILES:
    for floor in (3, 1):
        with tempfile.TemporaryDirectory() as directory:
            source, options = (
                Path(sys.argv[1], name),
                PrepareOptions(
                    side, min_metacell_donors=floor, donor_column="donor", value_scale=scale, mixes_lineages=True
                ),
            )
            print(name, side, "with a donor floor of", floor)
            dataset = prepare_dataset(source / f"{side}.h5ad", Path(directory, "dataset"), options, thread_count=2)
            print_refusals(dataset, pd.read_csv(source / f"{side}_labels.csv"))
