"""An atlas's export of cell names that denote other cells once a row is deleted."""

import anndata
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError
from fedmatch.site.atlas_export import export_atlas
from tests.atlas.consortium import complete_atlas
from tests.privacy.cohorts import LINKS, create_protein_cells, create_rna_cells
from tests.privacy.consortium import PARTNER, SENDER, Consortium


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    """The names at `SENDER` repeat, so only the flag shows that they are positional. Those at `PARTNER` are ids."""
    cells = create_rna_cells(1, cells_per_donor=200)
    cells.obs_names = pd.Index([f"barcode{row % 1000}" for row in range(len(cells))], dtype=object)
    with Consortium(tmp_path_factory.mktemp("atlas"), LINKS).serve() as consortium:
        consortium.prepare_dataset("panel", create_protein_cells(1600), site=PARTNER)
        consortium.prepare_dataset("blood", cells)
        consortium.client.submit_atlas("immune", "label", links=LINKS, embedding=False)
        complete_atlas(consortium.client, "immune")
        yield consortium


@pytest.mark.filterwarnings("ignore:Observation names are not unique", "ignore:.*quality check is inconclusive")
@pytest.mark.parametrize(("site", "is_positional"), [(SENDER, True), (PARTNER, False)])
def test_subset_is_annotated_only_if_the_names_are_stable(consortium, tmp_path, site, is_positional):
    warnings = export_atlas(consortium.directory / site, "immune", path := tmp_path / "atlas.h5ad")
    assert any("row numbers or numbered repetitions" in warning for warning in warnings) == is_positional
    export = anndata.read_h5ad(path)
    assert ("has_positional_names" in export.uns["atlas"]) == is_positional
    for source in ({"result_path": path}, {"result_path": consortium.directory / site, "atlas": "immune"}):
        fedmatch.annotate(data := anndata.AnnData(obs=export.obs[[]]), **source)
        assert "atlas_label" in data.obs
        subset = anndata.AnnData(obs=export.obs[[]][1:])
        if is_positional:
            with pytest.raises(InputError, match="take a subset afterwards"):
                fedmatch.annotate(subset, **source)
        else:
            fedmatch.annotate(subset, **source)
        assert ("atlas_label" in subset.obs) != is_positional
