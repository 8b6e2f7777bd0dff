"""Writes the archive of a consortium of four sites with batches, persons, profiles and atlases.

    PYTHON tests/archives/write_atlases.py tests/archives/0.5.0-atlases.tar.xz

`PYTHON` is that of the release. `archive.extract_atlases` describes the content.
"""

import shutil
import signal
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from write_archive import create_nodes, pack_directory, run_command, run_nodes, simulate_cells, wait_until

import fedmatch

SITES = ("protein-1", "protein-2", "rna-1", "rna-2")
ROLES = {f"server-{number}": "server" for number in (1, 2, 3)} | {"shard-1": "shard"} | dict.fromkeys(SITES, "site")
POLICY = """\
format_version = 3
researchers = ["researcher"]
partners = ["*"]
datasets = ["cells"]
linkable_features = ["*", "built-in"]
released_labels = ["label"]
released_genes = ["*"]
released_gene_profiles = ["*"]
released_marker_profiles = ["*"]
atlas_embedding = true
atlas_populations = true
atlas_profiles = true
"""
MARKERS, GENES = ("CD3", "CD19"), ("CD3E", "CD19")


def write_sources(directory):
    protein, rna, links = simulate_cells(4800)
    directory.mkdir()
    for index, site in enumerate(SITES):
        cells = (protein if site.startswith("protein") else rna)[index % 2 :: 2].copy()
        numbers = np.arange(cells.n_obs) % 8 + 1
        cells.obs["donor"] = [f"P{number}" for number in numbers]
        cells.obs["consent"] = np.where(np.arange(cells.n_obs) % 25, "yes", "no")
        if site == "protein-1":
            cells[numbers > 5].copy().write_h5ad(directory / "batch.h5ad")
            cells = cells[numbers <= 5].copy()
        cells.write_h5ad(directory / f"{site}.h5ad")
        if site == "rna-1":
            cells.obs["donor"] = np.array(["A", "A", "S3", "S4", "S5", "S6", "S7", "S8"])[numbers - 1]
            cells[:800].copy().write_h5ad(directory / "pooled.h5ad")
    rows = [("A" if number <= 2 else f"S{number}", "default", f"P{number}") for number in range(1, 9)]
    pd.DataFrame(rows, columns=["donor", "cohort", "person"]).to_csv(directory / "map.csv", index=False)
    return links


def prepare_source(root, site, source_name, dataset, *options):
    source, directory = root / "sources" / f"{source_name}.h5ad", root / "nodes" / site
    run_command("site", "prepare", source, "--directory", directory, "--name", dataset, *options)


def prepare_datasets(root):
    options = ("--donor-column", "donor", "--exclude", "consent=no", "--lineages", "T,NK,B,myeloid")
    for site in SITES:
        (root / "nodes" / site / "policy.toml").write_text(POLICY)
        prepare_source(root, site, site, "cells", "--side", site.partition("-")[0], *options)
    map_options = ("--cohort", "trial", "--donor-map", root / "sources" / "map.csv")
    prepare_source(root, "rna-1", "pooled", "pooled", "--side", "rna", *options, *map_options)


def list_digests(client):
    try:
        return {dataset.digest for dataset in client.list_datasets().values()}
    except fedmatch.errors.FedmatchError:
        return set()


def wait_for_datasets(client, outdated_digests, new_count):
    wait_until(lambda: all(len(list_digests(client) - outdated_digests) == new_count for _ in range(12)))


def complete_atlas(client, name):
    status = client.wait_for_atlas(name, timeout_seconds=300)
    assert status.state == "succeeded", status


def write_atlases(root, client, processes):
    """Return the ids of the runs that are no part of an atlas, by name."""
    client.submit_atlas("immune", "label")
    complete_atlas(client, "immune")
    digests = list_digests(client)
    prepare_source(root, "protein-1", "batch", "cells", "--add")
    run_command("site", "withdraw", "--directory", root / "nodes" / "rna-1", "--dataset", "cells", "--donor", "P1")
    wait_for_datasets(client, digests, 2)
    client.update_atlas("immune", label_map={"B naive": "B", "B memory": "B", "MAIT": None})
    complete_atlas(client, "immune")
    client.load_atlas_map("immune", genes=GENES, markers=MARKERS).write_h5ad(root / "expected" / "map.h5ad")

    pair = ("protein-2", "rna-2")
    client.submit_atlas("removed", "label", datasets=pair, seed=1)
    complete_atlas(client, "removed")
    client.remove_atlas("removed")
    run_id = client.submit_run(*pair, seed=2).run_id
    assert client.wait_for_run(run_id).state == "succeeded"
    client.impute_genes(run_id)
    client.impute_proteins(run_id)

    processes["shard-1"].send_signal(signal.SIGSTOP)
    client.submit_atlas("cancelled", "label", datasets=pair, seed=3)
    client.cancel_atlas("cancelled")
    assert client.wait_for_atlas("cancelled").state == "cancelled"
    client.submit_atlas("unfinished", "label", datasets=pair, seed=4)
    (root / "expected" / "atlases.json").write_text(run_command("atlas", "list", "--cluster", root, "--json"))
    return {"profiles": run_id}


def write_outputs(root, run_ids):
    """Write the exports, listings and backups of the stopped sites. A copy keeps their files unchanged."""
    output_directory = root / "expected"
    with tempfile.TemporaryDirectory() as copies:
        for site in SITES:
            options = ("--directory", shutil.copytree(root / "nodes" / site, Path(copies, site)))
            run_command("site", "confirm-withdrawals", *options, "--yes")
            exports = {f"version-{number}": ("--atlas", "immune", "--atlas-version", number) for number in (1, 2)}
            if site.endswith("-2"):
                exports["profiles"] = (run_ids["profiles"], "--markers" if site == "rna-2" else "--genes", "*")
            for name, arguments in exports.items():
                output = output_directory / f"{name}-{site}.h5ad"
                run_command("site", "export", *arguments, *options, "--offline", "--output", output)
            for listing in ("audit", "runs", "datasets", "donors", "atlases"):
                output = output_directory / f"{listing}-{site}.json"
                output.write_text(run_command("site", listing, *options, "--json"))
            if site.endswith("-1"):
                run_command("backup", *options, "--output", output_directory / f"backup-{site}.zip")


def write_archive(archive_path):
    with tempfile.TemporaryDirectory(prefix="fedmatch-archive-") as name:
        (root := Path(name)).joinpath("expected").mkdir()
        links = write_sources(root / "sources")
        create_nodes(root, ROLES)
        prepare_datasets(root)
        with run_nodes(root, ROLES) as processes:
            wait_for_datasets(client := fedmatch.Client(root), set(), len(SITES))
            run_ids = write_atlases(root, client, processes)
            versions = {name: client.get_status(run_id).version for name, run_id in run_ids.items()}
            for site in SITES:  # The shard resumes when it is stopped, and must not finish the last atlas.
                processes[site].terminate()
                processes[site].wait()
        write_outputs(root, run_ids)
        pack_directory(root, archive_path, roles=ROLES, run_ids=run_ids, versions=versions, links=links)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]))
