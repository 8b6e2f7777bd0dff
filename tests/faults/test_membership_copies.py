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
    def create_process(role, node, *events):
        return SimpleNamespace(role=role, node=node, start={"deadline_seconds": 5}, events=events)

    membership = {"event": "membership", "time": 100, "version": 1, "servers": ["server-2"], "previous_servers": []}
    fault = {"event": "fault", "kind": "kill", "target": "rna-1"}
    processes = [
        create_process("site", "rna-1"),
        create_process("server", "server-1", membership, {"event": "disconnect", "time": server_end_time}),
        create_process(
            "injector",
            "injector",
            fault | dict(zip(("start_time", "end_time"), fault_period, strict=True)),
            {"event": "command", "time": 102, "name": "change-servers", "code": 0, "text": output},
            {"event": "membership-copy", "time": 300, "site": "rna-1", "version": 0, "servers": ["server-1"]},
        ),
    ]
    assert len(list(check_sites_learn_memberships_from_their_servers(History(processes)))) == violation_count
