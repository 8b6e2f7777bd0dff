"""After a label edit, the manual's `run transfer-labels` reports success, and the atlas exports the old labels.

The control runs `atlas update` instead. The script passes if the manual no longer gives this advice.
"""

from pathlib import Path

from atlas_harness import create_atlas, edit_source, export_cells, print_result, require_value, run_scenario

MANUAL_PATH, PREFIX = Path(__file__).resolve().parents[3] / "docs" / "atlas.md", "corrected "


def correct_labels(cells):
    cells.obs["label"] = (PREFIX + cells.obs["label"].astype(str)).astype("category")


def run_test(cluster, is_control):
    run_id = create_atlas(cluster).runs[0].run_id
    edit_source(cluster, "rna-1", correct_labels)
    if is_control or "use `run transfer-labels` on its runs" not in " ".join(MANUAL_PATH.read_text().split()):
        cluster.run_researcher("atlas", "update", "blood")
        cluster.run_researcher("atlas", "wait", "blood", "--timeout", 120)
    else:
        arguments = "run", "transfer-labels", run_id, "--column", "label", "--from", "rna"
        print_result("run transfer-labels", cluster.run_researcher(*arguments))
    result, cells = export_cells(cluster, "protein-1", "--atlas", "blood")
    require_value(cells is not None, "the export has failed")
    labels = cells.obs["atlas_label"].dropna().astype(str)
    if not labels.str.startswith(PREFIX).any() and "warning" not in result.stderr:
        return f"{len(labels)} cells have their labels from before the edit, without a warning"
    return None


if __name__ == "__main__":
    run_scenario(run_test, has_proxies=False)
