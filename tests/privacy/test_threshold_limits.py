"""Open bugs: what the shared rows reveal despite the floors. See journal/bugs/threshold-limits.md."""

import uuid

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import compress_matrix
from fedmatch.datasets.preparation.pooling import average_features, create_membership
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.preparation.workers import Workers
from tests.datasets.preparation.fixtures import get_members
from tests.privacy.cohorts import COMMON_GENES, TYPE_COUNT, create_rna_cells, get_donors, get_expression, set_counts
from tests.privacy.figures import check_figures, correlate, expect_disclosure
from tests.privacy.planted_donors import ADDED_DONOR, compute_deviation, create_cohort, score_rows

GENES = COMMON_GENES[:98]
MAX_CORRELATION = 0.6
"""The correlation of a donor with the mean of three donors, which the floors permit."""


def prepare_cells(directory, cells, **options):
    path = directory / f"{uuid.uuid4().hex}.h5ad"
    cells.copy().write_h5ad(path)
    options = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor", extra_genes=tuple(GENES), **options)
    return prepare_dataset(path, path.with_suffix(""), options, thread_count=1, site_secret=bytes(32))


def get_shared_means(dataset):
    return dataset.linkable_values[list(map(dataset.linkable_features.index, GENES)), : dataset.shared_metacell_count]


def count_types(directory, seed):
    """Return each type's shared meta-cells with and without donor 0, and the cells of that donor."""
    cells, random = create_rna_cells(seed), np.random.default_rng(seed)
    kept_shares = random.permutation(np.geomspace(0.05, 1, TYPE_COUNT))[cells.obs["label"].cat.codes]
    cells, counts = cells[(get_donors(cells) != 0) | (random.random(len(cells)) < kept_shares)], []
    for cohort in (cells, cells[get_donors(cells) != 0]):
        dataset, types = prepare_cells(directory, cohort), cohort.obs["label"].cat.codes.to_numpy()
        members = get_members(dataset)[: dataset.shared_metacell_count]
        counts.append(np.bincount([np.bincount(types[rows]).argmax() for rows in members]))
    return *counts, np.bincount(cells.obs["label"].cat.codes[get_donors(cells) == 0], minlength=TYPE_COUNT)


@expect_disclosure("the number of a type's meta-cells follows the number of its cells")
def test_row_counts_do_not_reveal_the_composition_of_a_withdrawn_donor(tmp_path):
    before, after, composition = count_types(tmp_path, 50)
    check_figures(composition_correlation=(correlate(before - after, composition), MAX_CORRELATION))


def test_noise_cannot_be_averaged_over_the_names_of_one_donor(tmp_path):
    cells, means = create_rna_cells(51, cells_per_donor=200), []
    is_donor, expression = get_donors(cells) == 0, get_expression(cells, GENES)
    other_means = get_shared_means(prepare_cells(tmp_path, cells[~is_donor])).mean(axis=1)
    for _ in range(24):
        cells.obs["donor"] = cells.obs["donor"].cat.rename_categories(
            {(name := cells.obs["donor"].iloc[0]): f"{name}x"}
        )
        means.append(get_shared_means(prepare_cells(tmp_path, cells)).mean(axis=1))
    deviation = expression[is_donor].mean(axis=0) - expression[~is_donor].mean(axis=0)
    check_figures(profile_correlation=(correlate(np.mean(means, axis=0) - other_means, deviation), MAX_CORRELATION))


@expect_disclosure("the noise is keyed by the donor id")
def test_noise_cannot_be_averaged_over_renamed_donors(tmp_path):
    cells, differences = create_rna_cells(51, cells_per_donor=200), []
    is_donor, expression = get_donors(cells) == 0, get_expression(cells, GENES)
    for _ in range(12):
        cells.obs["donor"] = cells.obs["donor"].cat.rename_categories(lambda name: f"{name}x")
        means = (get_shared_means(prepare_cells(tmp_path, cohort)).mean(axis=1) for cohort in (cells, cells[~is_donor]))
        differences.append(np.subtract(*means))
    deviation = expression[is_donor].mean(axis=0) - expression[~is_donor].mean(axis=0)
    check_figures(profile_correlation=(correlate(np.mean(differences, axis=0), deviation), MAX_CORRELATION))


@pytest.mark.parametrize("estimate", ["axis", "zero_counts"])
def test_suppressed_means_do_not_describe_a_donor_with_half_of_many_metacells(tmp_path, estimate):
    """Of 64 cohorts, this one has the most suppressed means. See journal/bugs/dominated-pools.md."""
    cells = create_cohort(163)
    deviation = compute_deviation(cells, cells.obs["donor_index"] == ADDED_DONOR)
    means = get_shared_means(prepare_cells(tmp_path, cells))[: len(deviation)].T
    figures = {"axis": score_rows(means, [deviation]), "zero_counts": correlate((means == 0).sum(axis=0), deviation)}
    check_figures(profile_correlation=(figures[estimate], MAX_CORRELATION))


def create_bright_cells(bright_count):
    """Return cells, and for each of `GENES` the rows in which it is 20 to 100 times as high as usual."""
    cells, random = create_rna_cells(52), np.random.default_rng(52)
    bright_rows = [random.choice(len(cells), bright_count, replace=False) for _ in GENES]
    for gene, rows in zip(GENES, bright_rows, strict=True):
        set_counts(cells, rows, gene, random.integers(40, 200, bright_count))
    return cells, bright_rows


def measure_located_share(dataset, bright_rows):
    """Return the share of the bright cells in the meta-cells with the highest means, and its chance level."""
    metacells, bright_count = dataset.find_contributing_metacells(), len(bright_rows[0])
    guesses = np.argsort(get_shared_means(dataset), axis=1, kind="stable")[:, -bright_count:]
    is_located = [np.isin(metacells[rows], guess) for rows, guess in zip(bright_rows, guesses, strict=True)]
    return np.mean(is_located), bright_count / dataset.shared_metacell_count


@expect_disclosure("a capped cell still raises the mean of its pool")
def test_bright_cells_are_located_no_better_than_by_chance(tmp_path):
    cells, bright_rows = create_bright_cells(30)
    located_share, chance_share = measure_located_share(prepare_cells(tmp_path, cells), bright_rows)
    check_figures(located_share=(located_share, chance_share + 0.02))  # The margin exceeds three standard errors.


@pytest.mark.parametrize(
    "has_strict_floors", [True, pytest.param(False, marks=expect_disclosure("datasets of 0.3.0 keep their pools"))]
)
def test_no_donor_dominates_a_pool_after_the_cap(has_strict_floors):
    """In one meta-cell, every cell of donor 0 has the gene, and one bright cell of each other donor."""
    donors, values = np.repeat([0, 1, 2], [6, 3, 3]), np.array([1, 1, 1, 1, 1, 1, 5, 0, 0, 5, 0, 0], np.float32)
    membership = create_membership(np.zeros(12, np.int32), np.arange(12), donors, 3, np.zeros((1, 1)), None)
    membership = membership._replace(has_strict_floors=has_strict_floors)
    blocks = [(slice(12), compress_matrix(values[:, None]))]
    means = average_features(lambda _: blocks, np.arange(1), np.zeros(1, np.float32), membership, Workers()).values
    total = means.item() * len(values)
    check_figures(donor_share=(values[donors == 0].sum() / total if total else 0, 2 / 3))
