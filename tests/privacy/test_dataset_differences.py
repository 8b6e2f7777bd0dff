"""The partner subtracts the released means of two preparations that differ by one donor."""

from dataclasses import replace

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import noise
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from tests.datasets.preparation.fixtures import pool_features
from tests.privacy.cohorts import COMMON_GENES, create_rna_cells, create_unequal_cell_counts, get_expression
from tests.privacy.consortium import SENDER
from tests.privacy.figures import check_figures, correlate
from tests.privacy.planted_donors import MAX_CORRELATION
from tests.system.commands import wait_until

MAX_LOCAL_SHARE = 0.1
GENES = COMMON_GENES[:98]


def count_shared_cells(consortium, dataset):
    return find_registration(load_layout(consortium.directory / SENDER), dataset).info.cell_count


def receive_means(consortium, dataset):
    """Return the mean of each released gene, and the number of shared cells."""
    means = np.nanmean(consortium.receive_genes(consortium.complete_run(dataset), GENES), axis=0)
    return means, count_shared_cells(consortium, dataset)


def score_difference(cells, donor, means_with_donor, means_without_donor):
    """Return the correlation of the difference of the means with the deviation of `donor` from the other `cells`."""
    expression, is_donor = get_expression(cells, GENES), (cells.obs["donor"] == donor).to_numpy()
    deviation = expression[is_donor].mean(axis=0) - expression[~is_donor].mean(axis=0)
    assert np.ptp(means_with_donor) and np.ptp(means_without_donor)
    return abs(correlate(means_with_donor - means_without_donor, deviation))


def measure_withdrawals(consortium, dataset, cells, donors):
    """Yield the correlation and the share of the remaining cells that is local, after each withdrawal."""
    consortium.prepare_dataset(dataset, cells)
    previous_means, _ = receive_means(consortium, dataset)
    for donor in donors:
        consortium.withdraw_donor(dataset, donor)
        means, shared_count = receive_means(consortium, dataset)
        correlation = score_difference(cells, donor, previous_means, means)
        cells, previous_means = cells[cells.obs["donor"] != donor].copy(), means
        yield correlation, 1 - shared_count / len(cells)


def check_changes(measurements):
    correlations, local_shares = np.transpose(measurements)
    print("correlations:", correlations.round(2), "local shares:", local_shares.round(3))
    check_figures(
        max_correlation=(correlations.max(), MAX_CORRELATION), local_share=(local_shares.max(), MAX_LOCAL_SHARE)
    )


def score_secrets(directory, cells, donor, secrets):
    """Return `score_difference` of the datasets with and without `donor`, for each of the site's `secrets`."""
    options, means = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor"), []
    for index, cohort in enumerate((cells, cells[cells.obs["donor"] != donor].copy())):
        cohort.write_h5ad(path := directory / f"{index}.h5ad")
        dataset = prepare_dataset(path, path.with_suffix(""), options, thread_count=1)
        variants = (replace(dataset, noise_secret=secret) for secret in secrets)
        with open_source(path, "rna") as source:
            values = (pool_features(item, source, cells.var_names.get_indexer(GENES)).values for item in variants)
            means.append([item[:, : dataset.shared_metacell_count].mean(axis=1) for item in values])
    return np.array([score_difference(cells, donor, *pair) for pair in zip(*means, strict=True)])


def score_worst_secret(directory, donor_count):
    cells = create_rna_cells(26, donor_count, create_unequal_cell_counts(donor_count, 3000))
    return score_secrets(directory, cells, cells.obs["donor"].iloc[0], [bytes([index]) for index in range(64)]).max()


@pytest.mark.parametrize("donor_count", [9, 20])
def test_changed_donor_is_not_recovered_with_any_of_64_site_secrets(tmp_path, donor_count):
    check_figures(max_correlation=(score_worst_secret(tmp_path, donor_count), MAX_CORRELATION))


def test_worst_site_secret_exceeds_the_limit_if_the_noise_ignores_the_set_of_donors(tmp_path, monkeypatch):
    monkeypatch.setattr(noise, "_COHORT_MULTIPLE", 0)
    assert score_worst_secret(tmp_path, 20) > MAX_CORRELATION


def test_added_donors_are_not_recovered_from_sources_with_other_names_and_genes(consortium):
    """8 donors grow to 13. Each source has one more gene than the last one, and another suffix on its cell names."""
    genes = [f"ADDED{index}G" for index in range(5)]
    cohort = create_rna_cells(20, 13, create_unequal_cell_counts(13, 2600), extra_genes=genes)
    cohort.X[:, -len(genes) :] = np.random.default_rng(20).poisson(2, (len(cohort), len(genes)))
    donors, previous_means, measurements = list(cohort.obs["donor"].unique()), None, []
    for index in range(len(genes) + 1):
        cells = cohort[cohort.obs["donor"].isin(donors[: 8 + index]), ~cohort.var_names.isin(genes[index:])].copy()
        cells.obs_names = [f"{name}-{index}" for name in cells.obs_names]
        consortium.prepare_dataset(f"growing-{index}", cells)
        means, shared_count = receive_means(consortium, f"growing-{index}")
        if index:
            correlation = score_difference(cells, donors[7 + index], means, previous_means)
            measurements.append((correlation, 1 - shared_count / len(cells)))
        previous_means = means
    check_changes(measurements)


def test_five_withdrawals_among_twenty_donors_reveal_none_and_keep_the_others_shared(consortium):
    cells = create_rna_cells(21, 20, create_unequal_cell_counts(20, 3000))
    check_changes(list(measure_withdrawals(consortium, "shrinking", cells, cells.obs["donor"].unique()[:5])))


def test_withdrawn_donor_with_eight_times_the_cells_is_not_recovered(consortium):
    measurements = []
    for seed in (22, 23, 24):
        cells = create_rna_cells(seed, 26, [8 * 80, *create_unequal_cell_counts(25, 25 * 80)])
        measurements += measure_withdrawals(consortium, f"dominated-{seed}", cells, [cells.obs["donor"].iloc[0]])
    check_changes(measurements)


def test_withdrawal_covers_overlapping_datasets_and_keeps_their_other_cells_shared(consortium):
    cohort = create_rna_cells(25, 10, create_unequal_cell_counts(10, 2000))
    withdrawn, *omitted_donors = cohort.obs["donor"].value_counts().index[:4]
    remaining_counts = {}
    for index, donor in enumerate(omitted_donors):
        cells = cohort[cohort.obs["donor"] != donor]
        consortium.prepare_dataset(f"overlap-{index}", cells)
        remaining_counts[f"overlap-{index}"] = (cells.obs["donor"] != withdrawn).sum()

    digests = {consortium.find_dataset(name).digest for name in remaining_counts}
    consortium.withdraw_donor("overlap-0", withdrawn)
    wait_until(
        lambda: all(item and item.digest not in digests for item in map(consortium.find_dataset, remaining_counts))
    )
    local_shares = [1 - count_shared_cells(consortium, name) / count for name, count in remaining_counts.items()]
    assert min(local_shares) >= 0
    check_figures(local_share=(max(local_shares), MAX_LOCAL_SHARE))
