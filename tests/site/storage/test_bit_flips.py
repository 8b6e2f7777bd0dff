"""One flipped bit in each kind of file that a site stores, in each copy."""

import msgspec
import numpy as np
import pytest

from fedmatch.checksums import append_checksum, has_invalid_checksum, has_valid_checksum
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.releases import ReleaseContent, create_release_request
from fedmatch.protocol.spec import CellFilter
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.daemon.workers.job_computation import compute_output
from fedmatch.site.daemon.workers.jobs import FilterJob, ReleaseJob
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.migration.checksums import add_dataset_checksums
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.migration.tombstones import DeferredSearch, UndecidedSearch
from fedmatch.site.state.identity import end_restored_state
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.columns import ColumnStore
from fedmatch.site.storage.datasets import delete_columns, get_dataset_directories, open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.replays import create_loss_error, write_replay_failures
from fedmatch.site.storage.results import read_record
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.tombstones import (
    DatasetRemoval,
    RegistrationKey,
    write_tombstone,
)
from fedmatch.storage.continuity import has_valid_ctime_marker
from tests.archives.archive import extract_archive
from tests.archives.exports import assert_same_export
from tests.simulator.simulation import create_record

FILTER = CellFilter("label", ("B naive",))
MIRRORED_FILES = [
    "catalog/cells.json",
    "catalog/secret.sha256",
    "secrets/site",
    "withdrawals/*",
    "persons/*",
    "withdrawn-persons/*",
    "cells/cells/*.values",
    "cells/cells/*.annotations",
    "removed-datasets/*",
    "deferred-searches/*",
    "undecided-searches/*",
    "selections/{run_id}",
    "columns/{digest}/donors",
    "audit/*.jsonl",
    "records/{run_id}",
    "results/{run_id}",
    "releases/{run_id}/*",
    "columns/{digest}/masks-*",
    "datasets/{digest}/manifest.json",
    "datasets/{digest}/cell_order.npy",
    "datasets/{digest}/linkable_values.npy",
]
CACHE_FILES = ["_labels-*", "_compared-*"]


class Site:
    """The RNA site of release 0.3.0."""

    def __init__(self, directory):
        self.archive = extract_archive(directory, "0.3.0")
        self.layout, self.run_id = load_layout(self.archive.get_node_directory("rna")), self.archive.run_ids["released"]
        self.digest = find_registration(self.layout, "cells").info.digest
        self.version = read_site_record(self.layout, self.run_id).commits[-1].version
        dataset = open_dataset(self.layout, self.digest)
        self.linked_gene = dataset.linkable_features[0]
        self.source_gene = next(name for name in dataset.feature_names if name not in dataset.linkable_features)

    def read_outputs(self):
        """Compare the export with the archived one, and return new releases, a filter's cells and the audit log."""
        assert_same_export(load_result(self.layout.directory, self.run_id), self.archive.read_export("released", "rna"))
        contents = []
        for kind, name in (("labels", "label"), ("genes", self.linked_gene), ("genes", self.source_gene)):
            request = create_release_request(self.run_id, self.version, "rna", kind, (name,))
            job = ReleaseJob(
                "cells", self.digest, request, 3, msgspec.msgpack.encode(read_record(self.layout, self.run_id))
            )
            contents.append(compute_output(self.layout.directory, job).result)
            assert isinstance(contents[-1], ReleaseContent), contents[-1]
        assert compute_output(self.layout.directory, FilterJob("cells", self.digest, FILTER)).result is None
        masks = ColumnStore(self.layout, self.digest, "cells").read_masks(FILTER)
        return contents, [mask.tobytes() for mask in masks], list(read_audit_entries(self.layout))

    def is_dataset_intact(self):
        statuses = list_dataset_statuses(self.layout, Policy(), verifies_content=True)
        return next(status.is_intact for status in statuses if status.name == "cells")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    site = Site(tmp_path_factory.mktemp("bit-flips"))
    migrate_site(site.layout)
    delete_columns(site.layout, site.digest)
    for tombstone in (
        DatasetRemoval((RegistrationKey("other", "0" * 64, 0.0),)),
        DeferredSearch("donor-9", "other", "0" * 64, is_related=False),
        UndecidedSearch("donor-9", "cohort", "other", "0" * 64, "its source is missing", (1, 2)),
    ):
        write_tombstone(site.layout, tombstone)
    RunStorage(site.layout).write_metacell_mask(site.run_id, np.arange(100) % 2 == 0)
    ColumnStore(site.layout, site.digest, None).write_donors(np.arange(100, dtype=np.int32), 3)
    site.expected = site.read_outputs()
    (site.layout.mirror_directory / "records" / site.run_id).unlink()  # A repair writes it in the current encoding.
    assert len(list(repair_site_files(site.layout))) == 1
    return site


