from collections import Counter

import pytest

from fedmatch.replication import quorum, replies
from tests.simulator.cluster.directed_schedule import simulate_directed_seed
from tests.simulator.method import ViolationError
from tests.simulator.test_mutations import mutate_function

SEEDS = range(8)
EVENTS = ("revert_to_snapshot", "rebuild_server", "suspension", "cut link", "documented change", "notice", "errors")
# A function, a fragment of its source and the replacement.
MUTATIONS = {
    "a disk certifies itself": (replies.merge_levels, "(node, level)", "(node, Level.TRANSITIVE)"),
    "level 1 suffices": (quorum.is_status_quorum, "TRANSITIVE", "DIRECT"),
    "one node at level 2 suffices": (quorum.is_status_quorum, "(sites) and intersects", "(sites) or intersects"),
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
