"""Algebraic properties of `merge_records` on seeded random copies of one record."""

from functools import partial, reduce
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.protocol import records
from fedmatch.protocol.records import (
    Commit,
    Delivery,
    Outcome,
    OutcomeStage,
    RunRecord,
    Signed,
    SiteNotice,
    merge_records,
    propose_outcome,
)
from tests.simulator.method import compute_reference
from tests.simulator.simulation import create_record

RECORD, COMMITS = create_record(2), compute_reference(2)
SUCCEEDED, CANCELLED = Outcome("succeeded", None, 1.0), Outcome("cancelled", "by request", 2.0)
SETTLED = replace(RECORD, commits=COMMITS, outcome=SUCCEEDED, outcome_stage=OutcomeStage.SETTLED)


def generate_copy(random, is_consistent):
    """Consistent copies agree on every round, and on the outcome; the others may follow faults."""
    commits = list(COMMITS[: random.randint(0, len(COMMITS))])
    if commits and not is_consistent and random.random() < 0.3:
        commits[-1] = Commit(random.choice("ab") * 64, commits[-1].report)
    stage = random.choice(list(OutcomeStage))
    outcome = SUCCEEDED if is_consistent else random.choice((SUCCEEDED, CANCELLED))
    cancellation, tombstone = (random.choice((None, RECORD.signed_request)) for _ in range(2))
    submitted_at = float(random.randrange(4))
    return RunRecord(
        RECORD.signed_request,
        submitted_at,
        tuple(commits),
        False,
        cancellation,
        outcome if stage else None,
        stage,
        tombstone,
    )


def generate_cases(copy_count, *, is_consistent):
    for seed in range(2000):
        random = Random(seed)
        yield [generate_copy(random, is_consistent) for _ in range(copy_count)]


def test_consistent_copies_merge_to_one_record_in_any_order_and_grouping():
    for first, second, third in generate_cases(3, is_consistent=True):
        assert merge_records(first, second) == merge_records(second, first)
        merged = merge_records(merge_records(first, second), third)
        assert merged == merge_records(first, merge_records(second, third))
        assert merged.commits == max(first.commits, second.commits, third.commits, key=len)
        assert not merged.has_conflict


def test_repeated_merge_changes_nothing():
    for stored, received in generate_cases(2, is_consistent=False):
        merged = merge_records(stored, received)
        assert merge_records(stored, stored) == stored == merge_records(None, stored)
        assert merge_records(merged, received) == merged
        assert merge_records(merged, merged) == merged


def test_merge_loses_nothing():
    for copies in generate_cases(3, is_consistent=False):
        merged = reduce(merge_records, copies)
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(merged), type=RunRecord) == merged
        for copy in copies:
            assert merged.outcome_stage >= copy.outcome_stage
            assert merged.submitted_at <= copy.submitted_at
            assert merged.cancellation or not copy.cancellation
            assert merged.tombstone or not copy.tombstone
            assert merged.has_conflict or merged.commits[: len(copy.commits)] == copy.commits


def test_only_a_higher_stage_replaces_an_unsettled_outcome():
    for stored, received in generate_cases(2, is_consistent=False):
        if stored.is_settled and received.is_settled:
            continue
        winner = received if received.outcome_stage > stored.outcome_stage else stored
        assert merge_records(stored, received).outcome == winner.outcome


def test_different_versions_of_a_round_are_a_permanent_conflict():
    conflict_count = 0
    for stored, received, later in generate_cases(3, is_consistent=False):
        shared_count = min(len(stored.commits), len(received.commits))
        merged = merge_records(stored, received)
        assert merged.has_conflict == (stored.commits[:shared_count] != received.commits[:shared_count])
        if merged.has_conflict:
            conflict_count += 1
            assert merged.is_stopped or merged.has_result
            assert merge_records(merged, later).has_conflict
            assert merge_records(later, merged).has_conflict
    assert conflict_count > 100


def test_conflict_does_not_change_the_version_of_a_settled_run():
    other = replace(RECORD, commits=(Commit("a" * 64, COMMITS[0].report),) * 4)
    for merged in (merge_records(SETTLED, other), merge_records(other, SETTLED)):
        assert merged.commits == COMMITS
        assert merged.has_result


def test_nan_metric_is_not_a_conflict():
    commit = replace(COMMITS[0], report=replace(COMMITS[0].report, metrics={"agreement": (float("nan"),)}))
    record = replace(RECORD, commits=(commit,))
    assert merge_records(record, msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=RunRecord)) == record


