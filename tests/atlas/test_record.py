"""The parts of an atlas's record, their merge and their verification."""

from contextlib import closing
from functools import partial, reduce

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.atlas import plan
from fedmatch.deploy.nodes import Node, create_nodes, get_node_directory
from fedmatch.errors import InputError
from fedmatch.pki.authority import issue_node
from fedmatch.pki.signatures import SignatureError, sign_message
from fedmatch.protocol.atlas import AtlasRecord, AtlasSettings
from fedmatch.protocol.messages import Cursor, DatasetInfo
from fedmatch.protocol.records import RunCommand, Signed
from fedmatch.protocol.versions import compute_digest
from fedmatch.replication import ledger
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.transport.config import NodeConfig

SETTINGS = AtlasSettings("type")
SIDES = {"a/x": "protein", "b/x": "protein", "b/y": "rna", "c/x": "rna"}
FEATURES = {"protein": ("CD3", "CD4"), "rna": ("CD3E", "CD4")}
DATASETS = {
    name: DatasetInfo(name[2:], compute_digest(name.encode()), side, 1000, 100, FEATURES[side])
    for name, side in SIDES.items()
}


def sign_statement(directory, statement):
    body = msgspec.msgpack.encode(statement)
    return Signed(body, *sign_message(directory, body))


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("record")
    create_nodes(directory, [Node("server", "server", "127.0.0.1", 1)], NodeConfig())
    issue_node(directory / "authority", directory / "ada", "ada", "researcher")
    return directory


@pytest.fixture(scope="module")
def create_version(directory):
    def create_version(datasets=DATASETS, kept_runs=()):
        requests = plan.plan_requests("researcher", SETTINGS, datasets)
        return plan.create_version(
            "immune", 1, SETTINGS, datasets, requests, partial(sign_statement, directory), kept_runs
        )

    return create_version


@pytest.fixture(scope="module")
def record(directory, create_version):
    record = create_version()
    commands = [RunCommand("cancel", run.run_id) for run in record.runs]
    return record.merge(plan.create_command(record, "cancel", commands, partial(sign_statement, directory)))


def test_parts_hold_only_their_sites_runs_and_merge_to_the_record(record):
    parts = record.split_parts()
    assert {site: sorted(run.request.sites for run in part.runs) for site, part in parts.items()} == {
        "a": [("a", "b"), ("a", "c")],
        "b": [("a", "b"), ("b", "c")],
        "c": [("a", "c"), ("b", "c")],
    }
    assert all(part.group_run_commands().keys() == {run.run_id for run in part.runs} for part in parts.values())
    assert reduce(AtlasRecord.merge, parts.values()) == record == parts["c"].merge(parts["a"])
    assert parts["a"].split_parts().keys() == {"a"}


def test_new_version_keeps_exactly_the_runs_of_unchanged_datasets(record, create_version):
    changed = DATASETS | {"c/x": replace(DATASETS["c/x"], digest="f" * 64)}
    kept = set(create_version(changed, record.runs).runs) & set(record.runs)
    assert [run.request.sites for run in kept] == [("a", "b")]


def test_only_the_researchers_own_record_is_valid(directory, record, create_version):
    verify = partial(verify_atlas, RecordVerifier(get_node_directory(directory, "server")))
    part, other = record.split_parts()["a"], create_version()
    verify(record)
    verify(part, "a")
    foreign_command = plan.create_command(record, "remove", (), partial(sign_statement, directory / "ada"))
    other_command = plan.create_command(other, "remove", (), partial(sign_statement, directory))
    cases = [
        ((record, "a"), "not the part of site a"),
        ((replace(part, runs=part.runs[:1]), "a"), "differ from those that its header lists"),
        ((replace(record, runs=other.runs),), "differ from those that its header lists"),
        ((record.merge(foreign_command),), "only researcher researcher can"),
        ((record.merge(other_command),), "a command of another version"),
    ]
    for arguments, message in cases:
        with pytest.raises(SignatureError, match=message):
            verify(*arguments)


def test_datasets_that_no_runs_connect_cannot_share_axes(create_version):
    with pytest.raises(InputError, match="no chain of runs connects a/x with a/y"):
        create_version({"a/y": DATASETS["b/y"]} | {name: DATASETS[name] for name in ("a/x", "b/x", "b/y")})


def test_page_of_a_change_of_servers_ends_after_large_records(create_version, tmp_path, monkeypatch):
    records = [create_version() for _ in range(3)]
    monkeypatch.setattr(ledger, "_PAGE_BYTES", len(msgspec.msgpack.encode(records[0])) + 100)
    with closing(ledger.Ledger(tmp_path)) as database:
        database.merge_records(records)
        first = database.read_changes(Cursor(), bool)
        second = database.read_changes(first.cursor, bool)
    assert [(page.typed_records, page.is_last) for page in (first, second)] == [
        (tuple(records[:2]), False),
        (tuple(records[2:]), True),
    ]
