"""The metrics of a finished run, in both directions."""

from dataclasses import asdict
from typing import NamedTuple

import numpy as np
import pandas as pd
from scipy.stats import rankdata

from fedmatch.arrays import Array
from fedmatch.synthetic.scoring import compute_accuracy, score_cells

UNLABELLED = "unlabelled"
_FOSCTTM_SAMPLE_SIZE = 3000
_CALIBRATION_BIN_COUNT = 10

Metrics = dict[str, float | None]


class SiteOutcome(NamedTuple):
    """One site's result and truth. Every array but `pair_metacells` has one entry for each cell."""

    labels: Array
    lineages: Array
    """Empty strings where the lineage is unknown."""
    is_selected: Array
    pairs: Array
    confidences: Array
    metacells: Array
    pair_metacells: Array


def _encode_matching(own: SiteOutcome, partner: SiteOutcome, own_values: Array, partner_values: Array) -> tuple:
    """Return the arguments of `score_cells` for the selected cells of `own`."""
    codes = pd.factorize(np.concatenate([own_values, partner_values]))[0]
    own_codes, partner_codes = np.split(codes, [len(own_values)])
    rows = own.is_selected
    return own_codes[rows], own.pairs[rows], partner_codes, partner.metacells, partner.pair_metacells


def _compute_mean(values: Array) -> float | None:
    return float(values.mean()) if len(values) else None


def score_labels(own: SiteOutcome, partner: SiteOutcome, patient_specific_labels: tuple[str, ...]) -> Metrics:
    """Score the selected cells of `own` by their labels. There are no metrics without a shared label."""
    labels, is_matched = own.labels[own.is_selected], own.pairs[own.is_selected] >= 0
    is_labelled = labels != UNLABELLED
    is_shared = np.isin(labels, np.unique(partner.labels[partner.is_selected])) & is_labelled
    if not is_shared.any():
        return {}
    matching = _encode_matching(own, partner, own.labels, np.where(partner.labels == UNLABELLED, "", partner.labels))
    scores, is_ranked = score_cells(*matching), is_shared & is_matched
    confidences = own.confidences[own.is_selected][is_ranked]
    return asdict(compute_accuracy(*matching)) | {
        "wrong": _compute_mean((is_matched * (1 - scores))[is_labelled]),
        "shared_unmatched": _compute_mean(~is_matched[is_shared & ~np.isin(labels, patient_specific_labels)]),
        "site_only_unmatched": _compute_mean(~is_matched[is_labelled & ~is_shared]),
        "auroc": compute_auroc(confidences, scores[is_ranked] > 0.5),
        "calibration_error": compute_calibration_error(confidences, scores[is_ranked]),
    }


def score_lineages(own: SiteOutcome, partner: SiteOutcome) -> Metrics:
    """Return the shares of cells with the correct and with a wrong lineage. Unknown lineages count as neither."""
    is_known = own.lineages[own.is_selected] != ""
    correct = score_cells(*_encode_matching(own, partner, own.lineages, partner.lineages))[is_known]
    known = score_cells(*_encode_matching(own, partner, own.lineages != "", partner.lineages != ""))[is_known]
    return {"correct_lineage": _compute_mean(correct), "wrong_lineage": _compute_mean(known - correct)}


def compute_auroc(confidences: Array, is_correct: Array) -> float | None:
    """Return the probability that a correct match has a higher confidence than a wrong one; ties count half."""
    correct_count, wrong_count = int(is_correct.sum()), int((~is_correct).sum())
    if not (correct_count and wrong_count):
        return None
    rank_sum = rankdata(confidences.astype(np.float64))[is_correct].sum()
    return float((rank_sum - correct_count * (correct_count + 1) / 2) / (correct_count * wrong_count))


def compute_calibration_error(confidences: Array, cell_scores: Array) -> float | None:
    """Return the mean absolute difference between confidence and accuracy over the deciles of confidence."""
    if len(confidences) < _CALIBRATION_BIN_COUNT:
        return None
    bins = np.array_split(np.argsort(confidences, kind="stable"), _CALIBRATION_BIN_COUNT)
    return float(np.mean([abs(confidences[rows].mean(dtype=float) - cell_scores[rows].mean()) for rows in bins]))


def compute_foscttm(protein: pd.DataFrame, rna: pd.DataFrame) -> float | None:
    """Return the fraction of cells at least as close, by cosine, as the cell of the same name; None without any."""
    names = np.random.default_rng(0).permutation(protein.index.intersection(rna.index))[:_FOSCTTM_SAMPLE_SIZE]
    if len(names) < 2:
        return None
    left, right = (embedding.loc[names].to_numpy(np.float64) for embedding in (protein, rna))
    left, right = (values / (np.linalg.norm(values, axis=1, keepdims=True) + 1e-12) for values in (left, right))
    similarities = left @ right.T
    diagonal = similarities.diagonal()
    return float(((similarities >= diagonal[:, None]).mean() + (similarities >= diagonal).mean()) / 2 - 1 / len(names))
