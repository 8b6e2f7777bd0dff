"""A run with a message above the limit fails with the cause, instead of being repeated for ever."""

import asyncio

import pytest

from fedmatch.protocol import messages
from fedmatch.server.admission import Admission
from fedmatch.transport.connection import MessageTooLargeError
from tests.simulator.cluster.network import MemoryConnection
from tests.simulator.cluster.scenario import simulate_scenario


def has_step_output(_, reply):
    return isinstance(reply, messages.StepOutput) or getattr(reply, "next_output", None)


@pytest.mark.parametrize("is_too_large", [has_step_output, lambda message, _: isinstance(message, messages.Solve)])
def test_run_fails_and_names_the_option(monkeypatch, is_too_large):
    async def check_reply(message, call):
        if is_too_large(message, reply := await call):
            raise MessageTooLargeError("a message is above the limit")
        return reply

    def call_with_limit(connection, message, rank=0, call=MemoryConnection.call):
        return asyncio.ensure_future(check_reply(message, call(connection, message, rank)))

    async def execute_schedule(scenario):
        await scenario.call_client("submit_plan", plan := scenario.create_plan("0"))
        status = await scenario.call_client("wait_for_run", plan.run_id, timeout_seconds=30)
        assert (status.state, "smaller --sample-size" in status.reason) == ("failed", True)
        await scenario.call_client("remove_run", plan.run_id)

    monkeypatch.setattr(MemoryConnection, "call", call_with_limit)
    simulate_scenario(execute_schedule)


def test_server_drives_only_as_many_large_runs_as_fit_its_memory(monkeypatch):
    def add_run(admission, run, add_run=Admission.add_run):
        add_run(admission, run)
        driver_counts.append(admission.driver_count)

    async def execute_schedule(scenario):
        await scenario.submit_runs(8)
        for run_id in scenario.checker.runs:
            assert (await scenario.call_client("wait_for_run", run_id)).state == "succeeded"

    driver_counts = []
    monkeypatch.setattr(Admission, "add_run", add_run)
    monkeypatch.setattr("fedmatch.server.scheduler.estimate_summary_bytes", lambda *_: messages.MAX_MESSAGE_BYTES)
    simulate_scenario(execute_schedule, 1)
    assert max(driver_counts) == 3