def flip_bit(path, offset, bit_index=0):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1 << bit_index
    path.write_bytes(content)


@pytest.mark.parametrize("pattern", MIRRORED_FILES)
def test_damaged_copy_changes_no_output_and_is_reported_and_repaired(site, pattern):
    paths = sorted(site.layout.directory.rglob(pattern.format(run_id=site.run_id, digest=site.digest)))
    assert paths
    for path in [path for path in paths if path.name == paths[0].name]:
        content = path.read_bytes()
        for offset in (len(content) * 3 // 4, -16):  # The second is in the key of a JSON object's checksum.
            flip_bit(path, offset)
            assert site.read_outputs() == site.expected
            path.write_bytes(content)  # A reader may have repaired it.
            flip_bit(path, offset)
            assert [(damage.paths, damage.is_lost) for damage in repair_site_files(site.layout)] == [((path,), False)]
            assert path.read_bytes() == content


@pytest.mark.parametrize("pattern", CACHE_FILES)
def test_damaged_cache_is_written_again(site, pattern):
    (path,) = (site.layout.column_directories[0] / site.digest).glob(pattern)
    content = path.read_bytes()
    flip_bit(path, len(content) // 2)
    assert site.read_outputs() == site.expected
    assert path.read_bytes() == content


@pytest.mark.parametrize("disk", ["data", "mirror"])
def test_damaged_checkpoint_is_read_from_the_other_copy(site, disk):
    storage, path = RunStorage(site.layout), site.layout.directory / disk / "checkpoints" / site.run_id / site.version
    expected = storage.read_checkpoint(site.run_id, site.version)
    flip_bit(path, -100)
    assert storage.read_checkpoint(site.run_id, site.version) == expected is not None
    assert site.read_outputs() == site.expected
    flip_bit(path, -100)


def test_damaged_request_of_a_withdrawal_is_reported_and_blocks_exports(tmp_path):
    site, content = Site(tmp_path), b'["cells","donor-1","donor",""]'
    (directory := site.layout.directory / "pending-withdrawals").mkdir(exist_ok=True)
    (path := directory / compute_digest(content)).write_bytes(content)
    flip_bit(path, content.index(b"1"))
    with pytest.raises(FedmatchError, match="is damaged"):
        migrate_site(site.layout)
    with pytest.raises(UnavailableError, match="is incomplete"):
        site.read_outputs()


@pytest.mark.parametrize("directory", ["data", "mirror", ".continuity"])
@pytest.mark.parametrize("name", [".anchor", ".caught-up"])
def test_damaged_ctime_marker_is_written_again_after_the_catch_up(site, directory, name):
    end_restored_state(site.layout)
    flip_bit(site.layout.directory / directory / name, 5)
    end_restored_state(site.layout)
    assert has_valid_ctime_marker(site.layout.directory / directory)
    assert site.read_outputs() == site.expected


def test_damaged_replay_failures_still_give_the_error_of_a_lost_result(tmp_path):
    record, path = create_record(0), tmp_path / "replay-failures.json"
    write_replay_failures(tmp_path, {record.run_id: Rejected("unavailable", "a site is unreachable")})
    for index in range(8 * path.stat().st_size):
        flip_bit(path, *divmod(index, 8))
        assert isinstance(create_loss_error(tmp_path, record), UnavailableError)
        flip_bit(path, *divmod(index, 8))


def test_every_bit_of_a_json_object_is_covered():
    content = append_checksum(b'{"gene": "GENE0030"}')
    assert has_valid_checksum(content)
    assert not has_invalid_checksum(b'{"gene": "GENE0030"}')
    for index in range(8 * len(content)):
        assert has_invalid_checksum((int.from_bytes(content) ^ 1 << index).to_bytes(len(content)))


def test_check_finds_no_damage_at_an_intact_site_of_the_previous_release(tmp_path):
    site = Site(tmp_path)
    assert not list(repair_site_files(site.layout))
    assert site.is_dataset_intact()


@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize("prefix", ['"{gene}": "', '"donor_column": "', '"source_path": "/'])
def test_migration_keeps_the_intact_one_of_two_manifests_without_a_checksum(site, tmp_path, copy_index, prefix):
    old_site = Site(tmp_path)
    paths = [directory / "manifest.json" for directory in get_dataset_directories(old_site.layout, site.digest)]
    content, prefix = paths[0].read_bytes(), prefix.format(gene=site.source_gene).encode()
    flip_bit(paths[copy_index], content.index(prefix) + len(prefix))
    assert not old_site.is_dataset_intact()
    add_dataset_checksums(old_site.layout, site.digest)
    assert [path.read_bytes() for path in paths] == [append_checksum(content)] * 2
    migrate_site(old_site.layout)
    assert old_site.read_outputs() == site.expected
