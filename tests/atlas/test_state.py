"""The classification of a version's steps, and the status that follows from it."""

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.atlas.status import get_atlas_status, observe_outcome
from fedmatch.protocol.atlas import AtlasHeader, AtlasProgress, AtlasRecord, AtlasSettings, RunProgress
from fedmatch.protocol.atlas_api import VersionReport
from fedmatch.protocol.atlas_proposals import DECIDED_ROUND, AtlasProposal, Slot
from fedmatch.protocol.records import Signed

PAIRS = {"1": "a/x x b/x", "2": "a/x x c/x"}
DONE, UNLABELLED = RunProgress(9, "succeeded", has_labels=True), RunProgress(9, "succeeded")
ALIGNED = dict.fromkeys("abc", "1")


def create_record(*transitions):
    def wrap_statement(statement):
        return Signed(msgspec.msgpack.encode(statement), b"", b"")

    digests = dict.fromkeys("abc", "0" * 64)
    header = AtlasHeader("ada", "immune", 1, 0.0, AtlasSettings("label"), (), digests, needs_decision=True)
    record = AtlasRecord(wrap_statement(header))
    decisions = (AtlasProposal(Slot(1, i), DECIDED_ROUND, t, record.key) for i, t in enumerate(("start", *transitions)))
    return replace(record, signed_proposals=tuple(map(wrap_statement, decisions)))


def create_report(first, second, digests=None, obstacle=None, lost_sites=(), **fields):
    progress = AtlasProgress(create_record().key, {"1": first, "2": second}, digests or {}, obstacle)
    return VersionReport(PAIRS, frozenset(lost_sites), progress, **fields)


@pytest.mark.parametrize(
    ("report", "expected"),
    [
        (create_report(DONE, DONE, ALIGNED), "succeeded"),
        (create_report(DONE, replace(DONE, notice="removed"), ALIGNED, "revoked"), "succeeded"),
        (create_report(DONE, DONE, {"a": "1", "b": "1"}), None),
        (create_report(DONE, DONE, ALIGNED, lost_sites="c"), None),
        (create_report(DONE, UNLABELLED, ALIGNED), None),
        (create_report(RunProgress(1, "failed"), RunProgress(3)), None),
        (create_report(RunProgress(1, "failed"), DONE), "failed"),
        (create_report(DONE, DONE, ALIGNED | {"c": "2"}), "failed"),
        (create_report(DONE, replace(DONE, notice="removed")), "failed"),
        (create_report(DONE, replace(UNLABELLED, notice="withdrawn"), ALIGNED), "failed"),
        (create_report(DONE, replace(UNLABELLED, obstacle="other annotations"), ALIGNED), "failed"),
        (create_report(DONE, RunProgress(), obstacle="revoked"), "failed"),
        (create_report(DONE, DONE, obstacle="revoked"), "failed"),
    ],
)
def test_outcome_follows_from_permanent_facts_and_shows_only_once_it_is_decided(report, expected):
    assert observe_outcome(create_record(), report) == expected
    assert not get_atlas_status(create_record(), report).is_terminal


def test_later_progress_does_not_change_a_decided_outcome():
    assert get_atlas_status(create_record("fail"), create_report(DONE, DONE, ALIGNED)).state == "failed"
    lost = create_report(DONE, RunProgress(), absences={"c": "site c is unreachable"}, alignment_delay="absent")
    status = get_atlas_status(create_record("succeed"), lost)
    assert (status.state, status.embedding, status.reason) == ("succeeded", "complete", None)
    assert [run.state for run in status.runs] == ["succeeded", "unknown"]


def test_failure_of_the_axes_names_its_cause_and_the_remedy():
    status = get_atlas_status(create_record("fail"), create_report(DONE, replace(DONE, notice="ada has removed it")))
    assert status.reason == "the axes need every run, but ada has removed it; run `fedmatch atlas update immune`"


def test_record_that_lacks_runs_waits_for_their_sites():
    status = get_atlas_status(create_record(), create_report(DONE, DONE, ALIGNED, lost_sites="bc"))
    assert (status.state, status.waiting_for) == ("paused", ("b", "c"))
