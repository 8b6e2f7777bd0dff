"""How well `match_label_score` tells right transferred labels from wrong ones."""

from types import SimpleNamespace

import numpy as np
import pandas as pd
from msgspec.structs import replace

from benchmarks.accuracy.inputs import PreparedInput
from benchmarks.accuracy.metrics import UNLABELLED, Metrics, compute_auroc, compute_calibration_error
from fedmatch.arrays import Array, Arrays
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.interfaces import ReceivedRelease
from fedmatch.releases.kinds import KINDS, apply_releases
from fedmatch.results.cells import ResultCells
from fedmatch.results.stored import StoredResult

_CONTENT_VERSIONS = {"label": 4, "agreement": 3}
"""The present score, and that of the releases that 0.4.0 stored."""


def rank_labels(own: PreparedInput, result: Arrays, partner: PreparedInput, partner_metacells: Array) -> Metrics:
    """Score the cells of `own` that receive a label, and whose true label the partner has."""
    codes, names = pd.factorize(partner.labels)
    column = label_metacells(partner.dataset, "label", names, codes, partner.dataset.cell_donors)
    request = ReleaseRequest("0" * 24, "0" * 64, partner.dataset.side, "labels", ("label",))
    sender = SimpleNamespace(label_column=lambda _: column)
    content = KINDS["labels"].compute_release(request, sender, partner.dataset, {"pair_metacells": partner_metacells})
    cells = ResultCells(StoredResult(None, own.dataset, result))
    metrics = {}
    for name, version in _CONTENT_VERSIONS.items():
        release = ReceivedRelease(request, lambda version=version: replace(content, version=version))
        field = apply_releases([release], cells).labels["label"]
        codes, scores = (np.concatenate([*cells.map_chunks(read)]) for read in (field.read_codes, field.compute_scores))
        is_ranked = (codes >= 0) & np.isin(own.labels, names) & (own.labels != UNLABELLED)
        scores, is_correct = scores[is_ranked], (np.array(field.names)[codes] == own.labels)[is_ranked]
        metrics[f"{name}_auroc"] = compute_auroc(scores, is_correct)
        metrics[f"{name}_calibration_error"] = compute_calibration_error(scores, is_correct)
    return metrics
