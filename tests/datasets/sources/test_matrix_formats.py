import gzip
from concurrent.futures import ThreadPoolExecutor

import anndata
import flowio
import h5py
import numpy as np
import pandas as pd
import pytest
import scipy.io
from scipy.io import mmwrite
from scipy.sparse import coo_array, csc_matrix, csr_matrix

from fedmatch.datasets.sources import matrices
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents

COUNTS = np.random.default_rng(0).poisson(0.7, (60, 5)).astype(np.float32)
COUNTS[[0, 30, 59]] = 0
GENES = ["CD3E", "CD4", "DNA2", "CD19", "CD14"]
CELLS = [f"cell-{index}" for index in range(len(COUNTS))]
TYPES = ["Gene Expression"] * 3 + ["Antibody Capture"] * 2
EXPECTED = {"features": GENES, "values": COUNTS.tolist(), "names": CELLS, "coordinates": None}


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(matrices, "SEGMENT_ENTRY_COUNT", 40)


def write_h5ad(directory, matrix=COUNTS, genes=GENES, obs=None, var=None, **fields):
    data = anndata.AnnData(matrix, pd.DataFrame(obs, CELLS), pd.DataFrame(var, genes), **fields)
    data.write_h5ad(directory / "data.h5ad")
    return directory / "data.h5ad"


@pytest.mark.parametrize("convert", [np.asarray, csr_matrix, csc_matrix])
def test_h5ad_encodings_and_layers(tmp_path, convert):
    path = write_h5ad(tmp_path, convert(COUNTS), layers={"double": convert(2 * COUNTS.astype(np.int64))})
    assert read_contents(path, "rna") == EXPECTED
    assert read_contents(path, "rna", layer="double")["values"] == (2 * COUNTS).tolist()
    with pytest.raises(InputError, match="no layer 'counts'; available layers: 'double'"):
        read_contents(path, layer="counts")


@pytest.mark.parametrize(("compression", "shuffle"), [("gzip", False), ("gzip", True), ("lzf", False)])
def test_compressed_chunks_are_read_from_several_threads(tmp_path, compression, shuffle):
    path = write_h5ad(tmp_path, csr_matrix(COUNTS))
    with h5py.File(path, "r+") as file:
        for name in ("data", "indices"):
            values = file["X"].pop(name)[:]
            file["X"].create_dataset(name, data=values, chunks=(13,), compression=compression, shuffle=shuffle)
    with open_source(path, "rna") as source, ThreadPoolExecutor(4) as executor:
        blocks = executor.map(lambda start: source.read_rows(start, start + 9).toarray(), range(60))
        for start, block in enumerate(blocks):
            np.testing.assert_array_equal(block, COUNTS[start : start + 9])


def test_raw_matrix_has_its_own_genes(tmp_path):
    data = anndata.read_h5ad(write_h5ad(tmp_path))
    data.raw = data.copy()
    data[:, :2].copy().write_h5ad(tmp_path / "subset.h5ad")
    assert read_contents(tmp_path / "subset.h5ad", "rna", layer="raw") == EXPECTED


def test_ensembl_index_is_replaced_by_symbols_and_duplicates_are_kept(tmp_path):
    ids = [f"ENSG{index:011d}" for index in range(5)]
    path = write_h5ad(tmp_path, genes=ids, var={"gene_symbols": ["CD4", "CD4", None, "CD19", "CD4"]})
    contents = read_contents(path, "rna")
    assert contents["features"] == ["CD4", "CD4 (2)", ids[2], "CD19", "CD4 (3)"]
    assert contents["values"] == COUNTS.tolist()


@pytest.mark.parametrize("convert", [np.asarray, csr_matrix])
def test_h5ad_control_channels_annotations_and_coordinates(tmp_path, convert):
    obs = {"X_centroid": np.arange(60.0), "Y_centroid": 1.0, "label": pd.Categorical(["B", None] * 30)}
    path = write_h5ad(tmp_path, convert(COUNTS), ["DAPI", "CD4", "Blank_2", "DNAM-1", "Hashtag1"], obs)
    contents = read_contents(path, "protein")
    assert (contents["features"], contents["values"]) == (["CD4", "DNAM-1"], COUNTS[:, [1, 3]].tolist())
    assert contents["coordinates"][5] == [5, 1]
    assert read_contents(path, keep_features=("DAPI",), drop_features=("CD4",))["features"] == ["DAPI", "DNAM-1"]
    with open_source(path, "protein") as source:
        assert source.read_column("label").codes.tolist() == [0, -1] * 30
        with pytest.raises(InputError, match="no annotation column 'donor'"):
            source.read_column("donor")


