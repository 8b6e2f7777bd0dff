"""Every kind of mirrored file, in the directories that the earlier releases wrote."""

import shutil
import time

import pytest

from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import AuditEntry, read_audit_entries
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.governance.verification import repair_site_files, repair_stored_files
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.releases import create_release_store, write_release
from fedmatch.site.storage.replays import create_loss_error, write_replay_failures
from fedmatch.site.storage.segments import create_audit_store, encode_line, list_incomplete_segments, write_logged_lines
from fedmatch.transport.config import NodeConfig
from tests.archives.archive import extract_archive
from tests.archives.exports import assert_same_export
from tests.protocol.test_records import SETTLED

REQUEST = ReleaseRequest("a" * 24, "b" * 64, "rna", "labels", ("label",))


@pytest.fixture
def layout(tmp_path):
    return SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror"))


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_a_site_survives_the_loss_of_each_disk_in_turn(tmp_path, release):
    archive = extract_archive(tmp_path, release)
    layout = load_layout(archive.get_node_directory("protein"))
    expected = list_runs(layout), list(read_audit_entries(layout))
    for directory in (layout.mirror_directory, layout.data_directory):
        assert not [damage for damage in repair_site_files(layout) if damage.is_lost]
        assert not list(repair_site_files(layout))
        shutil.rmtree(directory)
        assert (list_runs(layout), list(read_audit_entries(layout))) == expected
        actual = load_result(layout.directory, archive.run_ids["released"])
        assert_same_export(actual, archive.read_export("released", "protein"))


@pytest.mark.parametrize("disk", ["data", "mirror"])
def test_a_changed_audit_line_is_replaced_by_its_intact_copy(layout, disk):
    fields = {"kind": "scores", "server": "hub", "recipient": "south", "content": {}, "digest": ""}
    expected = [AuditEntry(byte_count=byte_count, **fields) for byte_count in range(3)]
    write_logged_lines(create_audit_store(layout), "0", tuple(map(encode_line, expected)))
    (path,) = layout.directory.glob(f"{disk}/audit/*")
    content = path.read_bytes()
    path.write_bytes(content.replace(b'"byte_count":1', b'"byte_count":9'))
    assert list(read_audit_entries(layout)) == expected
    assert [damage.paths for damage in repair_stored_files(layout)] == [(path,)]
    assert path.read_bytes() == content


@pytest.mark.parametrize("position", [30, "line break", -1])
@pytest.mark.parametrize("other_copy", ["deleted", "same damage", "other damage"])
def test_audit_line_without_an_intact_copy_stays_reported(layout, position, other_copy):
    fields = {"kind": "scores", "server": "hub", "recipient": "south", "content": {}, "digest": ""}
    lines = tuple(encode_line(AuditEntry(byte_count=byte_count, **fields)) for byte_count in range(4))
    write_logged_lines(store := create_audit_store(layout), "0", lines)
    paths = store.get_paths("0.log.jsonl")
    content, index = paths[0].read_bytes(), len(lines[0]) if position == "line break" else position
    for path, offset in zip(
        paths, (index, 2 * len(lines[0]) + 30 if other_copy == "other damage" else index), strict=True
    ):
        (damaged := bytearray(content))[offset] ^= 1
        path.write_bytes(damaged)
    if other_copy == "deleted":
        paths[1].unlink()
    is_lost = other_copy != "other damage"
    assert [damage.is_lost for damage in repair_stored_files(layout)] == [is_lost]
    assert [damage.is_lost for damage in repair_stored_files(layout)] == [True] * is_lost
    assert list_incomplete_segments(layout) == paths[:is_lost]
    assert (len(list(read_audit_entries(layout))) < len(lines)) == is_lost
    paths[1].write_bytes(content)
    assert not list_incomplete_segments(layout)


@pytest.mark.parametrize("copy_index", [0, 1])
def test_the_later_release_wins_even_if_the_clock_went_back(layout, monkeypatch, copy_index):
    store = create_release_store(layout)
    first = write_release(layout, REQUEST, ReleaseContent(b"first"))
    assert write_release(layout, REQUEST, ReleaseContent(b"first"), first.received_at) == first
    (name,) = store.list_names()
    old_content = store.get_paths(name)[copy_index].read_bytes()
    monkeypatch.setattr(time, "time", lambda: first.received_at - 100)
    second = write_release(layout, REQUEST, ReleaseContent(b"second"), first.received_at)
    store.get_paths(name)[copy_index].write_bytes(old_content)
    assert store.repair_file(name).content == second != first


@pytest.mark.parametrize(("kind", "expected_type"), [("failed", InputError), ("unavailable", UnavailableError)])
def test_only_a_replay_that_can_still_succeed_is_awaited(tmp_path, kind, expected_type):
    write_replay_failures(tmp_path, {SETTLED.run_id: Rejected(kind, "the cause")})
    error = create_loss_error(tmp_path, SETTLED)
    assert type(error) is expected_type
    assert "the cause" in str(error)
