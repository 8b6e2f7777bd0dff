from types import SimpleNamespace

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.releases.imputation import create_landmarks, impute_genes, sum_landmarks
from fedmatch.results import lookup
from fedmatch.results.annotate import copy_fields
from fedmatch.storage.hdf5 import write_hdf5_file


def create_result(cell_names):
    result = anndata.AnnData(obs=pd.DataFrame({"match_pair": range(len(cell_names))}, index=cell_names))
    result.obsm["X_match"] = np.arange(2.0 * len(cell_names)).reshape(-1, 2)
    result.obsm["spatial"] = -result.obsm["X_match"]
    result.uns["match"] = {"run_id": "0" * 24}
    return result


@pytest.fixture
def result_path(tmp_path):
    create_result(["a", "b", "c"]).write_h5ad(tmp_path / "result.h5ad")
    return tmp_path / "result.h5ad"


def test_embedding_of_the_same_cells_is_not_copied():
    result, data = create_result(["a", "b", "c"]), anndata.AnnData(obs=pd.DataFrame(index=["a", "b", "c"]))
    copy_fields(result, data)
    assert data.obsm["X_match"].tolist() == [[0, 1], [2, 3], [4, 5]]
    assert np.shares_memory(data.obsm["X_match"], result.obsm["X_match"])


def test_spatialdata_object_is_annotated_in_the_table_with_the_cells(result_path):
    tables = {name: anndata.AnnData(obs=pd.DataFrame(index=list(name))) for name in ("ax", "ca")}
    fedmatch.annotate(SimpleNamespace(tables=tables), result_path)
    assert tables["ca"].obs["match_pair"].tolist() == [2, 0]
    assert "match_pair" not in tables["ax"].obs
    with pytest.raises(InputError, match=r"2 of the tables .* pass data.tables\[NAME\]"):
        fedmatch.annotate(SimpleNamespace(tables=tables | {"copy": tables["ca"].copy()}), result_path)


def test_view_is_annotated_and_its_parent_is_not(result_path):
    parent = anndata.AnnData(np.eye(3), obs=pd.DataFrame(index=["c", "b", "a"]))
    view = parent[[0, 2]]
    fedmatch.annotate(view, result_path)
    assert view.obs["match_pair"].tolist() == [2, 0]
    assert view.obsm["spatial"].tolist() == [[-4, -5], [0, -1]]
    assert "match_pair" not in parent.obs
    assert "match" not in parent.uns


EARLIER_COLUMNS = {f"match_{suffix}": [0] for suffix in ("pair", "status", "score", "metacell")}


def test_earlier_releases_are_dropped_and_own_fields_are_kept(result_path):
    data = anndata.AnnData(obs=pd.DataFrame({"match_label": ["T"], "own": [7], **EARLIER_COLUMNS}, index=["b"]))
    data.obsm["match_imputed"], data.obsm["spatial"] = np.ones((1, 1)), np.ones((1, 2))
    fedmatch.annotate(data, result_path)
    assert data.obs.to_dict("list") == {"own": [7], "match_pair": [1]}
    assert set(data.obsm) == {"X_match", "spatial"}
    assert data.obsm["spatial"].tolist() == [[1, 1]]


@pytest.mark.filterwarnings("ignore:Observation names are not unique")
@pytest.mark.parametrize(("cell_names", "cause"), [(["a", "z"], "such as 'z'"), (["a", "a"], "repeated")])
def test_unknown_or_repeated_names_change_nothing(result_path, cell_names, cause):
    data = anndata.AnnData(obs=pd.DataFrame(index=cell_names))
    with pytest.raises(InputError, match=cause):
        fedmatch.annotate(data, result_path)
    assert data.obs.columns.empty


