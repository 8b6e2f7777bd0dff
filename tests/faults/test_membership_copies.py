"""When the fault check's operator may give a site a copy of servers.toml."""

from types import SimpleNamespace

import pytest

from tests.faults.checks.copies import check_sites_learn_memberships_from_their_servers
from tests.faults.history import History


@pytest.mark.parametrize(
    ("fault_period", "server_end_time", "output", "violation_count"),
    [
        ((90, 300), 200, "rna-1", 0),
        ((90, 300), 200, "Now stop server-1", 1),
        ((100, 101), 200, "rna-1", 1),
        ((90, 91), 200, "rna-1", 1),
        ((0, 1), 103, "rna-1", 1),
    ],
)
def test_only_a_named_site_that_was_absent_may_need_a_copy(fault_period, server_end_time, output, violation_count):
    assert count_violations(fault_period, server_end_time, output) == violation_count


@pytest.mark.parametrize(("kind", "violation_count"), [("kill", 0), ("stop", 1)])
def test_paused_site_needs_no_time_to_start(kind, violation_count):
    assert count_violations((100, 100.1), 114, kind=kind) == violation_count


@pytest.mark.parametrize(("fault_period", "violation_count"), [((99, 101), 0), ((0, 1), 1)])
def test_leaving_server_may_miss_the_membership_only_during_a_fault(fault_period, violation_count):
    assert count_violations(fault_period, 200, target="server-1", has_membership=False) == violation_count


def count_violations(fault_period, server_end_time, output="rna-1", *, has_membership=True, **fault_fields):
    def create_process(role, node, *events):
        return SimpleNamespace(role=role, node=node, start={"deadline_seconds": 5}, events=events)

    membership = {"event": "membership", "time": 100, "version": 1, "servers": ["server-2"], "previous_servers": []}
    fault = {"event": "fault", "kind": "kill", "target": "rna-1"} | fault_fields
    server_events = [membership] * has_membership + [{"event": "disconnect", "time": server_end_time}]
    processes = [
        create_process("site", "rna-1"),
        create_process("server", "server-1", *server_events),
        create_process("server", "server-2", membership),
        create_process(
            "injector",
            "injector",
            fault | dict(zip(("start_time", "end_time"), fault_period, strict=True)),
            {"event": "command", "time": 102, "name": "change-servers", "code": 0, "text": output},
            {"event": "membership-copy", "time": 300, "site": "rna-1", "version": 0, "servers": ["server-1"]},
        ),
    ]
    return len(list(check_sites_learn_memberships_from_their_servers(History(processes))))
