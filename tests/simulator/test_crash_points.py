"""Every node crashes once at every point before and after a durable write of a run and of its removal."""

import itertools

import pytest

from tests.simulator.scenarios import cut_all_power, get_record, submit_run


@pytest.mark.parametrize("is_power_lost", [False, True], ids=["kill", "power loss"])
@pytest.mark.parametrize("is_removal", [False, True], ids=["run", "removal"])
@pytest.mark.parametrize("node_name", ["protein-1", "rna-1", "server-1"])
def test_crash_at_every_write(node_name, is_removal, is_power_lost):
    for crash_point in itertools.count():
        with submit_run() as (simulation, checker):
            (node,) = (node for node in simulation.nodes if node.name == node_name)
            server = simulation.servers[0]
            if is_removal:
                simulation.recover_runs()
            node.crash_countdown = crash_point
            if is_removal:
                simulation.execute_step(server.handle_request, checker, "tombstone")
            else:
                server.schedule_runs()
            simulation.execute_events()
            if node.is_running:
                break
            if is_power_lost:
                node.lose_power()
            simulation.recover_runs()
            cut_all_power(simulation)  # What the killed process left unsynced must have been synced since.
            simulation.recover_runs()
            assert get_record(server).outcome.state == "succeeded"
            assert get_record(server).commits == checker.reference
    assert crash_point >= (2 if is_removal else 12)