def test_imputation_averages_within_a_population_and_keeps_missing_values():
    embedding = np.repeat(np.float32([[1], [-1]]) * np.eye(1, DIMENSION_COUNT, dtype=np.float32), 4, axis=0)
    pair_values = np.array([[1, np.nan], [3, np.nan], [8, 5]], np.float16)
    pairs = np.array([0, 0, 1, 1, 2, 2, 2, -1])
    landmarks = create_landmarks(pairs[:-1], np.repeat(np.arange(4), 2)[:-1], embedding[:-1], 4)
    imputed = impute_genes(landmarks, sum_landmarks(landmarks, pair_values), pair_values, pairs, embedding)
    np.testing.assert_allclose(imputed[:, 0], [1.75, 1.75, 2.25, 2.25, 8, 8, 8, np.nan])
    np.testing.assert_allclose(imputed[:, 1], [*[np.nan] * 4, 5, 5, 5, np.nan])


def test_earlier_fields_are_dropped_without_their_list_in_uns(result_path):
    labels = ("match_label", "match_label_score", "match_label_type", "match_label_type_score")
    columns = (*labels, "match_reason", "match_label_curated")
    data = anndata.AnnData(obs=pd.DataFrame({name: [1] for name in columns} | EARLIER_COLUMNS, index=["b"]))
    fedmatch.annotate(data, result_path)
    assert data.obs.columns.tolist() == ["match_label_curated", "match_pair"]


@pytest.mark.parametrize("entry", ["yes", 3, ["a"], pd.DataFrame({"own": [7]})], ids=["str", "int", "list", "frame"])
def test_own_match_entry_in_uns_is_refused_and_kept(result_path, entry):
    data = anndata.AnnData(obs=pd.DataFrame(index=["b"]))
    data.uns["match"] = entry
    with pytest.raises(InputError, match=rf"data.uns\['match'\] is of type {type(entry).__name__}.*rename"):
        fedmatch.annotate(data, result_path)
    with pytest.raises(InputError, match=r"rna.uns\['match'\] is of type"):
        fedmatch.match(anndata.AnnData(np.eye(3)), data)
    assert data.uns["match"] is entry
    assert data.obs.columns.empty


def test_file_with_its_own_match_entry_is_no_export(tmp_path):
    data = create_result(["a"])
    data.uns["match"] = "yes"
    data.write_h5ad(tmp_path / "cells.h5ad")
    with pytest.raises(InputError, match="is not an output"):
        fedmatch.annotate(create_result(["a"]), tmp_path / "cells.h5ad")


def test_own_columns_listed_in_uns_are_kept(result_path):
    data = anndata.AnnData(
        obs=pd.DataFrame({"own": [7]}, index=["b"]), uns={"match": {"run_id": "0", "columns": ["own"]}}
    )
    fedmatch.annotate(data, result_path)
    assert data.obs.to_dict("list") == {"own": [7], "match_pair": [1]}


def test_file_of_an_added_batch_does_not_get_the_results_of_an_earlier_one(tmp_path, monkeypatch):
    def copy_pairs(names):
        fedmatch.annotate(data := anndata.AnnData(obs=pd.DataFrame(index=names)), tmp_path / "result.h5ad")
        assert data.obsm["X_match"][:, 0].tolist() == (2 * data.obs["match_pair"]).tolist()
        return data.obs["match_pair"].tolist()

    monkeypatch.setattr(lookup, "BLOCK_ROW_COUNT", 2)
    create_result(["a", "b", "c", "batch2_a", "batch2_b"]).write_h5ad(tmp_path / "result.h5ad")
    assert copy_pairs(["c"]) == [2]
    assert copy_pairs(["batch2_b", "c", "batch2_a"]) == [4, 2, 3]
    for names in (["a", "b"], ["a", "b", "c"]):  # An exclusion may have left out the batch's last cell.
        with pytest.raises(InputError, match="after 'batch2_' for an added batch"):
            copy_pairs(names)
    barcodes = [f"{letter}-1" for letter in "ACGTN"]
    create_result([*barcodes, "batch2_A-1", "batch2_X-1", "batch2_Y-1"]).write_h5ad(tmp_path / "result.h5ad")
    assert copy_pairs(barcodes) == [0, 1, 2, 3, 4]


