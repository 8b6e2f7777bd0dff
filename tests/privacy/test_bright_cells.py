"""The server looks for the meta-cells of a few bright cells in the links of round 0."""

import numpy as np
import pytest

from tests.privacy.cohorts import (
    LINKS,
    PROBES,
    create_protein_cells,
    create_rna_cells,
    create_unequal_cell_counts,
    set_counts,
)
from tests.privacy.consortium import PARTNER, SENDER
from tests.privacy.figures import check_figures

CELL_COUNT, BRIGHT_CELL_COUNT = 3200, 5
GENES = [f"BRIGHT{index}G" for index in range(len(PROBES))]


def plant_bright_cells(cells, features, background_means, random):
    """Give each of `features` a noisy background and cells that are 20 to 100 times as bright. Return their rows."""
    bright_rows = random.choice(len(cells), (len(features), BRIGHT_CELL_COUNT), replace=False)
    for feature, rows, mean in zip(features, bright_rows, np.resize(background_means, len(features)), strict=True):
        set_counts(cells, slice(None), feature, random.poisson(mean * random.lognormal(0, 0.3, len(cells))))
        set_counts(cells, rows, feature, random.poisson(max(mean, 1) * random.uniform(20, 100, len(rows))))
    return bright_rows


@pytest.fixture(scope="module")
def planted_run(consortium):
    """The plan of a succeeded run, and the rows of each site's bright cells."""
    random, links = np.random.default_rng(40), [*LINKS, *zip(PROBES, GENES, strict=True)]
    protein = create_protein_cells(CELL_COUNT, has_unequal_donors=True)
    protein.obs["donor"] = protein.obs["donor"].cat.rename_categories("bright-{}".format)
    protein.obs_names = [f"bright-{name}" for name in protein.obs_names]
    rna = create_rna_cells(40, 8, create_unequal_cell_counts(8, CELL_COUNT), extra_genes=GENES)
    bright_rows = {
        PARTNER: plant_bright_cells(protein, PROBES, [3, 10, 30], random),
        SENDER: plant_bright_cells(rna, GENES, [0.1, 0.3, 1], random),
    }
    consortium.prepare_dataset("bright-panel", protein, site=PARTNER)
    consortium.prepare_dataset("bright", rna, links=links)
    plan = consortium.plan_run("bright", links, protein_dataset="bright-panel")
    assert consortium.finish_plan(plan).state == "succeeded"
    return plan, bright_rows


@pytest.mark.parametrize("site", [PARTNER, SENDER], ids=["protein", "rna"])
def test_bright_cells_are_not_located(consortium, planted_run, site):
    """A cell is located if its meta-cell has one of the link's five highest values."""
    plan, bright_rows = planted_run
    run, is_located = consortium.read_run(plan, site), []
    for probe, rows in zip(PROBES, bright_rows[site], strict=True):
        guesses = run.pair_metacells[np.argsort(run.get_pair_links()[probe])[-BRIGHT_CELL_COUNT:]]
        is_located += [metacell in guesses for metacell in run.cell_metacells[rows] if metacell in run.pair_metacells]
    print(f"located {sum(is_located)} of {len(is_located)}")
    assert len(is_located) > bright_rows[site].size / 2
    check_figures(located_share=(np.mean(is_located), 0.15))
