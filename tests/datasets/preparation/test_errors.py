import numpy as np
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.errors import InputError
from tests.datasets.preparation.fixtures import generate_counts, prepare_file, write_matrix

COUNTS = generate_counts(400)[0]


def assert_refused(path, message, **options):
    with pytest.raises(InputError, match=message):
        prepare_file(path, **options)
    assert list(path.parent.iterdir()) == [path]


@pytest.mark.parametrize("convert", [np.asarray, csr_matrix])
@pytest.mark.parametrize(
    ("value", "cause"), [(np.nan, "NaN"), (np.inf, "infinite"), (-np.inf, "infinite"), (-1, "negative counts")]
)
def test_invalid_value_is_located(tmp_path, convert, value, cause):
    counts = COUNTS.copy()
    counts[398, 1] = value
    assert_refused(write_matrix(tmp_path, convert(counts)), f"{cause}.*'CD8A' of cell 399", value_scale="counts")


@pytest.mark.parametrize(
    ("matrix", "message"),
    [
        (COUNTS[:0], "empty"),
        (COUNTS[:, :0], "empty"),
        (COUNTS * 0, "empty"),
        (COUNTS[:199], "too few cells.*199"),
        (COUNTS * (np.arange(400) < 150)[:, None], "too few cells.*150 distinct cells with a nonzero value"),
        (np.tile(COUNTS[0], (400, 1)), "too few cells.*1 distinct cells"),
        (np.where(np.arange(30) == 0, np.arange(400)[:, None], COUNTS[0]), "1 of 30 features vary"),
        (np.where(np.arange(400)[:, None] == 5, np.nan, COUNTS), "NaN"),
    ],
)
def test_unusable_matrix_is_refused(tmp_path, matrix, message):
    assert_refused(write_matrix(tmp_path, matrix), message)


def test_unusable_donor_column_is_refused(tmp_path):
    path = write_matrix(tmp_path, COUNTS, donor=["a", "b"] * 200, partial=[1.0, np.nan] * 200)
    assert_refused(path, "too few donors", donor_column="donor", min_metacell_donors=3)
    assert_refused(path, "patient", donor_column="patient")
    assert_refused(path, "no value for 200 cells", donor_column="partial")


@pytest.mark.parametrize(
    "options",
    [
        {"metacell_count": 19},
        {"min_metacell_size": 1},
        {"min_metacell_donors": 0},
        {"min_metacell_donors": 2},
        {"correct_donors": True},
    ],
)
def test_invalid_option_is_named(options):
    with pytest.raises(InputError, match=next(iter(options))):
        PrepareOptions("rna", **options)


def test_more_metacells_than_a_run_supports_are_refused(tmp_path):
    assert_refused(write_matrix(tmp_path, COUNTS), "metacell_count must be at most 1000000", metacell_count=1_000_001)


def test_donors_without_a_common_population_are_refused(tmp_path):
    path = write_matrix(tmp_path, COUNTS, donor=["a"] * 390 + ["b", "c"] * 5)
    assert_refused(path, "too few donors share a population", donor_column="donor", min_metacell_donors=3)


def test_existing_output_is_not_replaced(tmp_path):
    path = write_matrix(tmp_path, COUNTS)
    dataset = prepare_file(path)
    with pytest.raises(InputError, match="already exists"):
        prepare_dataset(path, dataset.directory, PrepareOptions("rna"), thread_count=1)


def test_interruption_leaves_no_output(tmp_path):
    def interrupt(stage, fraction):
        if stage == "Building the graph":
            raise KeyboardInterrupt

    path = write_matrix(tmp_path, COUNTS)
    with pytest.raises(KeyboardInterrupt):
        prepare_dataset(path, tmp_path / "output", PrepareOptions("protein"), thread_count=2, report_progress=interrupt)
    assert list(tmp_path.iterdir()) == [path]
