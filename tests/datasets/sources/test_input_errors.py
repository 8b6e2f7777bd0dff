"""Ordinary files and objects are read, or refused with an `InputError` that names the cause."""

import gzip

import anndata
import h5py
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.atlas.label_map import create_label_rules
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.anndata_objects import write_input
from fedmatch.datasets.sources.panel import read_panel
from fedmatch.errors import InputError
from fedmatch.protocol.atlas import LabelRule
from fedmatch.site.donors.declaration import read_donor_map
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.test_scale import NORMALIZED
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities, write_h5ad, write_matrices

ROWS = "".join(f"cell{number},{number},2,T\n" for number in range(10_000))


@pytest.mark.parametrize("compress", [bytes, gzip.compress])
@pytest.mark.parametrize("encoding", ["cp1252", "utf-8"])
def test_accent_far_from_the_start_is_decoded(tmp_path, encoding, compress):
    (path := tmp_path / "cells.csv").write_bytes(compress(f"cell,CD3,CD4,type\n{ROWS}z,1,2,naïve\n".encode(encoding)))
    with open_files([path]) as source:
        assert source.read_column("type")[-1] == "naïve"


def test_mixed_encodings_are_refused(tmp_path):
    path = tmp_path / "cells.csv"
    path.write_bytes("cell,CD3,CD4,type\na,1,2,naïve\n".encode("cp1252") + f"{ROWS}z,1,2,naïve\n".encode())
    with pytest.raises(InputError, match="CSV UTF-8"), open_files([path]) as source:
        source.read_column("type")


def test_late_decimal_comma_names_the_option(tmp_path):
    (path := tmp_path / "cells.csv").write_text(f"cell,CD3,CD4,type\n{ROWS}".replace(",", ";") + "z;1,5;2;T\n")
    with pytest.raises(InputError, match="--decimal-mark"):
        read_contents(path)
    assert read_contents(path, decimal_mark=",")["values"][-1] == [1.5, 2]


def test_unavailable_compression_is_named(tmp_path):
    path = write_h5ad(tmp_path, cells := create_anndata(draw_intensities(MARKERS)))
    with h5py.File(path, "r+") as file:
        del file["X"]
        options = {"chunks": cells.shape, "compression": 32015, "allow_unknown_filter": True}
        file.create_dataset("X", cells.shape, "f4", **options).id.write_direct_chunk((0, 0), b"compressed")
    with pytest.raises(InputError, match=r'HDF5 filter 32015.*compression="gzip"'):
        read_contents(path)


def test_missing_values_of_r_are_empty_fields_in_every_small_table(tmp_path):
    path = tmp_path / "table.csv"
    path.write_text(
        '"label","atlas_label","site","notes"\n"doublet",NA,NA,"no vote"\nNA,NA,NA,NA\n"B","B cell","a",NA\n'
    )
    assert create_label_rules(path) == (LabelRule("", "doublet", ""), LabelRule("a", "B", "B cell"))
    path.write_text("donor,cohort,person\nP1,study,NA\nP2,study,NA\n")
    with pytest.raises(InputError, match="line 2: the person field is empty"):
        read_donor_map(path)
    path.write_text("column,role,marker\nNA,ignore,NA\n")
    assert read_panel(path)[0].column == "NA"


def test_label_that_hdf5_cannot_store_is_refused():
    with pytest.raises(InputError, match="NUL"):
        create_label_rules({"B": "B\0cell"})


def test_object_arrays_and_unusual_keys_are_read(tmp_path):
    table = draw_intensities(MARKERS).round().astype("Int64").rename(index=str)
    cells = anndata.AnnData(table, uns={1: "first slide", "adt_names": tuple(MARKERS)})
    cells.obs["."], cells.obsm["spatial"] = 1, table.to_numpy()[:, :2]
    write_input(cells, tmp_path / "cells.h5ad", None)
    contents = read_contents(tmp_path / "cells.h5ad")
    assert (contents["values"], contents["coordinates"]) == (cells.X.tolist(), cells.X[:, :2].tolist())


@pytest.mark.parametrize(
    "argument",
    [{"protein_cell_metadata": pd.DataFrame()}, {"transfer_labels": 3}, {"links": 3}, {"metacell_count": None}],
    ids=lambda argument: next(iter(argument)),
)
def test_argument_of_a_wrong_type_is_named(argument):
    with pytest.raises(InputError, match=next(iter(argument))):
        fedmatch.match(anndata.AnnData(np.eye(3)), anndata.AnnData(np.eye(3)), impute_genes=None, **argument)


def test_element_that_cannot_be_read_is_named():
    protein = anndata.AnnData(np.eye(3), obsm={"spatial": np.full((3, 2), object())})
    with pytest.raises(InputError, match="the protein AnnData: cannot read its element 'obsm/spatial'"):
        fedmatch.match(protein, anndata.AnnData(np.eye(3)))


def test_extreme_gene_is_constant_or_named(tmp_path):
    values, options = np.log1p(NORMALIZED), PrepareOptions("rna", value_scale="log")
    values[:, 0] = 1e-41 * np.random.default_rng(0).integers(0, 9, len(values))
    assert prepare_dataset(*write_matrices(tmp_path, values), tmp_path / "small", options, thread_count=1)
    values[5, 0] = -1e30
    with pytest.raises(InputError, match="too large for the scale log: feature 'Marker0' of cell 6"):
        prepare_dataset(*write_matrices(tmp_path, values), tmp_path / "large", options, thread_count=1)