@pytest.mark.parametrize(
    "format_name", ["cell-{}".format, "c{:04}".format, lambda row: f"image{row % 2}_{row // 2 + 1}"]
)
def test_names_that_may_have_been_numbered_again_are_refused(tmp_path, format_name):
    names = sorted(map(format_name, range(10)))
    create_result(names).write_h5ad(path := tmp_path / "result.h5ad")
    with pytest.raises(InputError, match="numbered without a gap"):
        fedmatch.annotate(anndata.AnnData(obs=pd.DataFrame(index=names[:-1])), path)
    for subset in (names[::-1], names[2:], names[:2] + names[3:]):
        fedmatch.annotate(data := anndata.AnnData(obs=pd.DataFrame(index=subset)), path)
        assert data.obs["match_pair"].tolist() == list(map(names.index, subset))


def test_export_of_an_earlier_release_with_row_numbers_annotates_no_subset(tmp_path):
    create_result(["0", "1", "2"]).write_h5ad(tmp_path / "result.h5ad")
    with pytest.raises(InputError, match="not exactly the result's 3"):
        fedmatch.annotate(anndata.AnnData(obs=pd.DataFrame(index=["0", "1"])), tmp_path / "result.h5ad")


def test_two_results_fit_into_one_object_under_their_keys(result_path, tmp_path):
    other, data = create_result(["c", "a"]), anndata.AnnData(obs=pd.DataFrame({"south_local": [7]}, index=["a"]))
    other.obs["match_label"] = pd.Categorical([None, None], ["T"])
    other.obsm["match_imputed"] = pd.DataFrame({"GNLY": [1.0, 2.0]}, other.obs_names)
    other.write_h5ad(tmp_path / "other.h5ad")
    fedmatch.annotate(data, result_path)
    fedmatch.annotate(data, tmp_path / "other.h5ad", key_added="south", missing_label="none")
    assert data.obs.to_dict("list") == {
        "south_local": [7],
        "match_pair": [0],
        "south_pair": [1],
        "south_label": ["none"],
    }
    assert set(data.obsm) == {"spatial", "X_match", "X_south", "south_imputed"}
    data.write_h5ad(tmp_path / "data.h5ad")
    fedmatch.annotate(data := anndata.read_h5ad(tmp_path / "data.h5ad"), result_path, key_added="south")
    assert data.obs.to_dict("list") == {"south_local": [7], "match_pair": [0], "south_pair": [0]}
    assert (set(data.obsm), set(data.uns)) == ({"spatial", "X_match", "X_south"}, {"match", "south"})


@pytest.mark.parametrize(
    ("key", "cause"),
    [("cell", r"obs\['cell_pair'\]"), ("pca", r"obsm\['X_pca'\]"), ("log1p", r"uns\['log1p'\]"), ("a/b", "letters")],
)
def test_key_that_would_replace_own_fields_is_refused(result_path, key, cause):
    data = anndata.AnnData(obs=pd.DataFrame({"cell_pair": [7]}, index=["a"]), uns={"log1p": {"base": 2}})
    data.obsm["X_pca"] = np.ones((1, 2))
    with pytest.raises(InputError, match=cause):
        fedmatch.annotate(data, result_path, key_added=key)
    assert (data.obs.to_dict("list"), list(data.obsm), list(data.uns)) == ({"cell_pair": [7]}, ["X_pca"], ["log1p"])


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"obs": pd.DataFrame({"match_pair": ["pair A"]}, ["b"])}, r"obs\['match_pair'\]"),
        ({"obsm": {"X_match": np.ones((1, 2))}}, r"obsm\['X_match'\]"),
        ({"obsm": {"match_imputed": np.ones((1, 2))}}, r"obsm\['match_imputed'\]"),
        ({"uns": {"match": {"caliper": 0.2}}}, r"uns\['match'\]"),
    ],
)
def test_own_fields_under_the_default_key_are_refused_and_kept(result_path, fields, cause):
    data = anndata.AnnData(np.ones((1, 1)), **({"obs": pd.DataFrame(index=["b"])} | fields))
    expected = data.copy()
    with pytest.raises(InputError, match=f"{cause} of data"):
        fedmatch.annotate(data, result_path)
    with pytest.raises(InputError, match=f"{cause} of rna"):
        fedmatch.match(anndata.AnnData(np.eye(3)), data)
    assert data.obs.equals(expected.obs)
    assert (list(data.obsm), data.uns) == (list(expected.obsm), expected.uns)


