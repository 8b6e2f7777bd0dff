"""`annotate` deletes or replaces the user's own labels if they have a score column beside them.

With `--control`, they have none.
"""

from contextlib import suppress

import anndata
import numpy as np
from harness import complete_atlas, load_cells, run_scenario

import fedmatch
from fedmatch.errors import InputError


def annotate_cells(consortium, is_control):
    consortium.create_nodes("north", "south")
    consortium.prepare_cells("north", "protein", protein := load_cells("teaseq", "protein", 5))
    consortium.prepare_cells("south", "rna", load_cells("teaseq", "rna", 5))
    complete_atlas(client := consortium.start_nodes())
    run_id, site, failures = client.get_atlas_status("blood").runs[0].run_id, consortium.directory / "north", []

    def add_labels(cells, name):
        cells.obs[name] = "own"
        if not is_control:
            cells.obs[f"{name}_score"] = 0.5

    fedmatch.annotate(cells := protein.copy(), site, run_id)
    add_labels(cells, "match_label_curated")
    cells = anndata.concat([cells[:3000], cells[3000:]])
    with suppress(InputError):
        fedmatch.annotate(cells, site, run_id)
    if "match_label_curated" not in cells.obs:
        failures.append("match_label_curated is deleted after a concatenation")
    add_labels(protein, "atlas_label")
    protein.obsm["X_atlas"] = np.ones((len(protein), 10))
    with suppress(InputError):
        fedmatch.annotate(protein, site, atlas="blood")
    if (protein.obs["atlas_label"] != "own").any():
        failures.append("atlas_label and X_atlas of another reference are replaced")
    return "; ".join(failures)


if __name__ == "__main__":
    run_scenario(annotate_cells)
