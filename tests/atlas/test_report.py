"""The report of an atlas, from a small map."""

import anndata
import numpy as np
import pandas as pd

from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.report.atlas import compare_labels, render_atlas_report

SCRIPT = "<script>T</script>"
STATUS = AtlasStatus("immune", 2, "succeeded", "ada", 0.0, (), ("d",), (), ())


def create_map(labels):
    """Each dataset has the same three populations."""
    observations = pd.DataFrame(
        [(name, label, share) for name in labels for label, share in zip(labels[name], (0.5, 0.3, 0.2), strict=True)],
        [str(index) for index in range(3 * len(labels))],
        ["dataset", "label", "share"],
    ).astype({"dataset": "category", "label": "category"})
    positions = np.tile(np.eye(3, 32), (len(labels), 1))
    return anndata.AnnData(obs=observations, obsm={"X_atlas": positions}, uns={"atlas_map": {"skipped": "[]"}})


def test_report_shows_the_dataset_whose_labels_differ_and_keeps_them_as_text():
    data = create_map(
        {"a/x": [SCRIPT, "B", "NK"], "b/x": [SCRIPT, "B", "NK"], "c/x": [SCRIPT, "B", "NK"], "e/x": [SCRIPT, "NK", "B"]}
    )
    swapped = compare_labels(data).query("dataset == 'e/x' and label == 'NK'")
    assert swapped[["other_dataset", "other_label"]].values.tolist() == [["a/x", "B"], ["b/x", "B"], ["c/x", "B"]]
    page = render_atlas_report(STATUS, data)
    assert "e/x: the other datasets mostly use another name for 2 of its 3 labels" in page
    assert "a/x: the other datasets mostly use another name for 0 of its 3 labels" in page
    assert page.partition('id="agreement"')[2].count('<td class="number">50.0%') == 6
    assert "<script" not in page and "&lt;script&gt;T" in page and "Dropped from the atlas:</strong> d" in page


def test_report_needs_no_labels():
    for labels in ([None] * 3, ["T", "B", None]):
        page = render_atlas_report(STATUS, create_map({"a/x": labels, "b/x": [None] * 3}))
        assert page.count("<circle") == 12 and 'id="agreement"' not in page
