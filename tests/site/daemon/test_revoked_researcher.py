"""What a site does for a researcher whose certificate has been revoked or has expired."""

import asyncio
import time
from datetime import timedelta
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.arrays import encode_arrays
from fedmatch.pki.authority import install_crl, issue_node, revoke_node
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import messages
from fedmatch.protocol.calls import CallOutput
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import RunCommand, RunRecord, Signed, merge_records
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.site.daemon.host import RunContext
from fedmatch.site.storage.layout import load_layout
from tests.site.daemon.serving_site import create_host

REVOKED = "the certificate of researcher researcher is revoked"
SCORES = encode_arrays({})


@pytest.fixture
def host(archive, monkeypatch):
    async def start_host():
        return create_host(load_layout(archive.get_node_directory("rna")), "rna", registry, lambda *_: model)

    monkeypatch.setattr("fedmatch.site.governance.egress.check_message", lambda *_, **__: None)
    registry = Mock(has_withdrawal=lambda record: False, get_revision=lambda: None)
    model = SimpleNamespace(compute_output=AsyncMock(return_value=CallOutput(SCORES)))
    with asyncio.Runner() as runner:
        host = runner.run(start_host())
        host.run = runner.run
        yield host
    host.ledger.close()


@pytest.fixture
def succeeded(archive, host):
    return host.ledger.read_record(archive.run_ids["succeeded"])


def sign_statement(archive, statement):
    body = msgspec.msgpack.encode(statement)
    return Signed(body, *sign_message(archive.directory, body))


def create_record(archive, succeeded, **fields):
    spec = replace(succeeded.request.spec, algorithm_version=ALGORITHM_VERSION)
    return replace(RunRecord(sign_statement(archive, replace(succeeded.request, spec=spec)), time.time()), **fields)


def create_removal(archive, record, removed_at):
    return replace(
        record, tombstone=sign_statement(archive, RunCommand("remove", record.run_id)), removed_at=removed_at
    )


def revoke_researcher(archive):
    revoke_node(archive.directory / "authority", "researcher")
    install_crl(archive.get_node_directory("rna"), archive.directory / "authority/crl.pem")


def send_message(host, message):
    return host.run(host.handle_message(RunContext(Participant(message.record, "rna")), message, "server-1"))


@pytest.mark.parametrize("has_time", [False, True])
def test_revoked_key_removes_no_result_but_its_successor_does(archive, host, succeeded, has_time):
    revoke_researcher(archive)
    removal = create_removal(archive, succeeded, time.time() if has_time else 0.0)
    assert isinstance(send_message(host, messages.Merge(removal)), messages.Rejected)
    assert host.run(host.merge_records([removal])) == [succeeded]
    assert host.storage.has_result(succeeded.run_id)

    (archive.directory / "key.pem").unlink()
    issue_node(archive.directory / "authority", archive.directory, "researcher", "researcher")
    repeated = merge_records(removal, create_removal(archive, succeeded, time.time() + 1))
    assert isinstance(send_message(host, messages.Merge(repeated)), messages.Merged)
    assert not host.storage.has_result(succeeded.run_id)


def test_removal_that_preceded_the_revocation_is_carried_out(archive, host, succeeded):
    removal = create_removal(archive, succeeded, time.time() - 60)
    revoke_researcher(archive)
    host.run(host.merge_records([removal]))
    assert not host.storage.has_result(succeeded.run_id)


@pytest.mark.parametrize(("commit_count", "expected_kind"), [(0, "refused"), (1, "failed")])
def test_revocation_ends_a_waiting_run(archive, host, succeeded, commit_count, expected_kind):
    message = messages.Open(create_record(archive, succeeded, commits=succeeded.commits[:commit_count]), False)
    assert send_message(host, message).rejection is None
    revoke_researcher(archive)
    assert send_message(host, message).rejection == messages.Rejected(expected_kind, REVOKED)


def test_revocation_stops_a_round_in_progress(archive, host, succeeded):
    record = create_record(archive, succeeded)
    context = RunContext(Participant(record, "rna"))
    first, second = (
        messages.Step(messages.Position(record.run_id, 0, record.get_parent_version(0), index), b"") for index in (0, 1)
    )
    assert host.run(host.handle_message(context, first, "server-1")).arrays == SCORES
    revoke_researcher(archive)
    assert host.run(host.handle_message(context, second, "server-1")) == messages.Rejected("refused", REVOKED)


def test_result_of_a_revoked_researcher_can_be_replayed(archive, host, succeeded):
    record = replace(succeeded, signed_request=create_record(archive, succeeded).signed_request)
    revoke_researcher(archive)
    assert send_message(host, messages.Open(record, False)).rejection is None


@pytest.mark.parametrize(("age_seconds", "is_accepted"), [(7200, True), (0, False)])
def test_expiry_is_compared_with_the_submission_time(archive, host, succeeded, age_seconds, is_accepted):
    issue_node(archive.directory / "authority", archive.directory, "researcher", "researcher", timedelta(hours=-1))
    record = create_record(archive, succeeded, submitted_at=time.time() - age_seconds)
    assert (send_message(host, messages.Open(record, False)).rejection is None) == is_accepted
