"""Checks a run's result on the disks of its two synthetic sites."""

from pathlib import Path

import numpy as np

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.records import RunRecord
from fedmatch.site.half import load_half
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.scoring import Scores, compute_accuracy
from fedmatch.synthetic.truth import generate_labels

MIN_ACCURACY = 0.5
"""A run below this counts as a wrong answer. Guessing by type frequency gives about 0.1."""


class ResultScorer:
    def __init__(self, cluster_directory: Path) -> None:
        self._cluster_directory = cluster_directory
        self._labels: dict[str, np.ndarray] = {}

    def score_run(self, record: RunRecord) -> Scores:
        """Score the stored halves against the planted types; raise ValueError unless both have the final version."""
        halves, labels = [], []
        for site in record.request.sites:
            directory = get_node_directory(self._cluster_directory, site)
            half = load_half(directory, record.run_id)
            if half.record.commits != record.commits or half.stored_cells is None:
                raise ValueError(f"site {site} does not hold the committed result of run {record.run_id}")
            if site not in self._labels:
                (registration,) = list_registrations(load_layout(directory))
                self._labels[site] = generate_labels(registration.source)[half.dataset.cell_order]
            halves.append(half)
            labels.append(self._labels[site])
        protein, rna = halves
        return compute_accuracy(
            labels[0], protein.stored_cells["pair"], labels[1], rna.get_cell_metacells(), rna.get_pair_metacells()
        )
