"""The simulator's checks can fail: each test removes one safeguard from the production code and expects a violation."""

import inspect
import textwrap

import pytest

from fedmatch.protocol import driver, participant, records
from fedmatch.site.daemon.replays import ReplayQueue
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.state import log
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage import files
from tests.simulator.runner import simulate_seeds
from tests.simulator.test_seeds import SEED_COUNT

# Name: the function, a fragment of its source, the replacement, and a fragment of the expected violation.
MUTATIONS = {
    "parent-version check of the server": (driver._check_position, "received != expected", "False", "promise 2"),
    "parent-version check of the site": (
        participant.Participant._get_round,
        " or self._round.start != replace(position, step_index=0)",
        "",
        "promise 2",
    ),
    "parent version alone, with the round index still checked": (
        participant.Participant._get_round,
        "step_index=0",
        "step_index=0, parent_version=self._round.start.parent_version",
        "promise 2",
    ),
    "acknowledgement comparison": (
        driver._check_acknowledgements,
        "acknowledgement.version != version",
        "False",
        "did not acknowledge",
    ),
    "fsync of a file": (files._rename_on_success, "os.fsync(descriptor)", "pass", "lost an acknowledged"),
    "fsync after the rename": (files._rename_on_success, "sync_path(path.parent)", "pass", "lost an acknowledged"),
    "fsync of a new directory": (files.create_directory, "sync_path(directory.parent)", "pass", "unaudited arrays"),
    "fsync of the log": (files._write_and_flush, "os.fdatasync(descriptor)", "pass", "unaudited arrays"),
    "directory entry of a segment": (files.write_at_offset, "sync_path(path.parent)", "pass", "unaudited arrays"),
    "mirror of the log": (log.WriteAheadLog._start_group, "segment.paths]", "segment.paths[:1] * 2]", "unaudited"),
    "records of an applied segment": (
        SiteState._apply_segments,
        "self.records.update_index()",
        "pass",
        "committed record",
    ),
    "checkpoints of an applied segment": (
        SiteState._apply_run_entries,
        "self.files.write_checkpoint(run_id, entry.checkpoint)",
        "pass",
        "acknowledged checkpoint",
    ),
    "mirror of the final checkpoint": (
        RunStorage.write_checkpoint,
        "2 if checkpoint.is_final else 1",
        "1",
        "acknowledged checkpoint",
    ),
    "resumption from the last commit": (driver._compute_rounds, "in held_versions", "is None", "was repeated"),
    "finish before success": (driver._compute_rounds, "report.failure is None", "report is None", "promise 4"),
    "first outcome wins": (records.merge_records, "min(stored, received,", "min(received, stored,", "first outcome"),
    "higher stage wins": (records._rank_outcome, "(-record.outcome_stage,)", "(record.outcome_stage,)", "shrank"),
    "copy of the outcome at the RNA site": (
        records.advance_outcome,
        'if side == "rna" else',
        "if record.outcome_stage < 2 else",
        "never held",
    ),
    "merge of cancellations": (records.merge_records, "stored.cancellation or ", "", "confirmed cancellation"),
    "order of settled outcomes": (records._rank_outcome, " and record.is_settled", " and False", "different records"),
    "replay of lost results": (ReplayQueue.list_due_runs, "self._replays.items()", "[]", "not restored"),
}


def mutate_function(monkeypatch, function, fragment, replacement):
    """Replace the code of `function` in place, so that every module that has imported it sees the mutation."""
    function = inspect.unwrap(function)
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(fragment) == 1, f"{function.__qualname__} has changed; update its entry in MUTATIONS"
    namespace = dict(function.__globals__)
    exec(source.replace(fragment, replacement), namespace)
    monkeypatch.setattr(function, "__code__", inspect.unwrap(namespace[function.__name__]).__code__)


@pytest.mark.parametrize("safeguard", MUTATIONS)
def test_simulator_detects_the_removal_of(safeguard, monkeypatch):
    *mutation, expected_violation = MUTATIONS[safeguard]
    mutate_function(monkeypatch, *mutation)
    for seed in range(SEED_COUNT):
        message = simulate_seeds([seed]).failures.get(seed, "")
        if message.startswith("ViolationError") and expected_violation in message:
            break
    else:
        pytest.fail(f"no seed reported {expected_violation!r}")
    monkeypatch.undo()
    assert not simulate_seeds([seed]).failures, "the violation must come from the mutation"
    print(f"seed {seed}: {message}")
