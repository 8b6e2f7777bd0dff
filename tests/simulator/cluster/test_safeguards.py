"""Fixed schedules that random ones rarely produce. Each passes, and fails once its safeguard is removed."""

import asyncio
import itertools
from contextlib import closing, suppress
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.deploy import servers
from fedmatch.errors import UnavailableError
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import placement, quorum, replies
from fedmatch.protocol.records import RunCommand, Signed
from fedmatch.server import catch_up as server_catch_up
from fedmatch.server.members import Members
from fedmatch.server.sites import SiteRegistry
from fedmatch.site.daemon import catch_up as site_catch_up
from fedmatch.storage.ledger import Ledger, LedgerError
from fedmatch.storage.replication import RecordVerifier
from fedmatch.transport.quorum_client import QuorumClient
from tests.simulator.cluster.checker import HistoryChecker
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.loop import CURRENT_PROCESS
from tests.simulator.method import ViolationError, require
from tests.simulator.test_mutations import mutate_function

STEP_SECONDS = 6
"""Longer than a link's timeout."""


class Scenario:
    def __init__(self, consortium):
        self.consortium, self.checker = consortium, HistoryChecker(consortium)
        self._nonces = map(str, itertools.count())

    async def send_request(self, action, *arguments):
        """A refusal is always allowed; the checker judges the replies."""

        def call_action():
            with suppress(UnavailableError):
                action(self.consortium.create_client("client"), *arguments)

        await self.consortium.start_researcher("client", call_action)

    async def submit_runs(self, count=1):
        for nonce in itertools.islice(self._nonces, count):
            await self.send_request(self.checker.submit_run, plan := self.consortium.create_plan(nonce, SITES[1], 2))
        await asyncio.sleep(STEP_SECONDS)
        return plan.run_id

    async def keep_running(self, *names):
        """Kill the other sites and servers, and then start those of `names` that are down."""
        for name in sorted(self.consortium.list_names("site", "server"), key=names.__contains__):
            (self.consortium.start_node if name in names else self.consortium.kill_node)(name)
        await asyncio.sleep(STEP_SECONDS)

    async def change_servers(self, added, removed):
        directory = self.consortium.directory
        await asyncio.sleep(1)
        await self.consortium.start_researcher(
            "operator", servers.change_servers, directory, directory / "authority", added, removed
        )


async def list_without_the_confirming_nodes(scenario):
    await scenario.keep_running(*SITES, "server-1")
    await scenario.submit_runs()
    await scenario.keep_running("server-2", "server-3")


async def submit_with_two_holders(scenario):
    await scenario.keep_running("protein-1", "server-1")
    await scenario.submit_runs()
    await scenario.keep_running("rna-1", "rna-2", "server-2", "server-3")


async def cancel_at_two_servers(scenario):
    consortium = scenario.consortium
    for shard in consortium.list_names("shard"):
        consortium.kill_node(shard)
    run_id = await scenario.submit_runs()
    consortium.block_routes(routes := list(itertools.product(("client", "server-1", "server-2"), (*SITES, "server-3"))))
    await asyncio.sleep(STEP_SECONDS)
    await scenario.send_request(scenario.checker.cancel_run, run_id)
    consortium.start_node("shard-3")
    await asyncio.sleep(STEP_SECONDS)
    consortium.block_routes(routes, -1)


async def remove_while_a_server_is_down(scenario):
    run_id = await scenario.submit_runs()
    await scenario.keep_running(*SITES, "server-1")
    await scenario.send_request(scenario.checker.remove_run, run_id)
    await scenario.keep_running("server-1", "server-2", "server-3")


async def remove_another_listed_run_at_each_server(scenario):
    """Each server's two newest runs include one that the other server knows as removed."""
    first_id, second_id, *removed_ids = [await scenario.submit_runs() for _ in range(4)]
    for server, run_id in zip(("server-1", "server-2"), removed_ids, strict=True):
        scenario.checker.runs[run_id].is_removal_requested = True
        body = msgspec.msgpack.encode(RunCommand("remove", run_id))
        tombstone = Signed(body, *sign_message(scenario.consortium.directory, body))
        with closing(Ledger(scenario.consortium.get_data_directory(server), is_owner=False)) as ledger:
            ledger.store_records([replace(ledger.read_record(run_id), tombstone=tombstone)])
    await scenario.keep_running("server-1", "server-2")

    def check_list(client):
        require([status.run_id for status in client.list_runs(2)] == [second_id, first_id], "the list is too short")

    await scenario.send_request(check_list)


