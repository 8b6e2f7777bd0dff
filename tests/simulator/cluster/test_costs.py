"""Counts of messages, which unlike CPU time are exact."""

import asyncio
from collections import Counter
from functools import partial
from statistics import mean

import pytest

from tests.simulator.cluster.consortium import SITES, simulate_consortium

RUN_COUNT = 40


async def execute_burst(consortium):
    """Return the messages by type, and the runs by owner, of simultaneous runs from independent clients."""

    def execute_run(name):
        client, plan = consortium.create_client(name), consortium.create_plan(name, SITES[1], seed=2)
        owner = client.submit_plan(plan).server
        assert client.wait_for_run(plan.run_id, timeout_seconds=300).state == "succeeded"
        return owner

    await asyncio.sleep(10)
    consortium.network.message_counts.clear()
    names = [f"client-{index}" for index in range(RUN_COUNT)]
    owners = await asyncio.gather(*(consortium.start_researcher(name, execute_run, name) for name in names))
    return consortium.network.message_counts.copy(), Counter(owners)


@pytest.mark.parametrize("shard_count", [3, 24])
def test_messages_of_a_run_do_not_grow_with_the_number_of_servers(shard_count):
    (few, few_owners), (many, _) = (
        simulate_consortium(execute_burst, 0, count, shard_count=shard_count) for count in (3, 24)
    )
    assert many.total() <= 1.1 * few.total(), many - few
    assert many["Pull"] <= 12 * RUN_COUNT
    assert max(few["Open"], many["Open"]) <= 6 * RUN_COUNT
    assert max(few_owners.values()) <= 15


@pytest.mark.parametrize("shard_count", [3, 24])
def test_busiest_of_many_servers_gets_few_runs_of_a_burst(shard_count):
    """The run ids select the servers, so a single burst gives 3 to 6. Without a preferred server, the mean is 5."""

    async def count_most_runs(seed, consortium):
        def submit_run(name):
            plan = consortium.create_plan(f"{name}/{seed}", SITES[1], seed=2)
            return consortium.create_client(name).submit_plan(plan).server

        await asyncio.sleep(10)
        names = [f"client-{index}" for index in range(RUN_COUNT)]
        owners = await asyncio.gather(*(consortium.start_researcher(name, submit_run, name) for name in names))
        return max(Counter(owners).values())

    counts = [simulate_consortium(partial(count_most_runs, s), s, 24, shard_count=shard_count) for s in range(6)]
    assert mean(counts) <= 4, counts
