"""Extracts the directories that an earlier release wrote, so that the current code can open them."""

import json
import re
import sys
import tarfile
from collections import deque
from dataclasses import dataclass
from pathlib import Path

import anndata

from fedmatch.checksums import append_checksum, has_valid_checksum
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory, get_start_arguments
from fedmatch.deploy.ports import PortReservations
from fedmatch.pki.authority import create_authority, issue_node
from fedmatch.pki.identity import CA_FILE
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.continuity import write_ctime_marker

RELEASES = ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0")


@dataclass(frozen=True)
class Archive:
    """A stopped consortium: the sites protein and rna, server-1, server-2 and shard-1.

    `directory` is also the researcher's. It holds the source files in sources/, and in expected/ the exports and the
    output of `site audit`, `site runs` and `site datasets`. Both sites publish the dataset "cells"; the protein site
    also has the unpublished "table". The runs are:

    - released: both sites hold the labels "label", and the protein site also "gaps" and five genes
    - succeeded, failed, refused, cancelled
    - removed: by its researcher
    - removed_by_steward: at the protein site only
    - paused: the RNA site was killed after the second round

    From 0.2.0 on, expected/ also has a backup of each site, and there are two more runs:

    - filtered: by the RNA site's column "gaps"
    - withdrawn: on the unpublished RNA dataset "cohort", from which the donor "patient-0" was then withdrawn

    From 0.4.0 on, there are further unpublished datasets:

    - "tumour" at both sites, with the succeeded run "tumour". The donor floor keeps all 303 RNA cells with the label
      "Tumour" local, while the normal epithelium is shared
    - "biopsies" at the protein site, from which "subject-0" was withdrawn. That covered "coded", a copy in which the
      person is "code-0". In 0.4.0 it left "rescaled" undecided, a copy with other values in which the person is
      "case-0"; in 0.5.0, sources/map.csv declares the ids of "coded"
    """

    directory: Path
    run_ids: dict[str, str]
    versions: dict[str, str | None]
    links: list[tuple[str, str]]
    release: str

    def get_node_directory(self, name):
        return get_node_directory(self.directory, name)

    def get_cluster(self):
        """Return the nodes as processes of the current code, for `start_cluster`."""
        return LocalCluster(self.directory)

    def list_results(self):
        """Return the run name and the site of each result that the archived release exported."""
        results = [tuple(path.stem.split("-")) for path in sorted(self.directory.glob("expected/*.h5ad"))]
        assert len(results) >= 5
        return results

    def read_export(self, run_name, site):
        return anndata.read_h5ad(self.directory / "expected" / f"{run_name}-{site}.h5ad")


def _extract_files(directory, name):
    """Return the archive's description."""
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as file:
        file.extractall(directory, filter="tar")
    description = json.loads((directory / "archive.json").read_text())
    for path in directory.rglob("*.json"):
        _replace_text(path, description["directory"], json.dumps(str(directory))[1:-1])
    for path in directory.rglob(".caught-up"):  # An upgrade keeps the disks, so no node is a copy.
        write_ctime_marker(path.parent)
    return description


def extract_site(directory, name):
    """Return the layout of a protein site of release 0.4.0 without servers. Its sources are in `directory`/sources.

    Each source has 100 cells of each of the donors P1 to P6, unless stated otherwise. The sites are:

    - copies: "cohort"; "subset", with two thirds of its cells; "panel", with fewer markers and the ids SP1 to SP6;
      "pools", in which A is P1 and P2, and so on; "anonymous", with two thirds of the cells and no donors; and
      "unrelated", with other cells
    - withdrawn: the same site after the withdrawal of P1 from "cohort"
    - sheets: "files", with a file for each donor and the sample sheet sheet.csv. P1 has withdrawn
    - swap: "blood" had P1 and P2 swapped. The source was corrected and prepared as "fixed", from which P1 withdrew, and
      then as "blood" again
    - deferred: P1 and P2 have withdrawn from "blood". Its first version was lost at the second withdrawal, and is back
    """
    _extract_files(directory, "0.4.0-sites")
    return load_layout(directory / name)


def extract_archive(directory, release="0.1.0"):
    """Extract into `directory` and replace what depends on the machine or the date: paths, ports and certificates."""
    description = _extract_files(directory, release)
    _replace_ports(directory)
    _renew_certificates(directory, description["roles"])
    _write_manifest(directory, description["roles"])
    return Archive(
        directory, description["run_ids"], description["versions"], list(map(tuple, description["links"])), release
    )


def extract_atlases(directory):
    """Return a stopped consortium of 0.5.0: protein-1, protein-2, rna-1, rna-2, three servers and a shard.

    Each site publishes "cells", from sources/SITE.h5ad with the donors P1 to P8 and `--exclude consent=no`. rna-1 also
    has "pooled", a part of those cells in the cohort "trial", where the id A is a pool of P1 and P2. The atlases are:

    - immune: after version 1, protein-1 added P6 to P8 from sources/batch.h5ad, and P1 withdrew at rna-1. Version 2 has
      those datasets and a label map
    - removed, cancelled, unfinished: of protein-2 and rna-2

    The run "profiles" of these two sites has both kinds of profiles. expected/ holds the exports, the researcher's map
    and list, each site's listings, and the backups of protein-1 and rna-1.
    """
    return extract_archive(directory, "0.5.0-atlases")


def _replace_text(path, old, new):
    content = path.read_bytes()
    edited = content.replace(old.encode(), new.encode())
    if has_valid_checksum(content):
        edited = append_checksum(edited.rpartition(b',"crc32":')[0] + b"}")
    path.write_bytes(edited)


_RECENT_RESERVATIONS = deque(maxlen=8)
"""These reservations keep the ports of the most recently extracted archives from the tests of other processes."""


def _replace_ports(directory):
    _RECENT_RESERVATIONS.append(reservations := PortReservations())
    old_ports = re.findall(r"127\.0\.0\.1:(\d+)", (directory / "node.toml").read_text())
    ports = {port: str(reservations.reserve_port()) for port in old_ports}
    for path in directory.rglob("node.toml"):
        path.write_text(re.sub(r"\d+", lambda match: ports.get(match[0], match[0]), path.read_text()))


def _renew_certificates(directory, roles):
    """The CA keeps its key, and with it its name, so the signatures in the stored records stay valid."""
    (directory / "authority" / CA_FILE).unlink()
    create_authority(directory / "authority")
    issue_node(directory / "authority", directory, "researcher", "researcher")
    for name, role in roles.items():
        issue_node(directory / "authority", get_node_directory(directory, name), name, role)


def _write_manifest(directory, roles):
    processes = []
    for name, role in roles.items():
        node_directory = get_node_directory(directory, name)
        command = [sys.executable, "-m", "fedmatch", *get_start_arguments(role, node_directory)]
        directories = {"node_directory": str(node_directory), "data_directory": str(node_directory / "data")}
        processes.append({"name": name, "role": role, "pid": None, "command": command, **directories})
    (directory / MANIFEST_NAME).write_text(json.dumps({"processes": processes, "format_version": 1}))
