"""AnnData and Matrix Market files, in the forms that were once misread or refused without a cause."""

import gzip
import shutil

import anndata
import h5py
import numpy as np
import pandas as pd
import pytest
import zarr
from anndata.io import write_elem
from scipy.sparse import csr_matrix

from fedmatch.datasets.inspection import read_source_names
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import Exclusion
from fedmatch.datasets.sources.zarr_chunks import MissingChunkError
from fedmatch.errors import InputError
from fedmatch.links.table import get_linkable_genes
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities, write_h5ad, write_matrix_market

pytestmark = pytest.mark.filterwarnings("ignore:Writing zarr v2", "ignore:.* names are not unique")
GENES = sorted(get_linkable_genes())[::8]
COUNTS = draw_intensities(GENES).round()
SMALL_COUNTS = [[1, 2], [3, 4], [5, 6]]


def test_imputed_genes_are_never_inferred_as_the_proteins(tmp_path):
    data = create_anndata(COUNTS)
    data.obsm["match_imputed"] = draw_intensities(["CD3E", "MS4A1", "CD14"]).set_axis(data.obs_names)
    with open_files([write_h5ad(tmp_path, data)]) as source:
        assert source.details["matrix"] == "X"


@pytest.mark.parametrize("layer", ["raw", "X"])
def test_layer_hides_no_matrix_of_its_name(tmp_path, layer):
    data = create_anndata(COUNTS)
    data.layers[layer] = 2 * data.X
    assert read_contents(write_h5ad(tmp_path, data), "rna")["values"] == data.X.tolist()
    data.raw = data
    path = write_h5ad(tmp_path, data[:, :20].copy())
    assert read_contents(path, "rna")["features"] == read_contents(path, "rna", layer="raw/X")["features"] == GENES
    assert read_contents(path, "rna", layer=f"layers/{layer}")["values"] == (2 * data.X[:, :20]).tolist()


@pytest.mark.parametrize("columns", [{"features": GENES}, {"vst": 1, "Anything": GENES}, {}])
def test_numbered_raw_genes_are_named_by_content_or_not_used(tmp_path, columns):
    data = create_anndata(COUNTS)
    data.raw = anndata.AnnData(data.X, var=pd.DataFrame(columns, list(map(str, range(len(GENES))))))
    assert read_contents(write_h5ad(tmp_path, data[:, :20].copy()), "rna")["features"] == (
        GENES if columns else GENES[:20]
    )


def test_antibodies_in_raw_are_no_genes(tmp_path):
    data = create_anndata(pd.concat([draw_intensities(["CD3", "CD20"]).round(), COUNTS], axis=1))
    data.raw = data
    data = data[:, :20].copy()
    data.var["feature_types"] = ["Antibody Capture"] * 2 + ["Gene Expression"] * 18
    assert read_contents(write_h5ad(tmp_path, data), "rna")["features"] == GENES


def test_global_annotations_of_mudata_with_repeated_names(tmp_path):
    with h5py.File(tmp_path / "cells.h5mu", "w") as file:
        write_elem(file, "obs", pd.DataFrame({"donor": [1, 2, 3, 4]}, ["a", "c", "b", "a"]))
        write_elem(file.create_group("mod"), "rna", create_anndata(COUNTS[:3].set_axis(["a", "a", "b"])))
        write_elem(file, "obsmap", {"rna": np.array([2, 0, 3, 1], np.uint32)})
    with open_files([tmp_path / "cells.h5mu"], "rna") as source:
        assert source.read_cell_names().to_pylist() == ["a", "a-1", "b"]
        assert list(source.read_column("donor")) == [4, 1, 3]


@pytest.mark.parametrize("key", ["X", "X/data", "X/indices", "obs/_index"])
def test_zarr_store_without_a_chunk_is_refused(tmp_path, key):
    data, path = create_anndata(COUNTS), tmp_path / "cells.zarr"
    data.X = data.X if key == "X" else csr_matrix(data.X)
    data.write_zarr(path)
    assert read_contents(path, "rna")["values"] == COUNTS.to_numpy().tolist()
    min(file for file in (path / key).rglob("[0-9]*") if file.is_file()).unlink()
    with pytest.raises(InputError, match=f"lacks the chunk {key}/"):
        read_contents(path, "rna")


