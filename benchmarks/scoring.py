"""Checks a run's result on the disks of its two synthetic sites."""

from pathlib import Path

import numpy as np

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.records import RunRecord
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.synthetic.scoring import Scores, compute_accuracy
from fedmatch.synthetic.truth import generate_labels

MIN_ACCURACY = 0.5
"""A run below this counts as a wrong answer. Guessing by type frequency gives about 0.1."""


class ResultScorer:
    def __init__(self, cluster_directory: Path) -> None:
        self._cluster_directory = cluster_directory
        self._labels: dict[str, np.ndarray] = {}

    def score_run(self, record: RunRecord) -> Scores:
        """Score the stored results against the planted types; raise ValueError unless both have the final version."""
        results, labels = [], []
        for site in record.request.sites:
            directory = get_node_directory(self._cluster_directory, site)
            result = load_stored_result(directory, record.run_id)
            if result.record.commits != record.commits:
                raise ValueError(f"site {site} does not hold the committed result of run {record.run_id}")
            if site not in self._labels:
                (registration,) = list_registrations(load_layout(directory))
                self._labels[site] = generate_labels(registration.source)[result.dataset.cell_order]
            results.append(result)
            labels.append(self._labels[site])
        protein, rna = results
        return compute_accuracy(
            labels[0], protein.arrays["pair"], labels[1], rna.get_cell_metacells(), rna.get_pair_metacells()
        )
