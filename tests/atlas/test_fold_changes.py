import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError

ROWS = [  # Dataset, label, share, and the features "gene", "scaled" and "marker".
    ("north", "B", 0.3, 3.99, -1, np.nan),
    ("north", "B", 0.1, 7.99, -1, np.nan),
    ("north", "T", 0.1, 0.99, 1, np.nan),
    ("north", "NK", 0.3, 1.99, 1, np.nan),
    ("north", None, 0.2, 50, 50, np.nan),
    ("south", "B", 0.5, 1.99, np.nan, np.nan),
    ("south", "T", 0.5, 0.99, np.nan, np.nan),
    ("west", "B", 1.0, np.nan, np.nan, 1),
]


@pytest.fixture
def data():
    table = pd.DataFrame(
        ROWS, list(map(str, range(len(ROWS)))), ["dataset", "label", "share", "gene", "scaled", "marker"]
    )
    observations = table.iloc[:, :3].astype({"dataset": "category", "label": "category"})
    return anndata.AnnData(table.iloc[:, 3:].astype(np.float32), observations)


def test_each_dataset_compares_its_weighted_means_with_its_other_labels(data):
    table = fedmatch.compute_fold_changes(data)
    changes = np.log2([5 / 1.75, 2 / 1])
    expected = [changes.mean(), changes.min(), changes.max(), (4.99 + 1.99) / 2, (1.74 + 0.99) / 2, 2]
    np.testing.assert_allclose(table.loc[("B", "gene")], expected, rtol=1e-5)
    assert table.loc[("NK", "gene"), "dataset_count"] == 1 and "marker" not in table.index.get_level_values("feature")
    assert np.isnan(table.loc[("B", "scaled"), "log2_fold_change"]) and table.loc[("B", "scaled"), "mean"] < 0


def test_reference_uses_only_the_datasets_that_have_it(data):
    changes = fedmatch.compute_fold_changes(data[:, "gene"], "NK")["log2_fold_change"].droplevel("feature")
    assert changes.to_dict() == pytest.approx({"B": np.log2(5 / 2), "T": -1})


def test_map_without_a_comparison_is_refused(data):
    with pytest.raises(InputError, match="no label 'b'; it has: 'B', 'NK', 'T'"):
        fedmatch.compute_fold_changes(data, "b")
    with pytest.raises(InputError, match="two labels to compare"):
        fedmatch.compute_fold_changes(data[:, "marker"])
    with pytest.raises(InputError, match="with genes or markers"):
        fedmatch.compute_fold_changes(data[:, :0])