def test_zarr_columns_may_differ_in_letter_case(tmp_path):
    create_anndata(COUNTS, donor="a", Donor="b").write_zarr(tmp_path / "cells.zarr")
    zarr.consolidate_metadata(str(tmp_path / "cells.zarr"))
    with open_files([tmp_path / "cells.zarr"], "rna") as source:
        assert [source.read_column(name)[0] for name in ("donor", "Donor")] == ["a", "b"]


@pytest.mark.parametrize("convert", [csr_matrix, lambda values: values.astype(str)])
def test_coordinates_of_other_types(tmp_path, convert):
    data = create_anndata(COUNTS[:3])
    data.obsm["spatial"] = convert(np.array(SMALL_COUNTS))
    assert read_contents(write_h5ad(tmp_path, data), "rna")["coordinates"] == SMALL_COUNTS


def test_text_nan_is_a_missing_label(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(COUNTS[:3], label=["nan", "T", "z"]))
    with open_files([path], "rna") as source:
        assert source.read_column("label").codes.tolist() == [-1, 0, 1]
    assert read_contents(path, "rna", exclusions=(Exclusion("label", ("nan",)),))["names"] == ["1", "2"]


def test_long_ids_in_a_matrix_column_are_exact(tmp_path):
    donors = 20240101 + np.arange(400) % 8
    with open_files([write_h5ad(tmp_path, create_anndata(draw_intensities(MARKERS).assign(donor=donors)))]) as source:
        assert list(source.read_column("donor")) == list(map(str, donors))


def write_antibodies(directory, means):
    counts = np.random.default_rng(0).poisson(np.outer(means, np.ones(len(MARKERS))))
    data = create_anndata(pd.DataFrame(counts, columns=MARKERS))
    data.var["feature_types"] = "Antibody Capture"
    return write_h5ad(directory, data)


def test_aggregates_do_not_make_cells_empty_droplets(tmp_path):
    assert len(read_contents(write_antibodies(tmp_path, [20] * 2997 + [80_000] * 3), "protein")["names"]) == 3000


def test_match_advises_no_option_that_skips_the_protein_file(tmp_path):
    with pytest.raises(InputError, match=r"empty droplets.* Use the filtered matrix$"):
        read_source_names(write_antibodies(tmp_path, [1] * 900 + [500] * 300), PrepareOptions("protein"), ())


@pytest.mark.parametrize(
    "features",
    [
        "gene_id,gene_name,feature_type\nENSG1,CD3E,Gene Expression\nab1,CD4,Antibody Capture\n",
        "id,name,kind\nENSG1,CD3E,Gene Expression\nab1,CD4,Antibody Capture\n",
        ",gene_ids,feature_types,genome\nCD3E,ENSG1,Gene Expression,hg\nCD4,ab1,Antibody Capture,\n",
    ],
)
def test_feature_types_below_a_header(tmp_path, features):
    write_matrix_market(tmp_path, SMALL_COUNTS, {"features.csv": features, "barcodes.tsv": "a\nb\nc\n"})
    assert [read_contents(tmp_path, side)["features"] for side in ("rna", "protein")] == [["CD3E"], ["CD4"]]


@pytest.mark.parametrize(
    ("suffix", "header", "row", "start"),
    [
        ("csv", '"","x"\n', '"{}","{}"\n', 1),
        ("txt", '"x"\n', '"{}" "{}"\n', 1),
        ("tsv", "x\n", "{}\t{}\n", 1),
        ("csv", ",0\n", "{},{}\n", 0),
        ("tsv", "", "{}\t{}\n", 1),
    ],
)
def test_row_numbers_in_lists_are_no_names(tmp_path, suffix, header, row, start):
    names = {"genes": ["CD3E", "CD4"], "barcodes": ["AAC-1", "ACC-1", "CCC-1"]}
    lists = {
        f"{key}.{suffix}": header + "".join(row.format(*item) for item in enumerate(names[key], start)) for key in names
    }
    contents = read_contents(write_matrix_market(tmp_path, SMALL_COUNTS, lists), "rna")
    assert [contents["features"], contents["names"]] == list(names.values())