def test_records_of_different_runs_are_not_merged():
    with pytest.raises(ValueError, match="cannot merge the records of runs"):
        merge_records(RECORD, create_record(3))


def test_site_does_not_settle_a_second_outcome():
    settled = replace(SETTLED, outcome=CANCELLED)
    copied = replace(SETTLED, outcome_stage=OutcomeStage.COPIED)
    assert records.advance_outcome(copied, "protein", lambda _: settled) == settled


def test_deliveries_merge_as_a_set():
    first, second = (replace(SETTLED, deliveries=(Delivery("rna", "labels", digit * 64),)) for digit in "ba")
    assert merge_records(first, second) == merge_records(second, merge_records(first, first))
    assert merge_records(first, second).deliveries == (*second.deliveries, *first.deliveries)


def test_outcome_settles_only_through_both_sites():
    advance_outcome = partial(records.advance_outcome, read_stored=lambda _: None)
    decided = replace(RECORD, outcome=CANCELLED, outcome_stage=OutcomeStage.DECIDED)
    assert advance_outcome(RECORD, "protein") == advance_outcome(RECORD, "rna") == RECORD
    assert advance_outcome(decided, "protein") == decided
    copied = advance_outcome(decided, "rna")
    assert copied.outcome_stage == OutcomeStage.COPIED
    assert advance_outcome(copied, "rna") == copied
    assert advance_outcome(copied, "protein").is_settled


def create_notice(site, kind, token="", run_id=RECORD.run_id):
    return Signed(msgspec.msgpack.encode(SiteNotice(run_id, site, kind, token)), b"", b"")


def test_notices_merge_as_a_set_and_fail_an_unfinished_run():
    notices = [create_notice("rna-1", "withdrawn", token) for token in "ab"] + [create_notice("protein-1", "removed")]
    copies = [RECORD.add_notice(notice) for notice in notices]
    merged = reduce(merge_records, copies)
    assert merged == reduce(merge_records, [*reversed(copies), RECORD, *copies])
    assert set(merged.signed_notices) == set(notices)
    assert merged.is_stopped
    state, reason = propose_outcome(merged)
    assert state == "failed"
    assert reason.count("site rna-1 has withdrawn a donor") == reason.count("site protein-1 has removed the run") == 1


def test_notice_keeps_the_result_of_a_succeeded_run():
    record = SETTLED.add_notice(create_notice("rna-1", "withdrawn"))
    assert record.has_result
    assert record.notice_text == "site rna-1 has withdrawn a donor from the run's dataset"


def test_notice_of_another_run_is_rejected():
    record = RECORD.add_notice(create_notice("rna-1", "removed"))
    fields = msgspec.structs.asdict(record) | {"signed_request": create_record(3).signed_request}
    with pytest.raises(msgspec.ValidationError, match="notice of another run"):
        msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=RunRecord)


@pytest.mark.parametrize(("earlier", "later"), [("cancelled", "succeeded"), ("succeeded", "cancelled")])
def test_earlier_of_two_settled_outcomes_wins(earlier, later):
    first, second = (replace(SETTLED, outcome=Outcome(state, None, at)) for state, at in ((earlier, 1.0), (later, 9.0)))
    assert merge_records(first, second) == merge_records(second, first) == first


def test_outcome_has_the_warning_that_a_stored_report_lacks():
    commits = (*COMMITS[:-1], replace(COMMITS[-1], report=replace(COMMITS[-1].report, warning="inconclusive")))
    complete = replace(RECORD, commits=commits)
    assert replace(SETTLED, outcome=Outcome(*propose_outcome(complete), 1.0)).warning == "inconclusive"


@pytest.mark.parametrize(("algorithm_version", "has_warning"), [(1, True), (2, False)])
def test_only_algorithm_version_1_derives_a_warning_from_the_p_value(algorithm_version, has_warning):
    request = replace(RECORD.request, spec=replace(RECORD.request.spec, algorithm_version=algorithm_version))
    commit = replace(COMMITS[0], report=replace(COMMITS[0].report, metrics={"verdict_p_value": (0.2, 0.4)}))
    signed_request = Signed(msgspec.msgpack.encode(request), b"", b"")
    record = replace(SETTLED, signed_request=signed_request, commits=(commit, *COMMITS[1:]))
    assert ("p = 0.200" in (record.warning or "")) == has_warning
