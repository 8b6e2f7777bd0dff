"""Scores of an observer's estimates."""

import numpy as np
import pytest
from scipy.stats import mannwhitneyu


class DisclosureError(AssertionError):
    """A figure exceeds its limit."""


def expect_disclosure(reason):
    """Mark the test of an open bug. Only a figure may fail it, not its setup."""
    return pytest.mark.xfail(strict=True, raises=DisclosureError, reason=reason)


def correlate(first, second):
    return np.corrcoef(first, second)[0, 1] if np.ptp(first) and np.ptp(second) else 0.0


def compute_auc(scores, is_positive):
    is_positive = np.asarray(is_positive)
    positives, negatives = np.asarray(scores)[is_positive], np.asarray(scores)[~is_positive]
    return mannwhitneyu(positives, negatives).statistic / (len(positives) * len(negatives))


def check_figures(**figures):
    """Print and check each figure, which is a pair of the measured value and the largest permitted one."""
    for name, (measured, permitted) in figures.items():
        print(f"{name}: {measured:.3f}, permitted {permitted:.3f}")
    exceeded = {name: pair for name, pair in figures.items() if not pair[0] <= pair[1]}
    if exceeded:
        raise DisclosureError(exceeded)


def get_contributors(dataset):
    """Return the input rows that enter the means of each meta-cell."""
    is_counted = ~dataset.restore_input_order(dataset.is_duplicate)
    return [rows[is_counted[rows]] for rows in np.split(dataset.cell_order, dataset.metacell_offsets[1:-1])]
