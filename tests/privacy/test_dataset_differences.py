"""The partner subtracts the released means of two preparations that differ by one donor."""

import numpy as np

from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from tests.privacy.cohorts import COMMON_GENES, create_rna_cells, create_unequal_cell_counts, get_expression
from tests.privacy.consortium import SENDER
from tests.privacy.figures import check_figures, correlate
from tests.system.commands import wait_until

MAX_MEAN_CORRELATION = 0.6
"""The correlation of a donor with the mean of three donors, which the floors permit."""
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
        mean_correlation=(correlations.mean(), MAX_MEAN_CORRELATION), local_share=(local_shares.max(), MAX_LOCAL_SHARE)
    )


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
