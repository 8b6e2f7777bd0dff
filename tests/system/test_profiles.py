"""The profiles of all genes and markers, from the request to the export, on real processes."""

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError, PolicyError
from fedmatch.releases.selection import create_selection
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import read_releases
from fedmatch.synthetic.truth import get_links
from fedmatch.synthetic.writer import simulate_pair
from tests.privacy.consortium import run_command as run_in_process
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.release_cluster import change_policy, complete_run, get_directory, serve_files

MARKERS, GENES = (list(names[:4]) for names in zip(*get_links(), strict=True))


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    simulate_pair(directory := tmp_path_factory.mktemp("profiles") / "data", 4000, 1, "balanced", thread_count=1)
    return directory


@pytest.fixture(scope="module")
def cluster(data_directory):
    with serve_files(data_directory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return fedmatch.Client(cluster.directory)


@pytest.fixture(scope="module")
def run_id(cluster, client):
    run_id = complete_run(client)
    output = run_command("run", "impute-genes", run_id, "--cluster", cluster.directory, "--all").stdout
    assert "site export --genes" in output
    run_command("run", "impute-proteins", run_id, "--cluster", cluster.directory)
    return run_id


def load_imputed(directory, run_id, **names):
    return load_result(directory, run_id, selection=create_selection(**names)).obsm["match_imputed"]


def list_entries(cluster, site, kind):
    return [entry for entry in read_audit_entries(load_layout(get_directory(cluster, site))) if entry.kind == kind]


@pytest.mark.parametrize(("side", "option"), [("protein", "genes"), ("rna", "markers")])
def test_imputed_values_follow_the_measurements_of_the_same_types(cluster, run_id, data_directory, side, option):
    other = anndata.read_h5ad(data_directory / f"{'rna' if side == 'protein' else 'protein'}.h5ad")
    cells, names = anndata.read_h5ad(data_directory / f"{side}.h5ad"), GENES if side == "protein" else MARKERS
    fedmatch.annotate(cells, get_directory(cluster, side), run_id, **{option: names})
    imputed = cells.obsm["match_imputed"]
    assert imputed.isna().eq(cells.obs["match_pair"] < 0, axis=0).all(axis=None)
    expected = np.log1p(other[:, names].to_df().astype(float)).groupby(other.obs["label"], observed=True).mean()
    assert imputed.corrwith(expected.loc[cells.obs["label"]].set_axis(cells.obs_names)).min() > 0.7
    assert cells.uns["match"][f"imputed_{option}"].equals(cells.uns["match"]["profiles"].loc[names])


def test_export_expands_only_what_it_asks_for_and_reports_an_absent_gene(cluster, run_id, tmp_path):
    directory = get_directory(cluster, "protein")
    plain = load_result(directory, run_id)
    assert "match_imputed" not in plain.obsm and len(plain.uns["match"]["profiles"]) > 3000
    (tmp_path / "sets.gmt").write_text(f"T/NK\t\t{GENES[0]}\t{GENES[1]}\tMISSING1\t\r\nnone\tna\tMISSING2\r\n")
    options = "--genes", f"{GENES[0]},NOSUCH", "--genes", GENES[1].lower(), "--gene-sets", tmp_path / "sets.gmt"
    frames = {}
    for suffix, read in {"csv": pd.read_csv, "parquet": pd.read_parquet}.items():
        path = tmp_path / f"cells.{suffix}"
        run_in_process("site", "export", run_id, "--directory", directory, "--output", path, *options)
        frames[suffix] = read(path).filter(like="imputed_").to_numpy()
    path = tmp_path / "cells.h5ad"
    warnings = run_command("site", "export", run_id, "--directory", directory, "--output", path, *options).stderr
    assert "were not sent: NOSUCH, none" in warnings and "2 gene(s) without a profile: MISSING1, MISSING2" in warnings
    imputed = anndata.read_h5ad(path).obsm["match_imputed"]
    assert list(imputed) == [GENES[0], "NOSUCH", GENES[1].lower(), "T_NK", "none"]
    assert imputed[["NOSUCH", "none"]].isna().all(axis=None) and imputed["T_NK"].notna().mean() > 0.9
    np.testing.assert_allclose(imputed["T_NK"], imputed.iloc[:, [0, 2]].mean(axis=1), rtol=1e-5)
    for values in frames.values():
        np.testing.assert_allclose(values, imputed, rtol=1e-6)
    result = load_result(directory, run_id, selection=create_selection("*"))
    everything, warning = result.obsm["match_imputed"], result.uns["match"]["gene_warning"]
    assert " more" in warning and len(warning) < 5000
    assert everything.shape[1] == len(plain.uns["match"]["profiles"])
    assert everything[GENES[0]].equals(imputed[GENES[0]])


def test_selection_without_its_profiles_names_the_command(cluster, run_id):
    with pytest.raises(InputError, match="run impute-proteins"):
        load_imputed(get_directory(cluster, "protein"), run_id, markers="*")
    with pytest.raises(InputError, match="run impute-genes --all"):
        load_imputed(get_directory(cluster, "rna"), run_id, gene_sets={"T": GENES})


@pytest.mark.parametrize(("side", "kind"), [("rna", "gene_profiles"), ("protein", "marker_profiles")])
def test_policy_selects_the_features_and_the_dry_run_predicts_the_audit_entry(cluster, client, side, kind):
    run_id, names = complete_run(client), GENES if side == "rna" else MARKERS
    request = client.impute_genes if side == "rna" else client.impute_proteins
    partner, count = "protein" if side == "rna" else "rna", len(list_entries(cluster, side, kind))
    with change_policy(cluster, side, **{f"released_{kind}": ()}), pytest.raises(PolicyError, match=f"released_{kind}"):
        request(run_id)
    assert len(list_entries(cluster, side, kind)) == count
    with change_policy(cluster, side, **{f"released_{kind}": (*names, "absent")}):
        request(run_id)
        options = "--directory", get_directory(cluster, side), "--researcher", "researcher", "--partner", partner
        predicted = run_json_command("site", "dry-run", "cells", *options, "--release", kind)[-1]
    entry = list_entries(cluster, side, kind)[-1]
    assert (predicted["kind"], predicted["recipient"]) == (kind, entry.recipient) == (kind, partner)
    assert set(predicted["names"]) == set(entry.names) == set(names)
    assert list(predicted["content"]) == list(entry.content)
    assert set(load_result(get_directory(cluster, partner), run_id).uns["match"]["profiles"].index) == set(names)


def test_all_genes_take_under_a_megabyte(cluster, run_id):
    (entry,) = (entry for entry in list_entries(cluster, "rna", "gene_profiles") if entry.run_id == run_id)
    assert entry.byte_count / len(entry.names) * 5000 < 10**6
    assert "more, which --json lists" in run_in_process("site", "audit", "--directory", get_directory(cluster, "rna"))


def test_backup_holds_the_profiles(cluster, client, run_id, tmp_path):
    directory, restored = get_directory(cluster, "protein"), tmp_path / "site"
    run_in_process("backup", "--directory", directory, "--output", tmp_path / "site.zip")
    run_in_process("restore", tmp_path / "site.zip", "--directory", restored, "--mirror", tmp_path / "mirror")
    version = client.get_status(run_id).version
    ((original,), (copy,)) = (read_releases(load_layout(path), run_id, version) for path in (directory, restored))
    assert copy.request.kind == "gene_profiles" and copy.read_content() == original.read_content()


def test_withdrawal_ends_the_releases_and_removal_deletes_them(cluster, client, run_id, data_directory):
    directory = get_directory(cluster, "rna")
    donors = anndata.read_h5ad(data_directory / "rna.h5ad").obs["donor"]
    before = load_imputed(directory, run_id, markers=MARKERS)
    cache_directory = load_layout(directory).column_directories[0]
    assert list(cache_directory.glob("*/_features-*"))
    run_in_process("site", "withdraw", "--directory", directory, "--dataset", "cells", "--donor", donors.iloc[0])
    assert not list(cache_directory.glob("*/_features-*"))
    after = load_imputed(directory, run_id, markers=MARKERS)  # The embedding has lost the donor's cells too.
    assert after.index.equals(donors.index[donors != donors.iloc[0]]) and after.corrwith(before).min() > 0.99
    with pytest.raises(InputError, match="withdrawn"):
        client.impute_genes(run_id)
    wait_until(lambda: "notice" in load_result(get_directory(cluster, "protein"), run_id).uns["match"])
    layouts = [load_layout(get_directory(cluster, side)) for side in ("protein", "rna")]
    paths = [root / "releases" / run_id for item in layouts for root in (item.data_directory, item.mirror_directory)]
    assert all(path.exists() for path in paths)
    client.remove_run(run_id)
    wait_until(lambda: not any(path.exists() for path in paths))