def test_obs_as_the_list_of_cells(tmp_path):
    lists = {"genes.tsv": "CD3E\nCD4\n", "cells.csv": ",donor\na,P1\nb,NA\nc,P2\n"}
    with open_files([write_matrix_market(tmp_path, SMALL_COUNTS, lists)], "rna") as source:
        assert source.read_cell_names().to_pylist() == ["a", "b", "c"]
        assert source.read_column("donor").codes.tolist() == [0, -1, 1]


def test_matrix_takes_its_own_lists_and_hides_no_gzipped_one(tmp_path):
    lists = {"b_genes.tsv": "CD3E\nCD4\n", "b_barcodes.tsv": "b1\nb2\nb3\n", "barcodes.tsv": "a1\na2\na3\n"}
    write_matrix_market(tmp_path, SMALL_COUNTS, lists, "b.mtx")
    (tmp_path / "b.mtx.gz").write_bytes(gzip.compress((tmp_path / "b.mtx").read_bytes()))
    assert read_contents(tmp_path, "rna")["names"] == ["b1", "b2", "b3"]
    (tmp_path / "b.mtx.gz").rename(tmp_path / "matrix.mtx.gz")
    with pytest.raises(InputError, match="several files"):
        read_contents(tmp_path, "rna")


def test_zarr_column_without_a_chunk_is_refused(tmp_path):
    path = tmp_path / "cells.zarr"
    create_anndata(COUNTS, donor=pd.Categorical(["a", "b"] * 200)).write_zarr(path)
    min(file for file in (path / "obs/donor/codes").rglob("[0-9]*") if file.is_file()).unlink()
    with pytest.raises(InputError, match="lacks the chunk"), open_files([path], "rna") as source:
        source.read_column("donor")


def write_chunked_donors(path, codes):
    """Write a store whose column `donor` has four chunks, without those of zeros, as Zarr 3 does."""
    create_anndata(COUNTS, donor=pd.Categorical.from_codes(codes, ["a", "b"])).write_zarr(path)
    group = zarr.open_group(path / "obs/donor", mode="r+")
    sharding = {"shards": (100,)} if (path / "zarr.json").exists() else {}  # Format 3 may put all chunks into one file.
    write_elem(group, "codes", np.array(codes, np.int8), dataset_kwargs={"chunks": (100,), **sharding})
    files = sorted(file for file in (path / "obs/donor/codes").rglob("[0-9]*") if file.is_file())
    for file in files:
        if not np.reshape(codes, (4, 100))[int(file.name)].any():
            file.unlink()
    return [file for file in files if file.exists()]


@pytest.mark.parametrize("codes", [[0] * 399 + [1], [0] * 100 + [1] * 300])
def test_zarr_column_may_omit_chunks_if_the_store_is_declared_complete(tmp_path, codes):
    path = tmp_path / "cells.zarr"
    assert len(write_chunked_donors(path, codes)) < 4
    with open_files([path], "rna") as source, pytest.raises(MissingChunkError, match="--accept-missing-chunks"):
        source.read_column("donor")
    with open_files([path], "rna", accept_missing_chunks=True) as source:
        assert source.read_column("donor").codes.tolist() == codes


def test_zarr_column_that_lost_the_chunk_with_its_first_donor_is_refused(tmp_path):
    """Its files equal those of the previous test, in which 40 more cells belong to the first donor."""
    path = tmp_path / "cells.zarr"
    write_chunked_donors(path, [0] * 60 + [1] * 340)[0].unlink()
    with open_files([path], "rna") as source, pytest.raises(InputError, match="lacks the chunk obs/donor/codes"):
        source.read_column("donor")


