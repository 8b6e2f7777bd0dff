"""Measures what the floors cost a label column, and how often an edit of it shows, on a simulated site.

Usage: python -m journal.experiments.label_edits SCENARIO
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.releases.columns import create_voters, encode_column, label_metacells
from fedmatch.synthetic.sites import describe_pair
from fedmatch.synthetic.truth import TYPE_NAMES, generate_labels
from fedmatch.synthetic.writer import write_site

TRIAL_COUNT = 1000

with tempfile.TemporaryDirectory() as name:
    site, directory = describe_pair(20_000, 1, sys.argv[1])[1], Path(name)
    write_site(site, directory / "rna.h5ad", thread_count=2)
    options = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor")
    dataset = prepare_dataset(directory / "rna.h5ad", directory / "dataset", options, thread_count=2)
    voters, codes = create_voters(dataset, dataset.cell_donors), generate_labels(site)[dataset.cell_order]
    values, codes = encode_column(voters, TYPE_NAMES, codes, dataset.floors, has_donors=True)
    column = label_metacells(voters, values, codes, [])
    unfloored = label_metacells(voters._replace(min_donor_count=1), values, codes, [])
    for title, labels in {"with the donor floor": column, "without": unfloored}.items():
        accuracy = (np.repeat(labels.metacell_codes, np.diff(voters.offsets)) == codes[voters.cells]).mean()
        widened, suppressed = (labels.neighbor_counts > 0).mean(), (labels.metacell_codes < 0).mean()
        print(f"{title}: purity {accuracy:.4f}, widened {widened:.4f}, suppressed {suppressed:.4f}")
    generator, shown = np.random.default_rng(0), np.zeros(2)
    for _ in range(TRIAL_COUNT):
        edited, cell = codes.copy(), generator.choice(voters.cells)
        edited[cell] = (edited[cell] + generator.integers(1, len(values))) % len(values)
        for index, history in enumerate(([], [column])):
            shown[index] += (
                label_metacells(voters, values, edited, history).metacell_codes != column.metacell_codes
            ).any()
    print(f"one edit shows in {shown / TRIAL_COUNT} of trials without and with the frozen column")