@pytest.mark.filterwarnings("ignore:Observation names are not unique")
def test_duplicate_cell_names_follow_anndata(tmp_path):
    anndata.AnnData(COUNTS[:3], pd.DataFrame(index=["a", "b", "a"])).write_h5ad(tmp_path / "data.h5ad")
    assert read_contents(tmp_path / "data.h5ad")["names"] == ["a", "b", "a-1"]


@pytest.mark.parametrize(("name", "value"), [("indices", 5), ("indices", -1), ("indptr", 10**6)])
def test_corrupt_sparse_structure_is_refused(tmp_path, name, value):
    path = write_h5ad(tmp_path, csr_matrix(COUNTS))
    with h5py.File(path, "r+") as file:
        file["X"][name][3] = value
    with pytest.raises(InputError, match="sparse matrix"):
        read_contents(path)


@pytest.mark.parametrize("shape", [(0, 3), (3, 0)])
def test_empty_matrix_is_refused(tmp_path, shape):
    anndata.AnnData(np.zeros(shape)).write_h5ad(tmp_path / "data.h5ad")
    with pytest.raises(InputError, match="matrix is empty"):
        read_contents(tmp_path / "data.h5ad")


def write_tenx_hdf5(directory):
    matrix = csc_matrix(COUNTS.T.astype(np.int32))
    with h5py.File(directory / "matrix.h5", "w") as file:
        for name in ("data", "indices", "indptr"):
            file[f"matrix/{name}"] = getattr(matrix, name)
        for name, values in {"barcodes": CELLS, "features/name": GENES, "features/feature_type": TYPES}.items():
            file[f"matrix/{name}"] = np.array(values, "S")
    return directory / "matrix.h5"


def write_matrix_market(directory, matrix=COUNTS.T):
    scipy.io.mmwrite(directory / "GSM1_matrix.mtx", csc_matrix(matrix))
    features = "".join(f"id\t{gene}\t{feature_type}\n" for gene, feature_type in zip(GENES, TYPES, strict=True))
    (directory / "GSM1_features.tsv.gz").write_bytes(gzip.compress(features.encode()))
    (directory / "GSM1_barcodes.tsv").write_text("\n".join(CELLS))
    return directory


@pytest.mark.parametrize(
    "write_file",
    [
        write_tenx_hdf5,
        write_matrix_market,
        lambda directory: write_matrix_market(directory, COUNTS) / "GSM1_matrix.mtx",
        lambda directory: write_h5ad(directory, var={"feature_types": TYPES}),
    ],
)
def test_each_side_reads_its_feature_type(tmp_path, write_file):
    path = write_file(tmp_path)
    assert read_contents(path, "rna") == EXPECTED | {"features": GENES[:3], "values": COUNTS[:, :3].tolist()}
    assert read_contents(path, "protein") == EXPECTED | {"features": GENES[3:], "values": COUNTS[:, 3:].tolist()}


@pytest.mark.parametrize(("name", "message"), [("matrix.mtx", "header declares"), ("barcodes.tsv", "59 barcodes")])
def test_truncated_matrix_market_file_is_refused(tmp_path, name, message):
    path = write_matrix_market(tmp_path) / f"GSM1_{name}"
    path.write_text("\n".join(path.read_text().splitlines()[:-1]))
    with pytest.raises(InputError, match=message):
        read_contents(tmp_path)