@pytest.mark.parametrize("key", ["obsm/spatial", "obsm/protein/CD4", "obs/donor", "obs/label/categories"])
def test_zarr_element_without_a_chunk_is_refused(tmp_path, key):
    data, path = create_anndata(COUNTS, donor=[1, 2] * 200, label=["B", "T"] * 200), tmp_path / "cells.zarr"
    data.obsm = {"spatial": COUNTS.to_numpy()[:, :2], "protein": draw_intensities(MARKERS).set_axis(data.obs_names)}
    data.write_zarr(path)
    exclusions = Exclusion("donor", ("1",)), Exclusion("label", ("B",))
    assert len(read_contents(path, "protein", exclusions=exclusions)["names"]) == 200
    min(file for file in (path / key).rglob("[0-9]*") if file.is_file()).unlink()
    with pytest.raises(InputError, match=f"lacks the chunk {key}/"):
        read_contents(path, "protein", exclusions=exclusions)


def test_constant_zarr_columns_need_no_chunk(tmp_path):
    data = create_anndata(COUNTS, donor=pd.Categorical(["a"] * 400), is_doublet=False, control_counts=0)
    data.obs["age"], data.obs_names = pd.array([40] * 400, "Int64"), ["a", "b"] * 200
    data.write_zarr(tmp_path / "cells.zarr")
    with open_files([tmp_path / "cells.zarr"], "rna") as source:
        assert [set(source.read_column(name)) for name in ("donor", "is_doublet", "age")] == [{"a"}, {False}, {40}]
        assert len(source.read_cell_names()) == 400


@pytest.mark.parametrize("row", ["{0}\t{1}\tGene Expression\n", "{0}\t{1}\tchr{0}\n", "{0}\tENSG{0:011}\t{1}\n"])
def test_numbered_features_with_three_fields(tmp_path, row):
    lists = {"features.tsv": row.format(1, "CD3E") + row.format(2, "CD4"), "barcodes.tsv": "a\nb\nc\n"}
    assert read_contents(write_matrix_market(tmp_path, SMALL_COUNTS, lists), "rna")["features"] == ["CD3E", "CD4"]


@pytest.mark.parametrize(
    "cells", ["cell_id,cdr3\n0,CAS\n1,CAT\n2,CAW\n", ",cdr3\n0,CAS\n1,CAS\n2,CAW\n", "0\n1\n2\n", "0\n0\n1\n2\n"]
)
def test_consecutive_numbers_may_be_cell_ids(tmp_path, cells):
    lists = {"genes.csv": "gene\nCD3E\nCD4\n", "cells.csv": cells}
    contents = read_contents(write_matrix_market(tmp_path, SMALL_COUNTS, lists), "rna")
    assert (contents["names"], contents["features"], contents["values"]) == (list("012"), ["CD3E", "CD4"], SMALL_COUNTS)


@pytest.mark.parametrize("index_label", [None, "Unnamed: 0"])
@pytest.mark.parametrize("headers", [("gene_id", "barcode"), (0, 0), ("x", "x"), ("ensembl", "CB")])
def test_row_numbers_of_filtered_lists_are_no_names(tmp_path, headers, index_label):
    genes, cells = ["ENSG00000198851", "ENSG00000010610"], [f"AAACCTGAG{base}-1" for base in "ACG"]
    lists = {
        "genes.csv": pd.DataFrame({headers[0]: genes}, [7, 2]).to_csv(index_label=index_label),
        "cells.csv": pd.DataFrame({headers[1]: cells}, [0, 4, 9]).to_csv(index_label=index_label),
    }
    contents = read_contents(write_matrix_market(tmp_path, SMALL_COUNTS, lists), "rna")
    assert (contents["features"], contents["names"]) == (genes, cells)


def test_ensembl_ids_are_preferred_to_numbers_and_biotypes(tmp_path):
    genes = [f"ENSG{index:011}" for index in range(20)]
    variables = pd.DataFrame({"biotype": ["lncRNA", "TEC"] * 10, "accession": genes}, list(map(str, range(0, 40, 2))))
    data = anndata.AnnData(COUNTS.to_numpy()[:3, :20], var=variables)
    lists = {"genes.csv": variables.to_csv(), "barcodes.tsv": "a\nb\nc\n"}
    for path in (write_h5ad(tmp_path, data), write_matrix_market(tmp_path, data.X, lists)):
        assert read_contents(path, "rna")["features"] == genes


