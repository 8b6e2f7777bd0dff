"""`fedmatch.match` on AnnData objects."""

import random
import tempfile

import anndata
import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csc_matrix

import fedmatch
from fedmatch.errors import InputError, RunError
from tests.system.commands import run_command, run_json_command

SIDES = ("protein", "rna")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("api") / "data"
    run_command("simulate", "--cells", 3000, "--seed", 1, "--output", directory)
    for side in SIDES:
        data = anndata.read_h5ad(directory / f"{side}.h5ad")
        data.obs[f"{side}_type"] = pd.read_csv(directory / f"{side}_labels.csv", index_col=0)["label"]
        data.write_h5ad(directory / f"{side}.h5ad")
    return directory


@pytest.fixture
def objects(directory):
    return [anndata.read_h5ad(directory / f"{side}.h5ad") for side in SIDES]


@pytest.fixture(scope="module")
def default_version(directory):
    return fedmatch.match(*(anndata.read_h5ad(directory / f"{side}.h5ad") for side in SIDES)).version


def test_every_field_equals_the_commands(directory, objects, tmp_path):
    protein, rna = objects
    where = "protein_type=" + ",".join(protein.obs["protein_type"].value_counts().index[:4])
    genes = ["CD4", rna.var_names[np.asarray(rna.X.sum(axis=0)).argmax()]]
    status = run_json_command(
        *("match", "--protein", directory / "protein.h5ad", "--rna", directory / "rna.h5ad", "--output", tmp_path),
        *("--links", directory / "links.csv", "--seed", 3, "--sample-size", 200, "--protein-where", where),
        *("--protein-lineages", "T,NK,B,myeloid", "--rna-lineages", "T,NK", "--rna-lineages", "B,myeloid"),
        *("--protein-donor-column", "donor", "--rna-donor-column", "donor"),
        *("--transfer-label", "rna_type", "--transfer-label", "protein_type", "--impute-genes", ",".join(genes)),
    )
    summary = fedmatch.match(
        protein,
        rna,
        links=pd.read_csv(directory / "links.csv"),
        seed=3,
        sample_size=200,
        protein_where=where,
        protein_lineages="T,NK,B,myeloid",
        rna_lineages=["T", "NK", "B", "myeloid"],
        protein_donor_column="donor",
        rna_donor_column="donor",
        transfer_labels=["rna_type", "protein_type"],
        impute_genes=genes,
    )
    assert (summary.state, summary.version, summary.warning) == ("succeeded", status["version"], None)
    for side, data in zip(SIDES, objects, strict=True):
        expected = anndata.read_h5ad(tmp_path / f"{side}.h5ad")
        assert "match_label" in expected.obs
        for name in expected.obs:
            assert data.obs[name].astype(str).tolist() == expected.obs[name].astype(str).tolist()
        for key in expected.obsm:
            np.testing.assert_array_equal(data.obsm[key], expected.obsm[key])
        assert data.uns["match"]["spec"] == expected.uns["match"]["spec"]
        data.write_h5ad(tmp_path / "annotated.h5ad")
    assert list(protein.obsm["match_imputed"]) == genes
    assert protein.obs["match_label"].isna().any()

    fedmatch.annotate(protein, tmp_path / "protein.h5ad", missing_label="unassigned")
    for name in ("match_label", "match_label_rna_type"):
        assert (protein.obs[name] == "unassigned").equals(protein.obs["match_label_score"].isna())
        assert protein.obs[name].value_counts().min() > 0


def test_function_and_command_warn_of_a_withheld_gene(directory, objects, tmp_path):
    protein, rna = objects
    rna.X = rna.X.multiply(rna.var_names != (gene := rna.var_names[-1])).tocsr()
    rna.write_h5ad(tmp_path / "input.h5ad")
    with pytest.warns(UserWarning, match=f"These are NaN, because .*: {gene}") as caught:
        fedmatch.match(protein, rna, impute_genes=gene)
    assert protein.obsm["match_imputed"][gene].isna().all()
    assert protein.uns["match"]["imputed_genes"]["status"].to_dict() == {gene: "withheld"}
    paths = ("--protein", directory / "protein.h5ad", "--rna", tmp_path / "input.h5ad", "--output", tmp_path / "output")
    assert str(caught[-1].message) in run_command("match", *paths, "--impute-genes", gene).stderr


