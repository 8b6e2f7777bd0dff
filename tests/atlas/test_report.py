"""The report of an atlas, from a small map."""

import anndata
import numpy as np
import pandas as pd

from fedmatch.lineages.overlap import SiteLineages
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.report.atlas import create_atlas_report

SCRIPT = "<script>T</script>"
STATUS = AtlasStatus("immune", 2, "succeeded", "ada", 0.0, (), ("d",), (), ())


def create_map(labels):
    """Each dataset has the same three populations."""
    observations = pd.DataFrame(
        [(name, label, share) for name in labels for label, share in zip(labels[name], (0.5, 0.3, 0.2), strict=True)],
        [str(index) for index in range(3 * len(labels))],
        ["dataset", "label", "share"],
    ).astype({"dataset": "category", "label": "category"})
    observations["site_label"] = observations["label"]
    positions = np.tile(np.eye(3, 32), (len(labels), 1))
    return anndata.AnnData(obs=observations, obsm={"X_atlas": positions}, uns={"atlas_map": {"skipped": "[]"}})


def test_report_names_the_dataset_that_swaps_labels_and_keeps_them_as_text():
    labels = dict.fromkeys(("a/x", "b/x", "c/x"), (SCRIPT, "B", "NK")) | {"e/x": [SCRIPT, "NK", "B"]}
    report = create_atlas_report(STATUS, create_map(labels), {})
    swapped = report.label_table.query("dataset == 'e/x' and label == 'NK'")
    assert swapped.to_numpy()[:, 2:].tolist() == [["a/x", "B", 0.3], ["b/x", "B", 0.3], ["c/x", "B", 0.3]]
    assert report.outliers.to_numpy().tolist() == [["e/x", "B", "NK"]]
    np.testing.assert_allclose(report.agreement.loc["a/x"], [np.nan, 1, 1, 0.5])
    assert report.composition["e/x"].to_dict() == {SCRIPT: 0.5, "NK": 0.3, "B": 0.2}
    page = report.render_html()
    assert "Outlier:</strong> e/x appears to swap “B” and “NK”" in page
    assert "e/x (outlier): the others mostly give another label for 2 of its 3" in page
    assert "a/x: the others mostly give another label for 0 of its 3" in page
    assert page.partition('id="agreement"')[2].count(">50.0%</td>") == 6
    assert "<script" not in page and "&lt;script&gt;T" in page and "Dropped from the atlas:</strong> d" in page


def test_another_vocabulary_or_a_missing_label_is_no_outlier():
    labels = {"a/x": ["T", "B", "NK"], "b/x": ["T", "B", "NK"], "c/x": ["CD4", "T", "NK"], "e/x": ["T", "T", "T"]}
    assert create_atlas_report(STATUS, create_map(labels), {}).outliers.empty


def test_report_needs_no_labels_and_shows_what_is_withheld():
    lineages = {"a/x": SiteLineages(("B",), True, True, {}, {}, local=("epithelial",))}
    for labels, share in (([None] * 3, 1), (["T", "B", None], 0.2)):
        report = create_atlas_report(STATUS, create_map({"a/x": labels, "b/x": [None] * 3}), lineages)
        assert report.withheld.to_numpy().tolist() == [[share, ("epithelial",)], [1, ()]]
        page = report.render_html()
        assert page.count("<circle") == 24 and 'id="agreement"' not in page and "<td>epithelial</td>" in page


def test_composition_accounts_for_dropped_labels_and_names_local_lineages():
    data = create_map({"a/x": ["T", "doublet", None], "b/x": ["T", "B", "NK"]})
    data.obs["label"] = data.obs["label"].cat.remove_categories("doublet")
    report = create_atlas_report(STATUS, data, {"a/x": SiteLineages(("T",), True, True, {}, {}, local=("myeloid",))})
    assert (report.withheld["unlabelled_share"].tolist(), report.dropped_shares.tolist()) == ([0.2, 0], [0.3, 0])
    section = report.render_html().partition('id="composition"')[2].partition("</section>")[0]
    assert 'Dropped by the label map</em></th><td class="number">30.0%' in section
    assert 'Without a label</em></th><td class="number">20.0%' in section
    assert "not the shares of a site's cells" in section and "a/x shares no cell of myeloid" in section


def test_caption_of_the_agreement_states_its_weights():
    report = create_atlas_report(STATUS, create_map({"a/x": ["T", "B", "NK"], "b/x": ["T", "B", "B"]}), {})
    assert report.agreement.loc["a/x", "b/x"] == 0.8  # Not 2 of 3 populations.
    assert "populations count by their size" in report.render_html()
