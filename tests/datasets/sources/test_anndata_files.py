import anndata
import h5py
import numpy as np
import pandas as pd
import pytest
import zarr
from anndata.io import write_elem
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, draw_intensities

CELLS = [f"célula-{index}" for index in range(40)]
GENES = ["CD3E", "CD4", *(f"GENE{index}" for index in range(498))]
COUNTS = np.random.default_rng(0).poisson(0.5, (len(CELLS), len(GENES))).astype(np.float32)
PROTEINS = pd.DataFrame(np.random.default_rng(1).poisson(30, (len(CELLS), len(MARKERS))), CELLS, MARKERS)
LABELS = ["B", "T"] * 20
EXPECTED = {"features": GENES, "values": COUNTS.tolist(), "names": CELLS, "coordinates": None}
EXPECTED_PROTEINS = EXPECTED | {"features": MARKERS, "values": PROTEINS.to_numpy().tolist()}

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::PendingDeprecationWarning")


def create_cells(**fields):
    obs = pd.DataFrame({"label": pd.Categorical(LABELS)}, CELLS)
    return anndata.AnnData(csr_matrix(COUNTS), obs, pd.DataFrame(index=GENES), **fields)


def write_h5ad(directory, cells):
    cells.write_h5ad(directory / "cells.h5ad")
    return directory / "cells.h5ad"


def assert_genes_are_read(path, **options):
    assert read_contents(path, "rna", **options) == EXPECTED
    with open_source(path, "rna") as source:
        assert list(source.read_column("label")) == LABELS


def test_zarr_store_and_spatialdata_table(tmp_path):
    create_cells().write_zarr(tmp_path / "table.zarr")
    assert_genes_are_read(tmp_path / "table.zarr")
    write_elem(zarr.open_group(tmp_path / "spatial", mode="w").create_group("tables"), "table", create_cells())
    assert_genes_are_read(tmp_path / "spatial")


def test_mudata_modalities_share_annotations(tmp_path):
    with h5py.File(tmp_path / "cells.h5mu", "w") as file:
        write_elem(file, "mod", {"rna": create_cells(), "prot": anndata.AnnData(PROTEINS), "atac": create_cells()})
        write_elem(file, "obs", pd.DataFrame({"donor": np.arange(40)}, CELLS).iloc[::-1])
    assert_genes_are_read(tmp_path / "cells.h5mu", layer="rna/X")
    assert read_contents(tmp_path / "cells.h5mu", "protein") == EXPECTED_PROTEINS
    with open_source(tmp_path / "cells.h5mu", "protein") as source:
        assert list(source.read_column("donor")) == list(range(40))


def test_proteins_in_obsm(tmp_path):
    path = write_h5ad(tmp_path, create_cells(obsm={"protein_expression": PROTEINS, "X_pca_adt": COUNTS[:, :5]}))
    assert_genes_are_read(path)
    assert read_contents(path, "protein") == EXPECTED_PROTEINS
    path = write_h5ad(tmp_path, create_cells(obsm={"adt_clr": PROTEINS / 2, "adt_raw": PROTEINS}))
    assert read_contents(path, "protein", layer="obsm/adt_raw") == EXPECTED_PROTEINS
    with pytest.raises(InputError, match=r"X holds genes.*'obsm/adt_clr', 'obsm/adt_raw'"):
        read_contents(path, "protein")


@pytest.mark.parametrize("has_attributes", [True, False])
def test_raw_matrix_is_read_if_it_has_more_genes(tmp_path, has_attributes):
    cells = create_cells()[:, 100:].copy()
    cells.raw = create_cells()
    path = write_h5ad(tmp_path, cells)
    if not has_attributes:  # As SeuratDisk writes it.
        with h5py.File(path, "r+") as file:
            file["raw/var"].attrs.clear()
    assert_genes_are_read(path)
    assert read_contents(path, "rna", layer="X")["features"] == GENES[100:]


def test_scalar_column_order_and_fixed_length_names(tmp_path):
    path = write_h5ad(tmp_path, create_cells())
    with h5py.File(path, "r+") as file:
        file["obs"].attrs["column-order"] = "label"
        del file["obs/_index"]
        file["obs/_index"] = np.array([name.encode() for name in CELLS])
    assert_genes_are_read(path)


def test_layout_before_version_0_7(tmp_path):
    matrix, names = csr_matrix(COUNTS), [f"cell{index}" for index in range(len(CELLS))]
    with h5py.File(tmp_path / "old.h5ad", "w") as file:
        file["obs"] = np.rec.fromarrays([np.array(names, "S"), np.array([0, 1] * 20, "i1")], names=["index", "label"])
        file["var"] = np.rec.fromarrays([np.array(GENES, "S")], names=["index"])
        file["uns/label_categories"] = np.array(["B", "T"], "S")
        for name in ("data", "indices", "indptr"):
            file[f"X/{name}"] = getattr(matrix, name)
        file["X"].attrs.update({"h5sparse_format": "csr", "h5sparse_shape": matrix.shape})
    assert read_contents(tmp_path / "old.h5ad", "rna") == EXPECTED | {"names": names}
    with open_source(tmp_path / "old.h5ad", "rna") as source:
        assert list(source.read_column("label")) == LABELS


def test_markers_of_variables_that_are_indexed_by_detector(tmp_path):
    variables = pd.DataFrame({"marker": MARKERS}, [f"Nd{142 + index}Di" for index in range(len(MARKERS))])
    path = write_h5ad(tmp_path, anndata.AnnData(PROTEINS.to_numpy(), pd.DataFrame(index=CELLS), variables))
    assert read_contents(path, "protein") == EXPECTED_PROTEINS


def test_axes_of_a_spatial_data_frame_are_found_by_name(tmp_path):
    path = write_h5ad(tmp_path, create_cells(obsm={"spatial": pd.DataFrame({"y": 1.0, "x": 2.0}, CELLS)}))
    assert read_contents(path, "rna")["coordinates"] == [[2, 1]] * len(CELLS)


@pytest.mark.parametrize("key", ["intensities", "stains", "protein"])
@pytest.mark.parametrize("has_genes", [True, False])
def test_stains_in_obsm_are_preferred_to_a_targeted_gene_panel(tmp_path, key, has_genes):
    names = [f"GENE{index}" for index in range(100)] if has_genes else ["CD45", "CD20", "CD68"]
    data = anndata.AnnData(draw_intensities(names).rename(index=str))
    data.obsm[key] = draw_intensities(MARKERS).rename(index=str)
    data.write_h5ad(tmp_path / "cells.h5ad")
    assert read_contents(tmp_path / "cells.h5ad", "protein")["features"] == (MARKERS if has_genes else names)


@pytest.mark.parametrize("data_type", ["<f2", ">f8", ">i4"])
def test_annotations_of_any_numeric_type_are_read(tmp_path, data_type):
    data = anndata.AnnData(draw_intensities(MARKERS)[:3].rename(index=str))
    data.obs["batch"] = np.array([1, 2, 1], data_type)
    data.write_h5ad(tmp_path / "cells.h5ad")
    with open_source(tmp_path / "cells.h5ad", "protein") as source:
        assert list(source.read_column("batch")) == [1, 2, 1]