def test_cell_metadata_gives_donors_and_labels_to_the_command_and_the_function(directory, objects, tmp_path):
    protein, rna = objects
    table = rna.obs[["donor", "rna_type"]].set_axis(["person", "state"], axis=1)
    table[::-1].to_csv(tmp_path / "cells.csv")
    status = run_json_command(
        *("match", "--protein", directory / "protein.h5ad", "--rna", directory / "rna.h5ad", "--output", tmp_path),
        *("--rna-cell-metadata", tmp_path / "cells.csv", "--rna-donor-column", "person", "--transfer-label", "state"),
    )
    summary = fedmatch.match(
        protein,
        rna,
        rna_cell_metadata=tmp_path / "cells.csv",
        rna_donor_column="person",
        transfer_labels=["state", "rna_type"],
    )
    assert summary.version == status["version"]
    for labels in (protein.obs["match_label_state"], anndata.read_h5ad(tmp_path / "protein.h5ad").obs["match_label"]):
        assert labels.astype(str).tolist() == protein.obs["match_label_rna_type"].astype(str).tolist()


def test_layers_views_and_unusual_columns_give_the_same_matching(objects, default_version):
    protein, rna = objects
    rna.layers["counts"], rna.X = csc_matrix(rna.X), None
    columns = {"date": pd.Timestamp(0), "mixed": [1, "a", None] * 1000, "CD4/CD8": 0.5, "text": "a", "empty": None}
    protein.obs = protein.obs.assign(**columns, nullable=pd.array([1, None] * 1500, "Int64"))
    protein.uns["model"] = object()
    view = protein[:]
    assert fedmatch.match(view, rna, rna_layer="counts").version == default_version
    pd.testing.assert_frame_equal(view.obs[protein.obs.columns], protein.obs)


def test_proteins_in_obsm_keep_a_marker_whose_name_has_a_slash(objects):
    protein, rna = objects
    table = protein.to_df().set_axis(rna.obs_names)
    table["TCR a/b"] = table["CD3"] + table["CD28"]
    combined = anndata.AnnData(rna.X, var=rna.var.assign(_index="x"), obs=rna.obs, obsm={"protein": table})
    summary = fedmatch.match(combined, rna)
    assert "TCR a_b" in {*summary.unlinked_markers, *(link.protein for link in summary.links)}


def test_backed_objects_give_the_same_matching(directory, default_version):
    objects = [anndata.read_h5ad(directory / f"{side}.h5ad", backed="r") for side in SIDES]
    assert fedmatch.match(*objects).version == default_version
    for data in objects:
        assert "match_pair" in data.obs
        data.file.close()


