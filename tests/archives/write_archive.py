"""Writes the archive of the installed release: the directories of a small consortium, and what its commands print.

Run it with the Python of the release, which the script uses only through its command line and `fedmatch.Client`:

    PYTHON tests/archives/write_archive.py tests/archives/VERSION.tar.xz

The scenarios are those of release 0.5.0. The data is synthetic, and the keys protect nothing.
"""

import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import anndata
import numpy as np
import pandas as pd

import fedmatch

CELL_COUNT = 2000
SIDES = ("protein", "rna")
ROLES = {"server-1": "server", "server-2": "server", "shard-1": "shard", "protein": "site", "rna": "site"}
POLICY = """\
researchers = ["researcher"]
partners = ["*"]
datasets = ["cells"]
linkable_features = ["*", "built-in"]
released_labels = ["*"]
released_genes = ["*"]
min_metacell_size = 10
format_version = 2

[dataset.table]
min_metacell_donors = 1
"""
TUMOUR_LINEAGES = "T,NK,B,myeloid,epithelial,endothelial,stromal"


def run_command(*arguments, check=True):
    command = [sys.executable, "-m", "fedmatch", *map(str, arguments)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout


def wait_until(condition):
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def simulate_cells(cell_count):
    """Return the protein cells, the RNA cells with few genes, and the links."""
    with tempfile.TemporaryDirectory() as simulated:
        run_command("simulate", "--cells", cell_count, "--seed", 1, "--output", simulated)
        protein, rna = (anndata.read_h5ad(Path(simulated, f"{side}.h5ad")) for side in SIDES)
        links = list(pd.read_csv(Path(simulated, "links.csv")).itertuples(index=False, name=None))
    frequent_genes = rna.var_names[np.argsort(-rna.X.getnnz(axis=0), kind="stable")[:150]]
    return protein, rna[:, rna.var_names.isin([*frequent_genes, *(gene for _, gene in links)])].copy(), links


def write_sources(directory):
    """Write small sources, each with one cell without counts, and return the links."""
    protein, rna, links = simulate_cells(2 * CELL_COUNT)
    biopsies = protein[3::10].copy()
    protein, table, rna, cohort = protein[::2].copy(), protein[1::10], rna[::2].copy(), rna[1::2].copy()
    cohort.obs["donor"] = [f"patient-{code}" for code in cohort.obs["donor"].cat.codes]
    protein.X[7] = 0
    rna.X.data[rna.X.indptr[7] : rna.X.indptr[8]] = 0
    rna.obs["gaps"] = np.where(rna.obs["label"] == rna.obs["label"].value_counts().index[0], "=1+1", None)
    directory.mkdir()
    protein.write_h5ad(directory / "protein.h5ad")
    rna.write_h5ad(directory / "rna.h5ad")
    cohort.write_h5ad(directory / "cohort.h5ad")
    table.to_df().to_csv(directory / "protein.csv", index_label="cell")
    write_biopsies(directory, biopsies)
    write_tumours(directory)
    return links


def write_biopsies(directory, biopsies):
    """Write the same cells with ids and with pseudonyms, and the map between those."""
    codes = biopsies.obs["donor"].cat.codes
    for name, prefix in (("biopsies", "subject"), ("coded", "code")):
        biopsies.obs["donor"] = [f"{prefix}-{code}" for code in codes]
        biopsies.write_h5ad(directory / f"{name}.h5ad")
    rows = [(f"code-{code}", "default", f"subject-{code}") for code in sorted(set(codes))]
    pd.DataFrame(rows, columns=["donor", "cohort", "person"]).to_csv(directory / "map.csv", index=False)


def write_tumours(directory):
    """Write a pair in which each RNA donor's carcinoma has a profile of its own, unlike the normal epithelium."""
    with tempfile.TemporaryDirectory() as simulated:
        run_command("simulate", "--cells", 2400, "--seed", 1, "--scenario", "tumour", "--output", simulated)
        protein, rna = (anndata.read_h5ad(Path(simulated, f"{side}.h5ad")) for side in SIDES)
    is_named = ~rna.var_names.str.startswith("GENE")
    rna = rna[:, is_named | (np.arange(rna.n_vars) < 100)].copy()
    counts, donors = rna.X.toarray(), rna.obs["donor"].cat.codes.to_numpy()
    is_epithelial = (rna.obs["label"] == "Tumour").to_numpy()
    is_clonal = is_epithelial & (np.arange(rna.n_obs) % 4 > 0)
    rna.obs["label"] = np.where(is_epithelial & ~is_clonal, "Normal epithelium", rna.obs["label"])
    genes, random = np.flatnonzero(rna.var_names.str.startswith("GENE")), np.random.default_rng(1)
    profiles = random.lognormal(-1.2, 1.5, (donors.max() + 1, len(genes)))
    counts[np.ix_(is_clonal, genes)] = random.poisson(profiles[donors[is_clonal]])
    epithelial_genes = rna.var_names.get_indexer(["KRT8", "KRT18", "KRT19", "EPCAM"])
    counts[np.ix_(is_clonal, epithelial_genes)] = random.poisson(4, (is_clonal.sum(), len(epithelial_genes)))
    rna.X = type(rna.X)(counts)
    for side, cells in zip(SIDES, (protein, rna), strict=True):
        cells.obs["donor"] = [f"tumour-{code}" for code in cells.obs["donor"].cat.codes]
        cells.write_h5ad(directory / f"tumour-{side}.h5ad")


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def create_nodes(root, roles):
    """Create the nodes as the tutorial does, in the layout of `fedmatch cluster up`."""
    ports = {name: find_free_port() for name, role in roles.items() if role == "server"}
    servers = [option for name, port in ports.items() for option in ("--server", f"{name}=https://127.0.0.1:{port}")]
    authority = ("--authority", root / "authority")
    run_command("certs", "init", *authority)
    for name, role in (roles | {"researcher": "researcher"}).items():
        directory = root if role == "researcher" else root / "nodes" / name
        options = ("--port", ports[name]) if role == "server" else servers
        run_command("init", role, "--directory", directory, "--name", name, *options)
        bundle = directory / "bundle.pem"
        run_command(
            "certs", "sign", directory / "request.pem", *authority, "--name", name, "--role", role, "--output", bundle
        )
        run_command("certs", "install", bundle, "--directory", directory)
        bundle.unlink()
        config = (directory / "node.toml").read_text()
        config = re.sub(r"(?m)^round_deadline_seconds = .*\n", "", config)
        (directory / "node.toml").write_text("round_deadline_seconds = 10.0\n" + config)


def prepare_datasets(root):
    for side in SIDES:
        directory = root / "nodes" / side
        (directory / "policy.toml").write_text(POLICY)
        options = ("--directory", directory, "--side", side, "--name", "cells", "--donor-column", "donor")
        run_command("site", "prepare", root / "sources" / f"{side}.h5ad", *options, "--lineages", "T,NK,B,myeloid")
    options = ("--directory", root / "nodes" / "protein", "--side", "protein", "--name", "table", "--lineages", "none")
    run_command("site", "prepare", root / "sources" / "protein.csv", *options, "--metacells", 20)
    run_command("site", "remove-dataset", "table", *options[:2], check=False)  # No server confirms it yet.
    run_command("site", "prepare", root / "sources" / "protein.csv", *options)


def start_node(root, name, role):
    subcommand = ("site", "serve") if role == "site" else (role,)
    command = [sys.executable, "-m", "fedmatch", *subcommand, "--directory", root / "nodes" / name]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


@contextmanager
def run_nodes(root, roles):
    processes = {name: start_node(root, name, role) for name, role in roles.items()}
    try:
        yield processes
    finally:
        for process in processes.values():
            process.terminate()
            process.send_signal(signal.SIGCONT)
            process.wait()


def is_ready(client, **options):
    try:
        return all(len(client.plan_run(*SIDES, **options).links.links) for _ in range(8))
    except fedmatch.errors.FedmatchError:
        return False


def complete_runs(root, client, links):
    """Return the ids of ended runs of every kind, by name."""

    def complete_run(expected_state, **options):
        status = client.wait_for_run(client.submit_run(*SIDES, **options).run_id)
        assert status.state == expected_state, status
        return status.run_id

    markers, genes = zip(*links, strict=True)
    run_ids = {
        "released": complete_run("succeeded"),
        "succeeded": complete_run("succeeded", seed=1, sample_size=100),
        "failed": complete_run(
            "failed", links=zip(markers, genes[7:] + genes[:7], strict=True), accept_conflicting_links=True
        ),
        "refused": complete_run("refused", links=links[:4]),
        "filtered": complete_run("succeeded", rna_where=("gaps", ["=1+1"]), accept_inconclusive=True),
        "removed": complete_run("succeeded", seed=2),
        "removed_by_steward": complete_run("succeeded", seed=3),
    }
    for name in ("released", "removed", "removed_by_steward"):
        client.transfer_labels(run_ids[name], "gaps")
        client.transfer_labels(run_ids[name], "label")
    client.transfer_labels(run_ids["released"], "label", sender="protein")
    client.impute_genes(run_ids["released"], genes[:3])
    client.impute_genes(run_ids["released"], genes[2:5])
    client.remove_run(run_ids["removed"])
    wait_until(lambda: all(path.parent.name == "records" for path in root.glob(f"nodes/*/*/*/{run_ids['removed']}")))
    run_command("site", "remove-run", run_ids["removed_by_steward"], "--directory", root / "nodes" / "protein")
    return run_ids


def withdraw_donor(root, client):
    """Return the id of a run on a second RNA dataset, from which a donor is then withdrawn."""
    directory = root / "nodes" / "rna"
    options = ("--directory", directory, "--side", "rna", "--name", "cohort", "--donor-column", "donor")
    run_command("site", "prepare", root / "sources" / "cohort.h5ad", *options, "--lineages", "T,NK,B,myeloid")
    (directory / "policy.toml").write_text(POLICY.replace('["cells"]', '["cells", "cohort"]'))
    wait_until(lambda: is_ready(client, rna_dataset="cohort"))
    status = client.wait_for_run(client.submit_run(*SIDES, rna_dataset="cohort").run_id)
    assert status.state == "succeeded", status
    run_command("site", "withdraw", "--directory", directory, "--dataset", "cohort", "--donor", "patient-0")
    wait_until(lambda: all(client.get_status(status.run_id).notice for _ in range(8)))
    (directory / "policy.toml").write_text(POLICY)
    wait_until(lambda: is_ready(client))
    return {"withdrawn": status.run_id}


def match_tumours(root, client):
    """Return the id of a run whose RNA dataset keeps most of its carcinoma local, because of the donor floor."""
    datasets = {f"{side}_dataset": "tumour" for side in SIDES}
    for side in SIDES:
        directory = root / "nodes" / side
        options = ("--directory", directory, "--side", side, "--name", "tumour", "--donor-column", "donor")
        source = root / "sources" / f"tumour-{side}.h5ad"
        run_command("site", "prepare", source, *options, "--lineages", TUMOUR_LINEAGES)
        (directory / "policy.toml").write_text(POLICY.replace('["cells"]', '["cells", "tumour"]'))
    wait_until(lambda: is_ready(client, **datasets))
    status = client.wait_for_run(client.submit_run(*SIDES, **datasets).run_id)
    assert status.state == "succeeded", status
    for side in SIDES:
        (root / "nodes" / side / "policy.toml").write_text(POLICY)
    wait_until(lambda: is_ready(client))
    return {"tumour": status.run_id}


def withdraw_from_copies(root):
    """Withdraw a donor from "biopsies". That covers the dataset "coded", whose pseudonyms a map declares."""
    directory = root / "nodes" / "protein"
    map_options = ("--cohort", "trial", "--donor-map", root / "sources" / "map.csv")
    for name, declaration in (("biopsies", ()), ("coded", map_options)):
        options = ("--directory", directory, "--side", "protein", "--name", name, "--donor-column", "donor")
        run_command("site", "prepare", root / "sources" / f"{name}.h5ad", *options, "--lineages", "none", *declaration)
    run_command("site", "withdraw", "--directory", directory, "--dataset", "biopsies", "--donor", "subject-0")


def interrupt_runs(client, processes):
    """Return the ids of a cancelled run, and of a run that the RNA site's exit has paused after a committed round."""
    shard = processes["shard-1"]
    shard.send_signal(signal.SIGSTOP)
    cancelled = client.submit_run(*SIDES, seed=4).run_id
    client.cancel_run(cancelled)
    assert client.wait_for_run(cancelled).state == "cancelled"
    paused = client.submit_run(*SIDES, seed=5).run_id

    def advance_briefly():
        shard.send_signal(signal.SIGCONT)
        time.sleep(0.003)
        shard.send_signal(signal.SIGSTOP)
        return client.get_status(paused).rounds >= 2

    wait_until(advance_briefly)
    processes["rna"].kill()
    shard.send_signal(signal.SIGCONT)
    wait_until(lambda: client.get_status(paused).state == "paused")
    return {"cancelled": cancelled, "paused": paused}


def write_outputs(root, run_ids):
    """Write the exports, listings and backups of the stopped sites. A copy keeps their files unchanged."""
    output_directory = root / "expected"
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as copies:
        for side in SIDES:
            options = ("--directory", shutil.copytree(root / "nodes" / side, Path(copies, side)))
            run_command("site", "confirm-withdrawals", *options, "--yes")
            exports = [(name, "h5ad") for name in ("released", "succeeded", "filtered", "withdrawn", "tumour")]
            exports += [("removed_by_steward", "h5ad")] if side == "rna" else []
            exports += [("released", "csv"), ("released", "parquet")] if side == "protein" else []
            for name, suffix in exports:
                output = output_directory / f"{name}-{side}.{suffix}"
                run_command("site", "export", run_ids[name], *options, "--output", output)
            for listing in ("audit", "runs", "datasets"):
                output = output_directory / f"{listing}-{side}.json"
                output.write_text(run_command("site", listing, *options, "--json"))
            run_command("backup", *options, "--output", output_directory / f"backup-{side}.zip")


def remove_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def pack_directory(root, archive_path, **description):
    (root / "archive.json").write_text(json.dumps({"directory": str(root)} | description))
    with tarfile.open(archive_path, "w:xz", preset=9) as archive:
        archive.add(root, ".", filter=remove_owner)


def write_archive(archive_path):
    with tempfile.TemporaryDirectory(prefix="fedmatch-archive-") as name:
        root = Path(name)
        links = write_sources(root / "sources")
        create_nodes(root, ROLES)
        prepare_datasets(root)
        with run_nodes(root, ROLES) as processes:
            client = fedmatch.Client(root)
            wait_until(lambda: is_ready(client))
            run_ids = complete_runs(root, client, links) | withdraw_donor(root, client)
            run_ids |= match_tumours(root, client)
            withdraw_from_copies(root)
            run_ids |= interrupt_runs(client, processes)
            versions = {name: client.get_status(run_id).version for name, run_id in run_ids.items()}
        write_outputs(root, run_ids)
        pack_directory(root, archive_path, roles=ROLES, run_ids=run_ids, versions=versions, links=links)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]))
