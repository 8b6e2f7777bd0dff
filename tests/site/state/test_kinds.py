"""The table of stored kinds agrees with the files, the code and the manual."""

import re
from pathlib import Path

import pytest

from fedmatch.datasets import prepared
from fedmatch.datasets.store import files
from fedmatch.site.state import kinds, log_segments
from fedmatch.site.storage import catalog
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.transport.config import NodeConfig
from tests.archives.archive import extract_archive

RUN_IDS = "a" * 24, "b" * 24


@pytest.mark.parametrize("site", ["protein", "rna"])
def test_every_directory_of_the_previous_release_has_a_row(tmp_path, site):
    layout = load_layout(extract_archive(tmp_path, "0.4.0").get_node_directory(site))
    paths = {path for disk in (layout.data_directory, layout.mirror_directory) for path in disk.glob("[!.]*/")}
    assert len(paths) > 10
    assert paths <= {root for kind in kinds.KINDS for root in kind.get_roots(layout)}


def test_format_versions_are_those_of_the_code_and_the_manual():
    assert kinds.DATASETS.format_version == prepared.FORMAT_VERSION
    assert kinds.CELLS.format_version == files.FORMAT_VERSION
    assert kinds.CATALOG.format_version == catalog.CATALOG_FORMAT_VERSION
    assert kinds.LOG.format_version == log_segments.FORMAT_VERSION
    manual = (Path(__file__).parents[3] / "docs/upgrading.md").read_text()
    for kind in (kind for kind in kinds.KINDS if kind.format_version and kind is not kinds.TOMBSTONES):
        assert re.search(rf"^\|[^|]*`{kind.name}/[^|]*\| {kind.format_version} \|", manual, re.MULTILINE), kind.name


def test_removal_deletes_every_copy_of_each_kind_of_one_run(tmp_path):
    layout = SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror"))
    for root in (roots := [root for kind in kinds.KINDS for root in kind.get_roots(layout)]):
        root.mkdir(parents=True)
        for run_id in RUN_IDS:
            (root / run_id).touch()
    RunStorage(layout).delete_run_files(RUN_IDS[0])
    assert RunStorage(layout).list_run_ids() == {RUN_IDS[1]}
    assert all((root / RUN_IDS[1]).exists() for root in roots)
    deleted_names = {root.name for root in roots if not (root / RUN_IDS[0]).exists()}
    assert deleted_names == {"results", "releases", "selections", "checkpoints", "admitted-runs", "replay-requests"}
