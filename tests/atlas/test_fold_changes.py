import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError

ROWS = [  # Dataset, label, share, and the features "gene" and "marker".
    ("north", "B", 0.3, 4, np.nan),
    ("north", "B", 0.1, 8, np.nan),
    ("north", "T", 0.1, 1, np.nan),
    ("north", "NK", 0.3, 2, np.nan),
    ("north", None, 0.2, 9.9, np.nan),
    ("south", "B", 0.5, 1.9, np.nan),
    ("south", "T", 0.5, 0.8, np.nan),
    ("west", "B", 1.0, np.nan, 1),
]
"""The pseudocounts of "gene" are 1 and 0.2."""


def create_map(rows):
    table = pd.DataFrame(rows, list(map(str, range(len(rows)))), ["dataset", "label", "share", "gene", "marker"])
    observations = table.iloc[:, :3].astype({"dataset": "category", "label": "category"})
    return anndata.AnnData(table.iloc[:, 3:].astype(np.float32), observations)


@pytest.fixture
def data():
    return create_map(ROWS)


def test_each_dataset_compares_its_weighted_means_with_its_other_labels(data):
    table = fedmatch.compute_fold_changes(data)
    changes = np.log2([6 / 2.75, 2.1 / 1])
    expected = [changes.mean(), changes.min(), changes.max(), (5 + 1.9) / 2, (1.75 + 0.8) / 2, 2]
    np.testing.assert_allclose(table.loc[("B", "gene")], expected, rtol=1e-5)
    assert table.loc[("NK", "gene"), "dataset_count"] == 1 and "marker" not in table.index.get_level_values("feature")


def test_reference_uses_only_the_datasets_that_have_it(data):
    changes = fedmatch.compute_fold_changes(data[:, "gene"], "NK")["log2_fold_change"].droplevel("feature")
    assert changes.to_dict() == pytest.approx({"B": np.log2(6 / 3), "T": np.log2(2 / 3)})


def test_mean_below_the_resolution_is_no_measured_zero():
    """The floors may have withheld 0.3 of "gene" in the B cells without a flag."""
    data = create_map([("north", "T", 0.4, 0.3, 3), ("north", "B", 0.4, 0, 0.1), ("north", "NK", 0.2, 3, 0)])
    changes = fedmatch.compute_fold_changes(data, "B").loc["T", "log2_fold_change"]
    assert changes["gene"] < 1 < 3 < changes["marker"]


def test_label_has_no_fold_change_if_over_a_tenth_of_it_is_flagged():
    rows = [("north", "T", 0.01, np.nan, 1), ("north", "T", 0.39, 2, 1), ("north", "NK", 0.2, 1, 1)]
    data = create_map([*rows, ("north", "B", 0.1, 0, np.nan), ("north", "B", 0.3, 1, 2)])
    means = fedmatch.compute_fold_changes(data, "NK")["mean"]
    assert means.to_dict() == pytest.approx({("T", "gene"): 2, ("T", "marker"): 1, ("B", "gene"): 0.75})


def test_missing_reference_may_be_the_brightest_population():
    """With 1 in the NK cells, the fold change is 1."""
    rows = [("north", "B", 0.2, 0.26, 1), ("north", "T", 0.74, 0, 1), ("north", "NK", 0.06, np.nan, 1)]
    assert fedmatch.compute_fold_changes(create_map(rows)).loc[("B", "gene"), "log2_fold_change"] < 1.5


@pytest.mark.parametrize("has_column", [False, True])
def test_centred_dataset_enters_no_column(data, has_column):
    """With `is_centered`, the rows with negative values need not be part of the map."""
    rows = [("east", "B", 0.2, 2, 2), ("east", "T", 0.2, 0.01, 0.01), ("east", None, 0.6, 0.5, -0.7)]
    extended = create_map(ROWS + (rows[:2] if has_column else rows))
    if has_column:
        extended.obs["is_centered"] = extended.obs["dataset"] == "east"
    with pytest.warns(UserWarning, match="omit east: centred values"):
        pd.testing.assert_frame_equal(fedmatch.compute_fold_changes(extended), fedmatch.compute_fold_changes(data))
        with pytest.raises(InputError, match="z-scores"):
            fedmatch.compute_fold_changes(extended[extended.obs["dataset"] == "east"])


def test_map_without_a_comparison_is_refused(data):
    with pytest.raises(InputError, match="no label 'b'; it has: 'B', 'NK', 'T'"):
        fedmatch.compute_fold_changes(data, "b")
    with pytest.raises(InputError, match="two labels to compare"):
        fedmatch.compute_fold_changes(data[:, "marker"])
    with pytest.raises(InputError, match="with genes or markers"):
        fedmatch.compute_fold_changes(data[:, :0])