@pytest.mark.parametrize("name", ["CD80", "Lefty"])
@pytest.mark.parametrize("is_frame", [False, True])
def test_dropped_zarr_feature_needs_no_chunk(tmp_path, is_frame, name):
    markers, path = draw_intensities(MARKERS).assign(**{name: 0.0}), tmp_path / "cells.zarr"
    data = create_anndata(COUNTS if is_frame else markers)
    data.obsm = {"protein": markers.set_axis(data.obs_names)} if is_frame else {}
    data.write_zarr(path)
    if not is_frame:
        sharding = {"shards": (400, 1)} if (path / "zarr.json").exists() else {}
        settings = {} if zarr.__version__.startswith("2.") else {"use_consolidated": False}
        group = zarr.open_group(path, mode="r+", **settings)
        write_elem(group, "X", data.X, dataset_kwargs={"chunks": (400, 1), **sharding})
    for file in (path / f"obsm/protein/{name}").rglob("0") if is_frame else (path / "X").rglob("*6"):
        file.unlink()  # Version 2 of the library writes chunks of zeros.
    with pytest.raises(InputError, match=r"lacks the chunk .* --accept-missing-chunks"):
        read_contents(path, "protein")
    assert read_contents(path, "protein", keep_features=(name,), accept_missing_chunks=True)["values"][0][-1] == 0
    assert read_contents(path, "protein", drop_features=(name,))["features"] == MARKERS


@pytest.mark.parametrize("removes_column", [False, True])
@pytest.mark.parametrize("key", ["gene_symbols", "feature_types/codes"])
def test_zarr_store_with_an_incomplete_var_is_refused(tmp_path, key, removes_column):
    data, path = create_anndata(COUNTS), tmp_path / "cells.zarr"
    types = ["Antibody Capture"] + ["Gene Expression"] * (data.n_vars - 1)
    ids = [f"ENSG{index:011}" for index in range(data.n_vars)]
    data.var = pd.DataFrame({"gene_symbols": list(COUNTS), "feature_types": pd.Categorical(types), "mt": 0}, ids)
    data.write_zarr(path)
    assert read_contents(path, "rna")["features"] == list(COUNTS)[1:]
    if removes_column:
        shutil.rmtree(path / "var" / key.removesuffix("/codes"))
    else:
        min(file for file in (path / "var" / key).rglob("[0-9]*") if file.is_file()).unlink()
    with pytest.raises(InputError, match="as after an interrupted copy"):
        read_contents(path, "rna")


def write_antibody_zarr(directory, other_names):
    """Write a store whose feature types lack their chunk of codes, which are all zero without `other_names`."""
    names, path = [*MARKERS, "IgG1_isotype"], directory / "cells.zarr"
    data = create_anndata(draw_intensities([*names, *other_names]))
    codes = [0] * len(names) + [1] * len(other_names)
    data.var["feature_types"] = pd.Categorical.from_codes(codes, ["Antibody Capture", "Gene Expression"])
    data.write_zarr(path)
    if other_names:
        min(file for file in (path / "var/feature_types/codes").rglob("[0-9]*") if file.is_file()).unlink()
    return path


@pytest.mark.parametrize("names", [[], ["Clone7"]])
def test_complete_zarr_store_may_have_an_unused_feature_type(tmp_path, names):
    contents = read_contents(write_antibody_zarr(tmp_path, names), "protein", accept_missing_chunks=True)
    assert contents["features"] == [*MARKERS, "IgG1_isotype", *names]


@pytest.mark.parametrize("name", ["MS4A1", "NKG7", "ENSG00000156738"])
def test_zarr_store_that_lost_the_type_of_one_gene_is_refused(tmp_path, name):
    with pytest.raises(InputError, match="as after an interrupted copy"):
        read_contents(write_antibody_zarr(tmp_path, [name]), "protein")
