"""A researcher transfers, and filters on, columns that describe donors instead of cells."""

import numpy as np
import pytest

from fedmatch.errors import InputError, PolicyError
from tests.privacy.cohorts import create_rna_cells, create_unequal_cell_counts, get_donors
from tests.privacy.consortium import SENDER, run_command
from tests.privacy.figures import check_figures

DATASET, DONOR_COUNT = "patients", 10
KNOWN_COLUMN_COUNT, SECRET_COLUMN_COUNT = 6, 3


@pytest.fixture(scope="module")
def cells(consortium):
    cells = create_rna_cells(30, DONOR_COUNT, create_unequal_cell_counts(DONOR_COUNT, 3200))
    consortium.prepare_dataset(DATASET, cells)
    return cells


@pytest.fixture(scope="module")
def run(consortium, cells):
    """A run that releases a column of cell types, so a refusal of another column is due to that column."""
    run = consortium.complete_run(DATASET)
    assert set(consortium.receive_labels(run, "label")[0]) >= set(cells.obs["label"])
    return run


def count_audit_entries(consortium, run_id):
    output = run_command("site", "audit", "--directory", consortium.directory / SENDER, "--json")
    return sum(run_id in line for line in output.splitlines())


def receive_signs(consortium, run, column):
    """Return 1 for each pair with the label "yes", -1 for "no", and 0 for no label or a refused column."""
    try:
        labels = consortium.receive_labels(run, column)[0]
    except (InputError, PolicyError):
        return np.zeros(len(run.slots))
    return (labels == "yes").astype(float) - (labels == "no")


def test_secret_values_of_donors_are_not_recovered_from_known_ones(consortium, cells, run):
    """The labels of known columns give each meta-cell's donors, and with them those of a secret one give its values.

    A third of the columns has 5% wrong values, and a third 20% missing ones.
    """
    random, columns = np.random.default_rng(30), {}
    signs = np.tile(np.resize([1, -1], DONOR_COUNT), (KNOWN_COLUMN_COUNT + SECRET_COLUMN_COUNT, 1))
    signs = random.permuted(signs, axis=1)
    for index, donor_signs in enumerate(signs):
        error_rate, missing_rate = [(0, 0), (0.05, 0), (0, 0.2)][index % 3]
        is_positive = (donor_signs[get_donors(cells)] > 0) ^ (random.random(len(cells)) < error_rate)
        values = np.where(is_positive, "yes", "no")
        columns[f"attribute{index}"] = np.where(random.random(len(cells)) < missing_rate, None, values)
    consortium.add_columns(DATASET, cells, **columns)
    labels = np.array([receive_signs(consortium, run, column) for column in columns])
    known_labels, secret_labels = np.split(labels - labels.mean(axis=1, keepdims=True), [KNOWN_COLUMN_COUNT])
    known_signs, secret_signs = np.split(signs, [KNOWN_COLUMN_COUNT])
    gram_matrix = known_signs.T @ known_signs + 2 * np.eye(DONOR_COUNT)
    donor_shares = np.linalg.solve(gram_matrix, known_signs.T @ known_labels)
    is_right = (secret_labels @ donor_shares.T > 0) == (secret_signs > 0)
    check_figures(right_share=(is_right.mean(), 0.6))


def test_correction_of_one_donors_value_changes_no_label(consortium, cells, run):
    donors, releases = get_donors(cells), []
    for is_corrected in (False, donors == np.bincount(donors).argmax()):
        consortium.add_columns(DATASET, cells, relapse=np.where((donors % 2 == 0) ^ is_corrected, "yes", "no"))
        releases.append(receive_signs(consortium, run, "relapse"))
    check_figures(changed_share=(np.mean(releases[0] != releases[1]), 0))


def create_findings(cells):
    """Return versions of a column in which the value "leukaemia" is absent, or may not be selected."""
    donors, indices = get_donors(cells), np.arange(len(cells))
    is_patient, is_scattered = donors == np.bincount(donors).argmax(), indices < DONOR_COUNT
    masks = {
        "absent": indices < 0,
        "one donor": is_patient,
        "nearly all in one donor": is_patient | is_scattered,
        "nearly all in a quarter of one donor": (is_patient & (np.cumsum(is_patient) % 4 == 0)) | is_scattered,
        "one cell of each donor": is_scattered,
        "half of the donors": donors % 2 == 0,
    }
    return {case: np.where(mask, "leukaemia", "healthy") for case, mask in masks.items()}


def test_filter_on_one_donors_value_is_refused_and_audited_like_one_on_an_absent_value(consortium, cells):
    columns = {f"finding{index}": values for index, values in enumerate(create_findings(cells).values())}
    consortium.add_columns(DATASET, cells, **columns)
    statuses = {
        name: consortium.finish_plan(consortium.plan_run(DATASET, rna_where=f"{name}=leukaemia")) for name in columns
    }
    refusals = {name: status for name, status in statuses.items() if status.state == "refused"}
    check_figures(
        accepted_filters=(len(statuses) - len(refusals), 0),
        sent_messages=(sum(len(consortium.list_sent_arrays(status.run_id)) for status in refusals.values()), 0),
        distinct_reasons=(len({status.reason.replace(name, "") for name, status in refusals.items()}), 1),
        unaudited_refusals=(sum(not count_audit_entries(consortium, status.run_id) for status in refusals.values()), 0),
    )


def test_declared_column_leaves_under_the_floors_until_the_declaration_is_revoked(consortium, cells, run):
    """The most frequent type has two clusters of different donors. Another type has a cluster of one donor."""
    donors, labels = get_donors(cells), cells.obs["label"].astype(str)
    first, second, third = labels.value_counts().index[:3]
    clusters = labels.mask(labels == first, np.where(donors % 2, "odd", "even"))
    consortium.add_columns(DATASET, cells, cluster=clusters.mask((labels == second) & (donors == 0), "clone"))

    def get_filter_state(value):
        return consortium.finish_plan(consortium.plan_run(DATASET, rna_where=f"cluster={value}")).state

    with pytest.raises(InputError, match="describes donors"):
        consortium.receive_labels(run, "cluster")
    with consortium.restrict_policy(cell_columns=["cluster"]):
        received = consortium.receive_labels(run, "cluster")[0]
        assert {second, third, "odd", "even"} <= set(received)
        assert "clone" not in received
        assert (get_filter_state(third), get_filter_state("clone")) == ("succeeded", "refused")
    with pytest.raises(InputError, match="describes donors"):  # The site has cached the labels and the filter's cells.
        consortium.receive_labels(run, "cluster")
    assert get_filter_state(third) == "refused"
