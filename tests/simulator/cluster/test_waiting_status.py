"""A status that waits for a run's end uses the replies which settle it, but only to requests that follow its own."""

import asyncio

import pytest

from fedmatch.protocol import api, messages
from fedmatch.protocol.records import OutcomeStage
from fedmatch.replication.client import QuorumClient
from tests.simulator.cluster.scenario import simulate_scenario


async def read_status_from(scenario, is_trigger):
    """Send a waiting status at the first message that `is_trigger`. Return it with the stage of each later `Merge`."""
    consortium, trigger, stages = scenario.consortium, asyncio.Event(), []
    run_id, network = await scenario.submit_queued_run(), consortium.network
    draw_delay = network.draw_delay
    network.draw_delay = lambda *route: 0.001 if "client" in route else 0.1

    def observe_message(sender, message):
        if trigger.is_set() and isinstance(message, messages.Merge):
            stages.append(message.record.outcome_stage)
        if is_trigger(message):
            trigger.set()

    network.on_message = observe_message
    consortium.start_node("shard-1")
    await trigger.wait()
    client = QuorumClient(consortium.directory)
    replies = await consortium.start_researcher("client", client.read_statuses, api.GetStatus(run_id, 5.0), run_id)
    network.draw_delay = draw_delay
    assert [reply.state for reply in replies.values()] == ["succeeded"] * len(replies)
    return list(replies.values())[-1], stages


def test_only_server_asks_no_site_again_and_tells_the_rna_site_afterwards():
    async def wait_from_the_finish(scenario):
        reply, stages = await read_status_from(scenario, lambda message: isinstance(message, messages.Finish))
        assert stages == [OutcomeStage.NONE, OutcomeStage.DECIDED, OutcomeStage.COPIED, OutcomeStage.SETTLED]
        assert reply.copy_sites == {"protein-1"}
        await asyncio.sleep(1)
        assert scenario.consortium.read_record("rna-1", reply.run_id).is_settled

    simulate_scenario(wait_from_the_finish, server_count=1)


def test_one_of_three_servers_replies_only_once_both_sites_hold_the_outcome():
    async def wait_from_the_finish(scenario):
        reply, _ = await read_status_from(scenario, lambda message: isinstance(message, messages.Finish))
        assert reply.copy_sites == {"protein-1", "rna-1"}

    simulate_scenario(wait_from_the_finish)


@pytest.mark.parametrize("stage", [OutcomeStage.DECIDED, OutcomeStage.COPIED], ids=lambda stage: stage.name)
def test_status_that_follows_a_request_of_the_driver_asks_both_sites(stage):
    def is_trigger(message):
        return isinstance(message, messages.Merge) and message.record.outcome_stage == stage

    async def wait_from_the_stage(scenario):
        _, stages = await read_status_from(scenario, is_trigger)
        assert stages.count(OutcomeStage.SETTLED) == 2

    simulate_scenario(wait_from_the_stage, server_count=1)
