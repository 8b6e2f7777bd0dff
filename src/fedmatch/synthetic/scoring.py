"""Accuracy of a matching against known labels."""

from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array

RARE_TYPE_SHARE = 0.01


@dataclass(frozen=True)
class Scores:
    """Scores from protein cells to RNA cells. The first three leave out types that the RNA site lacks."""

    accuracy: float
    macro_recall: float
    rare_recall: float | None
    """Mean recall of the types with under 1% of the protein cells; None if there is no such type."""
    coverage: float


def score_cells(
    protein_labels: Array, protein_pairs: Array, rna_labels: Array, rna_metacells: Array, rna_pair_metacells: Array
) -> Array:
    """Return, for each protein cell, the share of its partner meta-cell that has its label; 0 if it is unmatched.

    Labels are non-negative integers. `protein_pairs` holds -1 for an unmatched cell, `rna_metacells` holds each RNA
    cell's meta-cell, and `rna_pair_metacells` holds each pair's RNA meta-cell.
    """
    type_count = int(max(protein_labels.max(), rna_labels.max())) + 1
    metacell_count = int(rna_metacells.max()) + 1
    counts = np.bincount(
        rna_metacells.astype(np.int64) * type_count + rna_labels, minlength=metacell_count * type_count
    ).reshape(metacell_count, type_count)
    is_matched = protein_pairs >= 0
    partners = rna_pair_metacells[protein_pairs[is_matched]]
    cell_scores = np.zeros(len(protein_labels))
    cell_scores[is_matched] = counts[partners, protein_labels[is_matched]] / counts.sum(axis=1)[partners]
    return cell_scores


def compute_accuracy(
    protein_labels: Array, protein_pairs: Array, rna_labels: Array, rna_metacells: Array, rna_pair_metacells: Array
) -> Scores:
    """Summarise `score_cells`, which takes the same arguments."""
    cell_scores = score_cells(protein_labels, protein_pairs, rna_labels, rna_metacells, rna_pair_metacells)
    shared_types = np.intersect1d(protein_labels, rna_labels)
    sizes = np.bincount(protein_labels)[shared_types]
    totals = np.bincount(protein_labels, cell_scores)[shared_types]
    recalls = totals / sizes
    is_rare = sizes < RARE_TYPE_SHARE * len(protein_labels)
    return Scores(
        accuracy=float(totals.sum() / sizes.sum()),
        macro_recall=float(recalls.mean()),
        rare_recall=float(recalls[is_rare].mean()) if is_rare.any() else None,
        coverage=float((protein_pairs >= 0).mean()),
    )