def test_own_column_that_the_result_lacks_survives_repeated_annotations(result_path):
    data = anndata.AnnData(obs=pd.DataFrame({"match_label": ["case"]}, index=["b"]))
    for _ in range(2):
        fedmatch.annotate(data, result_path)
        assert data.obs.to_dict("list") == {"match_label": ["case"], "match_pair": [1]}


@pytest.mark.parametrize("entry", [{}, {"match": {"run_id": "0" * 24}}], ids=["concatenation", "export"])
def test_scored_labels_of_unknown_origin_are_replaced_only_by_name(result_path, tmp_path, entry):
    labels = {"match_label": "T", "match_label_score": 0.5, "match_label_type": "own", "match_label_type_score": 0.5}
    data = anndata.AnnData(obs=pd.DataFrame(labels | EARLIER_COLUMNS, index=["b"]), uns=dict(entry))
    expected = data.obs.copy()
    with pytest.raises(InputError, match=r"\['match_label_type'\].*rename them"):
        fedmatch.annotate(data, result_path)
    assert data.obs.equals(expected)
    result = create_result(["b"])
    result.obs["match_label_type"], result.obs["match_label_type_score"] = pd.Categorical(["B"]), 1.0
    result.write_h5ad(tmp_path / "labels.h5ad")
    fedmatch.annotate(data, tmp_path / "labels.h5ad")
    assert data.obs["match_label_type"].tolist() == ["B"]


@pytest.mark.parametrize("matrices", [{}, {"X_atlas": np.ones((1, 2))}], ids=["labels", "labels and embedding"])
def test_own_atlas_label_is_refused_before_any_field_is_added(tmp_path, matrices):
    result = create_result(["a", "b"])
    result.obs["atlas_label"], result.uns["atlas"] = pd.Categorical(["T", "B"]), {"researcher": "analyst"}
    result.write_h5ad(tmp_path / "result.h5ad")
    data = anndata.AnnData(obs=pd.DataFrame({"atlas_label": ["own"], "atlas_label_score": [0.5]}, index=["b"]))
    data.obsm.update(matrices)
    with pytest.raises(InputError, match=r"obs\['atlas_label'\]"):
        fedmatch.annotate(data, tmp_path / "result.h5ad")
    assert data.obs.to_dict("list") == {"atlas_label": ["own"], "atlas_label_score": [0.5]}


@pytest.mark.parametrize("argument", [{"result_path": anndata.AnnData()}, {"run_id": 3}, {"missing_label": 0}])
def test_argument_of_a_wrong_type_is_named(result_path, argument):
    with pytest.raises(InputError, match=f"{next(iter(argument))} must be"):
        fedmatch.annotate(anndata.AnnData(obs=pd.DataFrame(index=["b"])), **({"result_path": result_path} | argument))


def test_object_with_thousands_of_imputed_genes_can_be_saved(tmp_path):
    result, genes = create_result(["a", "b"]), [f"G{number}" for number in range(5000)]
    result.obsm["match_imputed"] = pd.DataFrame(np.arange(10_000.0).reshape(2, -1), result.obs_names, genes)
    write_hdf5_file(tmp_path / "result.h5ad", lambda file: anndata.io.write_elem(file, "/", result), libver="latest")
    with pytest.warns(UserWarning, match="imputed_names"):
        fedmatch.annotate(data := anndata.AnnData(obs=pd.DataFrame(index=["b"])), tmp_path / "result.h5ad")
    data.write_h5ad(tmp_path / "data.h5ad")
    saved = anndata.read_h5ad(tmp_path / "data.h5ad")
    assert list(saved.uns["match"]["imputed_names"]) == genes
    assert saved.obsm["match_imputed"].tolist() == [list(range(5000, 10_000))]