def test_fcs_channels_without_markers_are_dropped(tmp_path):
    with (tmp_path / "data.fcs").open("wb") as file:
        detectors, stains = (
            ["FSC-A", "Nd142Di", "Ir191Di", "Xe131Di", "FL1"],
            ["", "142Nd_CD19", "DNA1", "131Xe", "CD4"],
        )
        flowio.create_fcs(file, COUNTS.ravel().tolist(), detectors, stains, {"p5g": "2"})
    contents = read_contents(tmp_path / "data.fcs", "protein")
    assert contents["features"] == ["142Nd_CD19", "CD4"]
    assert contents["values"] == (COUNTS[:, [1, 4]] / [1, 2]).tolist()


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("slide.qptiff", "segment it first"),
        ("slide.OME.TIF", "segment it first"),
        ("object.rds", "docs/r.md"),
        ("object.loom", "unsupported format"),
        ("a.csv.gz", "not UTF-8"),
        ("data.fcs", "FCS header"),
        *((name, f"cannot read .*{name}") for name in ("a.h5ad", "a.h5", "a.mtx", "a.parquet")),
    ],
)
def test_unreadable_files_are_refused(tmp_path, name, message):
    (tmp_path / name).write_bytes(b"II*\0" + bytes(range(256)))
    with pytest.raises(InputError, match=message):
        read_contents(tmp_path / name)


@pytest.mark.filterwarnings("ignore::anndata.OldFormatWarning")
def test_obs_written_by_anndata_0_7(tmp_path):
    path = write_h5ad(tmp_path)
    with h5py.File(path, "r+") as file:
        obs = file["obs"]
        del obs["_index"]
        obs["_index"] = CELLS
        obs["label"], obs["__categories/label"] = [0, -1] * 30, ["B"]
        obs["label"].attrs["categories"] = obs["__categories/label"].ref
        obs.attrs.update({"encoding-version": "0.1.0", "column-order": ["label"]})
    assert read_contents(path, "rna") == EXPECTED
    with open_source(path, "rna") as source:
        assert source.read_column("label").codes.tolist() == [0, -1] * 30


def test_table_options_are_refused_unless_they_cannot_change_the_result(tmp_path):
    path = write_h5ad(tmp_path)
    assert read_contents(path, "rna", decimal_mark=",") == EXPECTED
    with pytest.raises(InputError, match="applies to cell tables"):
        read_contents(path, id_column="CD4")


@pytest.mark.parametrize(
    ("matrix_name", "lists"),
    [
        ("cells_x_genes.mtx", {"cells_x_genes.genes.txt": GENES, "cells_x_genes.barcodes.txt": CELLS}),
        (
            "count_matrix.mtx",
            {
                "all_genes.csv": ["gene_id,gene_name,genome", *(f"id,{gene},hg38" for gene in GENES)],
                "cell_metadata.csv": ["bc_wells,sample", *(f"{name},a" for name in CELLS)],
            },
        ),
    ],
)
def test_matrix_market_of_other_pipelines(tmp_path, matrix_name, lists):
    scipy.io.mmwrite(tmp_path / matrix_name, csc_matrix(COUNTS))
    (tmp_path / matrix_name).write_text((tmp_path / matrix_name).read_text().replace(" ", "   ") + "\n\n")
    for name, lines in lists.items():
        (tmp_path / name).write_text("\n".join(lines))
    assert read_contents(tmp_path, "rna") == EXPECTED


def test_unmapped_reads_are_no_marker(tmp_path):
    names = [*(f"{name}-ACGTTGCAACGTTGC" for name in ("CD3", "CD4", "CD8", "Novel")), "unmapped"]
    scipy.io.mmwrite(tmp_path / "matrix.mtx", csc_matrix(COUNTS.T))
    (tmp_path / "features.tsv").write_text("\n".join(names))
    (tmp_path / "barcodes.tsv").write_text("\n".join(CELLS))
    assert read_contents(tmp_path, "protein")["features"] == names[:-1]


@pytest.mark.parametrize("convert", [coo_array, np.asarray])
def test_unsigned_matrix_market_files_are_read(tmp_path, convert):
    counts = np.arange(6, dtype=np.uint64).reshape(2, 3)
    mmwrite(tmp_path / "matrix.mtx", convert(counts))
    (tmp_path / "features.tsv").write_text("CD3\nCD4\n")
    (tmp_path / "barcodes.tsv").write_text("c1\nc2\nc3\n")
    assert read_contents(tmp_path, "protein")["values"] == counts.T.tolist()
