from collections import Counter

import pytest

from fedmatch.protocol import quorum
from tests.simulator.cluster.directed_schedule import simulate_directed_seed
from tests.simulator.method import ViolationError
from tests.simulator.test_mutations import mutate_function

SEEDS = range(8)
EVENTS = ("revert_to_snapshot", "rebuild_server", "suspension", "cut link", "documented change", "notice", "errors")
# A function, a fragment of its source and the replacement.
MUTATIONS = {
    "a disk certifies itself": (quorum.is_read_quorum, "levels.get(name, 0)", "2 * (name in levels)"),
    "level 1 suffices": (quorum.is_read_quorum, ">= 2", ">= 1"),
    "one node at level 2 suffices": (quorum.is_read_quorum, "all(max", "any(max"),
    "two nodes confirm a write": (quorum.is_write_quorum, "site_count == len(sites)", "True"),
}


def test_promises_hold_under_faults_of_the_confirming_nodes():
    totals = sum(map(simulate_directed_seed, SEEDS), Counter())
    assert all(totals[event] for event in EVENTS), totals
    assert all(totals[name] >= 15 for name in ("succeeded", "cancelled", "remove_run", "list_runs")), totals


@pytest.mark.parametrize("name", MUTATIONS)
def test_directed_schedules_detect_that(name, monkeypatch):
    mutate_function(monkeypatch, *MUTATIONS[name])
    with pytest.raises(ViolationError):
        list(map(simulate_directed_seed, SEEDS))
