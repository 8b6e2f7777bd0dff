"""Adds atlas commands and nodes of an earlier release to the cluster of ../core/harness.py."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "core"))

import anndata
import harness
from harness import RESEARCHER, require_value, run_command, run_scenario, wait_until

__all__ = ["RESEARCHER", "harness", "require_value", "run_command", "run_scenario", "wait_until"]

FOUR_SITES = "protein-1", "rna-1", "protein-2", "rna-2"


def print_result(title, result):
    print(f"{title}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-700:]}")
    return result


def run_atlas_command(cluster, *arguments):
    result = cluster.run_researcher("atlas", *arguments, check=False)
    return print_result(f"atlas {' '.join(map(str, arguments))}", result)


def create_atlas(cluster, name="blood", **options):
    client = cluster.create_client()
    client.submit_atlas(name, "label", **options)
    status = client.wait_for_atlas(name, timeout_seconds=300)
    require_value(status.state == "succeeded", f"atlas {name} is {status.state}: {status.reason}")
    return status


def export_map(cluster, name="blood"):
    (path := cluster.root / "map.h5ad").unlink(missing_ok=True)
    return run_atlas_command(cluster, "export", name, "--output", path)


def export_cells(cluster, site, *options):
    result, cells = cluster.export_result(site, *options)
    print_result(f"site export {' '.join(options)} at {site}", result)
    return result, cells


def edit_source(cluster, site, edit):
    """Apply `edit` to the AnnData of the site's source, and repeat `site prepare`."""
    edit(cells := anndata.read_h5ad(cluster.get_source(site)))
    cells.write_h5ad(cluster.get_source(site))
    print_result(f"site prepare at {site}", cluster.prepare_dataset(site))
    time.sleep(3)


def replace_key(cluster, name, role):
    """Follow docs/certificates.md for a lost key."""
    authority, directory = cluster.directory / "authority", cluster.get_directory(name)
    run_command("certs", "revoke", "--authority", authority, "--name", name)
    for server in cluster.servers:
        run_command("certs", "install-crl", authority / "crl.pem", "--directory", cluster.get_directory(server))
    (directory / "key.pem").unlink()
    (bundle := cluster.root / "bundle.pem").unlink(missing_ok=True)
    identity = "--name", name, "--role", role
    run_command("certs", "request", "--directory", directory, *identity)
    run_command("certs", "sign", directory / "request.pem", "--authority", authority, *identity, "--output", bundle)
    run_command("certs", "install", bundle, "--directory", directory)
    time.sleep(4)


def delete_server_state(cluster, server):
    """Keep only the credentials and the configuration of a stopped server."""
    for path in cluster.get_directory(server).iterdir():
        if path.suffix != ".pem" and path.name != "node.toml":
            cluster.delete_directory(path)