def test_inconclusive_run_raises_unless_it_is_accepted(directory, objects):
    table = pd.read_csv(directory / "links.csv")
    links = list(zip(table["protein"], random.Random(1).sample(list(table["gene"]), len(table)), strict=True))
    with pytest.raises(InputError, match=r"contradict the built-in table.*accept_conflicting_links=True"):
        fedmatch.match(*objects, links=links, accept_inconclusive=True)
    with pytest.raises(RunError, match=r"inconclusive.*accept_inconclusive=True"):
        fedmatch.match(*objects, links=links, accept_conflicting_links=True)
    assert not any("match" in data.uns or "match_pair" in data.obs for data in objects)
    with pytest.warns(UserWarning, match="inconclusive"):
        summary = fedmatch.match(*objects, links=links, accept_inconclusive=True, accept_conflicting_links=True)
    assert summary.warning in repr(summary)
    assert [data.uns["match"]["warning"] for data in objects] == [summary.warning] * 2


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ({"rna": "rna.h5ad"}, "rna must be an AnnData object, got str"),
        ({"links": pd.DataFrame({"marker": ["CD4"]})}, "columns protein and gene"),
        ({"links": [("CD4", None)]}, "a marker's and a gene's name"),
        ({"links": [("CD4", "CD4")]}, "too few links.* more with links"),
        ({"transfer_labels": "missing"}, "annotation column 'missing'"),
        ({"impute_genes": "missing"}, "no gene named 'missing'"),
        ({"rna_where": "rna_type=missing"}, "column 'rna_type' cannot be used"),
        ({"rna_region": "rna_type=missing"}, "column 'rna_type' cannot be used"),
        ({"rna_layer": "missing"}, "cannot read the rna AnnData: it has no layer 'missing'"),
        ({"protein_scale": "linear"}, "protein data.*'linear'"),
        ({"seed": -1}, "seed"),
    ],
)
def test_invalid_argument_is_named_and_leaves_nothing(objects, options, expected_text, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with pytest.raises(InputError, match=expected_text):
        fedmatch.match(**dict(zip(SIDES, objects, strict=True)) | options)
    assert not any("match" in data.uns for data in objects)
    assert list(tmp_path.iterdir()) == []


def test_misspelled_filter_value_is_refused_before_the_preparation(objects, monkeypatch):
    monkeypatch.setattr("fedmatch.deploy.in_process.register_inputs", lambda *_: pytest.fail("preparation started"))
    with pytest.raises(InputError, match=r"no value 'B naiv'.*B naive"):
        fedmatch.match(*objects, rna_where="rna_type=B memory,B naiv")


def test_selected_cells_that_stay_unmatched_cause_a_warning(objects):
    protein, rna = objects
    for data in objects:
        data.obs["group"] = np.where(data.obs["label"].str.match("CD[48]"), "T", "other")
    with pytest.warns(UserWarning, match="protein cells that the filter selects") as caught:
        fedmatch.match(protein, rna, protein_where="group=T,other", rna_where="group=T")
    assert str(caught[0].message).startswith(f"{(protein.obs['match_pair'] < 0).sum():,} of the 3,000")
    fedmatch.match(protein, rna, protein_where="group=T", rna_where="group=T")
    assert not any("filter_warning" in data.uns["match"] for data in objects)


@pytest.mark.parametrize("side", SIDES)
def test_a_donor_column_changes_the_matching_and_must_exist(objects, default_version, side):
    assert fedmatch.match(*objects, **{f"{side}_donor_column": "donor"}).version != default_version
    with pytest.raises(InputError, match=f"{side} input.*patient"):
        fedmatch.match(*objects, **{f"{side}_donor_column": "patient"})


def test_backed_view_is_refused_before_either_object_changes(directory, objects):
    rna = anndata.read_h5ad(directory / "rna.h5ad", backed="r")
    with pytest.raises(InputError, match=r"rna\.to_memory"):
        fedmatch.match(objects[0], rna[:2500])
    rna.file.close()
    assert "match_pair" not in objects[0].obs


@pytest.mark.filterwarnings("ignore:Transforming to str index")
def test_integer_index_mixed_categories_and_an_index_in_uns_are_accepted(objects):
    protein, rna = objects
    rna.obs.index = np.arange(rna.n_obs)
    rna.obs["plate"] = pd.Categorical([1, "1", None] * (rna.n_obs // 3))
    protein.uns["protein_names"] = protein.var_names
    fedmatch.match(protein, rna)
    assert all((data.obs["match_pair"] >= 0).mean() > 0.9 for data in objects)


def test_ambiguous_scale_names_only_the_parameter(objects):
    protein, rna = objects
    protein.X = np.vstack([protein.X[:1000], np.log1p(protein.X[1000:])])
    with pytest.raises(InputError, match=r'pass protein_scale="\w+"\. [^-]*(z-scored[^-]*)*$'):
        fedmatch.match(protein, rna)


def test_unknown_column_names_the_parameters(objects):
    protein, rna = objects
    protein.X = protein.X + 0.5
    protein.var_names = [*protein.var_names[:-2], "Area", "wobble"]
    with pytest.raises(InputError, match=r"are markers: .*'wobble'.*\. Pass keep_features for a marker"):
        fedmatch.match(protein, rna)


def test_large_inputs_are_prepared_outside_the_callers_process(objects, default_version, monkeypatch):
    monkeypatch.setattr("fedmatch.deploy.in_process._MIN_CHILD_PROCESS_CELL_COUNT", 6000)
    monkeypatch.delattr("fedmatch.site.commands.prepare.prepare_dataset")
    assert fedmatch.match(*objects).version == default_version
    objects[0].X = np.where(np.arange(3000)[:, None] == 2999, np.float32("nan"), objects[0].X)
    with pytest.raises(InputError, match=r"protein input: .*NaN"):
        fedmatch.match(*objects)
