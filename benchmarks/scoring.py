"""Checks a run's result on the disks of its two synthetic sites."""

from pathlib import Path

import numpy as np

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.synthetic.scoring import Scores, compute_accuracy
from fedmatch.synthetic.truth import generate_labels

MIN_ACCURACY = 0.8
"""A run below this in either direction counts as a wrong answer. Correct runs reach about 0.9."""


class ResultScorer:
    def __init__(self, cluster_directory: Path) -> None:
        self._cluster_directory = cluster_directory
        self._labels: dict[str, np.ndarray] = {}

    def score_run(self, record: RunRecord) -> dict[Side, Scores]:
        """Score each side's cells against the planted types; raise ValueError unless both have the final version."""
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
        return {
            side: compute_accuracy(
                labels[index],
                own.read_pairs(),
                labels[1 - index],
                other.get_cell_metacells(),
                other.get_pair_metacells(),
            )
            for index, (side, own, other) in enumerate(zip(SIDES, results, results[::-1], strict=True))
        }
