"""A correction, a withdrawal and a filter's edit that no other fault overlaps, so that nothing excuses a failure."""

import copy

import pytest

from tests.faults.checker import count_coverage, find_violations
from tests.faults.checks import exports, outcomes, withdrawals
from tests.faults.experiment import Experiment, run_experiment
from tests.faults.history import History
from tests.faults.record import load_record

KINDS = "restore-after-label-correction", "empty-mirror-after-filter-edit", "withdrawal-during-run"


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    experiment = Experiment(
        [(kind, "site") for kind in KINDS],
        seed=0,
        site_count=2,
        server_count=2,
        shard_count=1,
        cell_count=4000,
        concurrency=1,
        interval_seconds=0.0,
        sample_size=200,
        isolated_count=len(KINDS),
    )
    return load_record(run_experiment(experiment, tmp_path_factory.mktemp("changes")))


def test_first_withdrawal_is_confirmed_and_no_result_is_lost(record):
    history = History(record)
    assert find_violations(history) == {}
    assert [(e["code"], e["is_confirmed"]) for e in history.list_events("injector", "withdrawal")] == [(0, True)]
    totals = count_coverage(history)
    assert totals["exports_without_withdrawn_donor"] and not totals["refused_exports"]


@pytest.mark.parametrize(
    ("check", "event", "fields"),
    [
        (withdrawals.check_withdrawn_donors_are_not_exported, "withdrawal", {"has_first_donor": True}),
        (exports.check_exports_equal_their_references, "withdrawal", {"digests": {"other donors": "0" * 12}}),
        (exports.check_corrected_labels_replace_earlier_ones, "label-correction", {"has_corrected_labels": False}),
    ],
)
def test_check_fails_on_changed_final_exports(record, check, event, fields):
    history = History(copy.deepcopy(record))
    for export in history.exports:
        if export["is_final"] and history.was_dataset_changed(event, export["run"]):
            export.update(fields)
    assert list(check(history))


def test_withdrawal_excuses_no_failure_with_another_reason(record):
    history = History(copy.deepcopy(record))
    next(s for s in history.outcomes.values() if "withdrawn" in (s["reason"] or ""))["reason"] = "another cause"
    assert len(list(outcomes.check_runs_equal_their_references(history))) == 1


def test_run_after_the_edit_of_its_filter_must_be_refused(record):
    history = History(copy.deepcopy(record))
    (status,) = (status for status in history.outcomes.values() if "has been edited" in (status["reason"] or ""))
    status.update(history.outcomes[history.get_reference(status["run"])])
    assert len(list(outcomes.check_edited_filters_are_refused(history))) == 1