async def fail_to_store_a_record(scenario):
    """The other servers stay connected to the sites, and have no other sign of a fault."""
    verify_record = RecordVerifier.verify_record

    def fail_at_other_servers(*arguments):
        if CURRENT_PROCESS.get().name in ("server-2", "server-3"):
            raise LedgerError("the record was not stored")
        verify_record(*arguments)

    with patch.object(RecordVerifier, "verify_record", fail_at_other_servers):
        scenario.consortium.block_routes(routes := [("client", "server-2"), ("client", "server-3")])
        await scenario.submit_runs()
        scenario.consortium.block_routes(routes, -1)
        await scenario.keep_running(*SITES, "server-2", "server-3")
        await scenario.send_request(scenario.checker.list_runs)


async def empty_the_confirming_server(scenario):
    await list_without_the_confirming_nodes(scenario)
    scenario.consortium.replace_disk("server-1")
    await scenario.keep_running("server-1", "server-2", "server-3")


async def empty_a_confirming_site(scenario):
    await list_without_the_confirming_nodes(scenario)
    scenario.consortium.replace_disk("rna-1")
    await scenario.keep_running("rna-1", "rna-2", "server-2", "server-3")


async def remove_the_confirming_server(scenario):
    await list_without_the_confirming_nodes(scenario)
    await scenario.keep_running("server-1", "server-2", "server-3")
    await scenario.change_servers([], ["server-1"])


async def replace_the_dead_confirming_server(scenario):
    await list_without_the_confirming_nodes(scenario)
    await scenario.change_servers([scenario.consortium.create_server()], ["server-1"])


async def remove_three_dead_servers_of_five(scenario):
    await scenario.submit_runs(40)
    await scenario.keep_running(*SITES, "server-4", "server-5")
    await scenario.change_servers([], ["server-1", "server-2", "server-3"])
    await asyncio.sleep(STEP_SECONDS)
    await scenario.consortium.start_researcher("client", scenario.checker.check_final_state)


# The schedule, its number of servers, and the mutation: a function, a fragment of its source and the replacement.
CASES = [
    (list_without_the_confirming_nodes, 3, quorum.is_read_quorum, "(len(sites) + len(group) + 1) // 2", "2"),
    (submit_with_two_holders, 3, quorum.is_write_quorum, "// 2 + 1", "// 2"),
    (cancel_at_two_servers, 3, QuorumClient.cancel_without_sites, "return None", "return replies['server-1'].status"),
    (remove_while_a_server_is_down, 3, replies.merge_run_lists, "not in removed_run_ids", ""),
    (remove_another_listed_run_at_each_server, 2, replies.has_newest_runs, "not cutoff_times", "True"),
    (fail_to_store_a_record, 3, SiteRegistry._is_replicating, "self.links[site].puller.has_failed", "False"),
    (empty_the_confirming_server, 3, server_catch_up.detect_replaced_ledger, "not has_anchor(directory))", "True)"),
    (empty_a_confirming_site, 3, site_catch_up.CatchUp._has_record_quorum, "has_partner or self._is_new", "True"),
    (remove_the_confirming_server, 3, placement._select_copy_targets, "len(groups[0]) < len(groups[-1])", "False"),
    (replace_the_dead_confirming_server, 3, Members.adopt_membership, "and membership.lost_servers", "and False"),
    (remove_three_dead_servers_of_five, 5, site_catch_up.CatchUp._offer_moved_records, "if not ", "if False and "),
]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case[0].__name__)
def test_schedule_needs_its_safeguard(case, monkeypatch):
    schedule, server_count, *mutation = case

    async def execute_schedule(consortium):
        await asyncio.sleep(STEP_SECONDS)
        await schedule(scenario := Scenario(consortium))
        await scenario.send_request(scenario.checker.list_runs)

    simulate_consortium(execute_schedule, 0, server_count)
    mutate_function(monkeypatch, *mutation)
    with pytest.raises(ViolationError):
        simulate_consortium(execute_schedule, 0, server_count)
