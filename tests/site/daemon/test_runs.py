import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from fedmatch.protocol import messages
from fedmatch.site.daemon.runs import RunQueue
from tests.simulator.simulation import create_record


def execute_restricted_step(context, message, server):
    if isinstance(message, messages.Step):
        context.model = SimpleNamespace(is_restricted=True)
    return message


async def check_restricted_runs():
    host = Mock(site="rna-1", handle_message=execute_restricted_step)
    host.egress.authorize_message = lambda message, server: message
    host.registry.get_metacell_count.return_value = 400_000
    queue, connection = RunQueue(host, 1), Mock(is_closed=False)
    records = [create_record(0, nonce=str(index)) for index in range(2)]
    first_step, second_step = (messages.Step(messages.Position(r.run_id, 0, "", 1), b"") for r in records)
    for message in (*map(messages.Open, records), first_step):
        assert await queue.handle_message(connection, message) is message
    assert (await queue.handle_message(connection, second_step)).kind == "busy"
    queue.close_run(connection, messages.Close(records[1].run_id))

    opening = asyncio.create_task(queue.handle_message(connection, messages.Open(records[1], is_blocking=True)))
    await asyncio.wait([opening], timeout=0.1)
    assert not opening.done()
    queue.close_run(connection, messages.Close(records[0].run_id))
    await asyncio.wait_for(opening, 10)
    assert await queue.handle_message(connection, second_step) is second_step


def test_run_that_outgrows_its_admission_queues_again_with_its_real_size():
    asyncio.run(check_restricted_runs())
