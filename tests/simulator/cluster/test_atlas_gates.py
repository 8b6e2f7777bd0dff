"""What sites and servers send or export for an atlas after a command or a withdrawal that they have missed."""

import asyncio
import time
from contextlib import nullcontext
from datetime import timedelta
from functools import partial

import pytest

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import get_researcher_key
from fedmatch.protocol.placement import Placement, get_site_key
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.site.governance import confirmation
from fedmatch.site.governance.export_gate import ExportGate
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.deliveries import is_superseded
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import find_releases
from fedmatch.site.storage.results import expand_site_run_id
from fedmatch.transport.servers import ServerPool
from tests.simulator.cluster import atlases
from tests.simulator.cluster.atlases import simulate_without_shards
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import edit_config
from tests.simulator.method import create_spec
from tests.site.governance.exports import check_result_is_current

SERVERS = "server-1", "server-2", "server-3"
SITE = SITES[0]


def get_layout(scenario, site=SITE):
    return load_layout(get_node_directory(scenario.consortium.directory, site))


async def complete_atlas(scenario, **options):
    scenario.consortium.start_node("shard-1")
    await scenario.call_client("submit_atlas", "immune", "label", **options)
    status = await scenario.call_client("wait_for_atlas", "immune", timeout_seconds=30)
    assert status.state == "succeeded"
    return status


async def check_run(scenario, run_id, **options):
    check = partial(check_result_is_current, get_layout(scenario), run_id, **options)
    await scenario.consortium.start_steward(SITE, check)


async def read_atlas(scenario, version=None, *, site=SITE, is_offline=False):
    def read_version():
        return ExportGate(get_layout(scenario, site), is_offline=is_offline).read_atlas("researcher", "immune", version)

    return await scenario.consortium.start_steward(site, read_version)


async def publish_withdrawal(scenario, site):
    def post_withdrawal():
        key = WithdrawalKey(create_spec(0).get_dataset(site.partition("-")[0]), "b" * 64)
        message, servers = messages.Withdrawals(frozenset([key])), ServerPool(get_layout(scenario, site).directory)
        assert servers.broadcast_to_holders(
            get_site_key(site), message, messages.Withdrawals, messages.WITHDRAWALS_PATH
        )

    await scenario.consortium.start_steward(site, post_withdrawal)


def test_outdated_site_and_server_start_no_run_of_a_cancelled_atlas():
    async def execute_schedule(scenario):
        scenario.kill_nodes(SITE, SITES[2])
        status = await scenario.call_client("submit_atlas", "immune", "label")
        snapshots = {"server-3": scenario.consortium.take_snapshot("server-3")}
        await scenario.call_client("cancel_atlas", "immune")
        scenario.kill_nodes(SITES[1], *SERVERS)
        await scenario.restart_nodes("server-3", snapshots=snapshots)
        await scenario.restart_nodes(SITES[2])
        assert list(get_layout(scenario, SITES[2]).mirror_directory.glob("atlases/*"))
        assert scenario.consortium.read_record(SITES[2], status.runs[1].run_id) is None

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_atlas_proceeds_after_the_expiry_of_its_certificate_unless_that_is_revoked(monkeypatch, is_revoked):
    async def execute_schedule(scenario):
        directory = scenario.consortium.directory
        issue_node(directory / "authority", directory, "researcher", "researcher", timedelta(hours=1))
        scenario.kill_nodes(SITE, SITES[2])
        await scenario.call_client("submit_atlas", "immune", "label")
        issue_node(directory / "authority", directory, "researcher", "researcher")
        if is_revoked:
            scenario.consortium.revoke_node("researcher", SERVERS)
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda read_clock=time.time: read_clock() + 24 * 3600)
            await scenario.restart_nodes(*SITES, "shard-1")
            await asyncio.sleep(4 * STEP_SECONDS)
            assert len(create_alignment_store(get_layout(scenario)).list_names()) == (not is_revoked)
            if not is_revoked:
                assert (await scenario.call_client("get_atlas_status", "immune")).state == "succeeded"

    simulate_without_shards(execute_schedule, 3)


def test_request_during_a_reload_of_the_index_finds_its_atlas(monkeypatch):
    index_record, counts = AtlasTable._index_record, []

    async def count_entries(table, *arguments):
        counts.append(len(table.entries))
        return await index_record(table, *arguments)

    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        await asyncio.sleep(STEP_SECONDS)
        monkeypatch.setattr(AtlasTable, "_index_record", count_entries)
        await scenario.change_servers([], ["server-3"])
        assert counts and all(counts)

    simulate_without_shards(execute_schedule, 3)


def refuse_summaries(monkeypatch):
    """Return the set of the sites that refuse."""
    sites, handle_message = set(), atlases._SummarySender.handle_message

    async def handle_or_refuse(sender, message, server):
        is_refused = sender._host.site in sites
        return messages.Rejected("refused", "no") if is_refused else await handle_message(sender, message, server)

    monkeypatch.setattr(atlases._SummarySender, "handle_message", handle_or_refuse)
    return sites


@pytest.mark.parametrize("fault", [None, "refusal", "absence"])
def test_held_summary_is_aligned_only_while_its_site_confirms_it(monkeypatch, fault):
    (refusing_sites := refuse_summaries(monkeypatch)).add(SITES[2])

    async def execute_schedule(scenario):
        counts = scenario.consortium.network.message_counts
        scenario.consortium.start_node("shard-1")
        await scenario.call_client("submit_atlas", "immune", "label")
        await asyncio.sleep(5 * STEP_SECONDS)
        assert (await scenario.call_client("get_atlas_status", "immune")).reason == f"site {SITES[2]}: no"
        refusing_sites.update([SITES[1]] * (fault == "refusal"))
        scenario.kill_nodes(*[SITES[1]] * (fault == "absence"))
        refusing_sites.remove(SITES[2])
        await asyncio.sleep(3 * STEP_SECONDS)
        assert counts["Align"] == len(create_alignment_store(get_layout(scenario)).list_names()) == (fault is None)

    simulate_without_shards(execute_schedule, 1)


def test_cached_alignment_does_not_leave_after_a_refusal(monkeypatch):
    refusing_sites = refuse_summaries(monkeypatch)

    async def execute_schedule(scenario):
        await complete_atlas(scenario)
        refusing_sites.add(SITES[1])
        (store := create_alignment_store(get_layout(scenario))).delete_file(store.list_names()[0])
        await scenario.restart_nodes(SITE)
        assert not store.list_names()
        refusing_sites.clear()
        await asyncio.sleep(2 * STEP_SECONDS)
        assert store.list_names()

    simulate_without_shards(execute_schedule, 1)


def test_snapshot_requests_the_labels_again_that_its_catch_up_supersedes():
    async def execute_schedule(scenario):
        run_id = (await complete_atlas(scenario)).runs[0].run_id
        await asyncio.sleep(STEP_SECONDS)
        snapshots = await scenario.take_snapshots(SITE)
        scenario.kill_nodes(SITE)
        scenario.consortium.replace_disk(SITE)
        await scenario.restart_nodes(SITE)
        await asyncio.sleep(3 * STEP_SECONDS)
        counts = scenario.consortium.network.message_counts
        counts.clear()
        await scenario.restart_nodes(SITE, snapshots=snapshots)
        await asyncio.sleep(3 * STEP_SECONDS)
        record = scenario.consortium.read_record(SITE, run_id)
        (header,) = find_releases(get_layout(scenario), run_id, record.commits[-1].version)
        assert not is_superseded(record, header) and counts["Release"]

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("is_offline", [False, True])
def test_stopped_site_exports_no_replaced_version_as_the_newest(is_offline):
    async def execute_schedule(scenario):
        await complete_atlas(scenario)
        scenario.kill_nodes(SITE)
        assert not (await read_atlas(scenario)).part.actions
        await scenario.call_client("update_atlas", "immune", label_column="other")
        with pytest.raises(UnavailableError, match="has yet to copy version 2 of atlas immune"):
            await read_atlas(scenario, is_offline=is_offline)
        assert (await read_atlas(scenario, 1, is_offline=is_offline)).part.actions == {"supersede"}

    simulate_without_shards(execute_schedule, 3)


def test_stopped_sites_export_neither_a_removed_atlas_nor_its_runs():
    async def execute_schedule(scenario):
        run_id = (await complete_atlas(scenario)).runs[0].run_id
        scenario.kill_nodes(*SITES[:2])
        await check_run(scenario, run_id)
        await scenario.call_client("remove_atlas", "immune")
        assert await read_atlas(scenario) is None
        with pytest.raises(InputError, match="has been removed with atlas immune"):
            await check_run(scenario, run_id)

    simulate_without_shards(execute_schedule, 3)


def test_export_of_an_atlas_needs_servers_that_have_caught_up():
    async def execute_schedule(scenario):
        await complete_atlas(scenario)
        scenario.kill_nodes(*SITES, "server-1")
        assert await read_atlas(scenario)
        await scenario.restart_nodes("server-2")
        with pytest.raises(UnavailableError, match=r"atlas immune is not confirmed: .*pass --offline"):
            await read_atlas(scenario)
        assert await read_atlas(scenario, is_offline=True)

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("has_embedding", [False, True])
def test_withdrawal_of_a_stopped_site_shows_in_the_status_and_in_the_exports_that_depend_on_it(has_embedding):
    async def execute_schedule(scenario):
        await complete_atlas(scenario, embedding=has_embedding)
        scenario.kill_nodes(SITES[2])
        assert not (await read_atlas(scenario)).has_withdrawal
        await publish_withdrawal(scenario, SITES[2])
        await scenario.restart_nodes("server-1")
        status = await scenario.call_client("get_atlas_status", "immune")
        assert [run.notice for run in status.runs] == [None, "site rna-2 has withdrawn a donor from the run's dataset"]
        assert (await read_atlas(scenario)).has_withdrawal
        assert (await read_atlas(scenario, site=SITES[1])).has_withdrawal == has_embedding

    simulate_without_shards(execute_schedule, 3)


def test_published_withdrawal_reaches_the_servers_that_are_no_holders(monkeypatch):
    keys = frozenset([WithdrawalKey("a" * 64, "b" * 64)])

    def read_keys(layout):
        servers, request = ServerPool(layout.directory), messages.Withdrawals()
        replies, _ = servers.broadcast_request(servers.names, request, messages.Withdrawals, messages.WITHDRAWALS_PATH)
        return [reply.keys for reply in replies.values()]

    async def execute_schedule(scenario):
        scenario.kill_nodes(SITE)
        monkeypatch.setattr(confirmation, "read_withdrawal_keys", lambda _: keys)
        publish = partial(confirmation.confirm_withdrawals, may_publish=True)
        await scenario.consortium.start_steward(SITE, publish, get_layout(scenario))
        assert await scenario.consortium.start_steward(SITE, read_keys, get_layout(scenario)) == [keys] * 5

    simulate_scenario(execute_schedule, 5)


@pytest.mark.parametrize("erasure", ["withdrawal", "removal"])
@pytest.mark.parametrize("has_holder", [False, True])
def test_outdated_servers_do_not_vouch_for_a_snapshot(erasure, has_holder):
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        snapshots = await scenario.take_snapshots(SITE, "server-2")
        scenario.kill_nodes("server-3")
        if erasure == "removal":
            scenario.kill_nodes("server-2")
            await scenario.call_client("remove_run", run_id)
        else:
            await publish_withdrawal(scenario, SITE)
        await scenario.keep_running()
        for name, snapshot in snapshots.items():
            scenario.consortium.revert_to_snapshot(name, snapshot)
        await scenario.keep_running(*SERVERS[not has_holder :])
        expected = "has been removed|lacks a withdrawal" if has_holder else "pass --offline"
        with pytest.raises((UnavailableError, InputError), match=expected):
            await check_run(scenario, run_id)

    simulate_scenario(execute_schedule)


def test_export_of_a_run_with_a_former_partner_needs_its_retirement():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes(SITES[1])
        await scenario.restart_nodes(*SERVERS)
        with pytest.raises(UnavailableError, match="if rna-1 has left, add it to the servers' retired_sites"):
            await check_run(scenario, run_id)
        for server in SERVERS:
            edit_config(scenario, server, retired_sites=(SITES[1],))
        await scenario.restart_nodes(*SERVERS)
        await check_run(scenario, run_id)

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_known", [False, True])
def test_run_that_only_the_servers_hold_is_not_called_unknown(is_known):
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes(SITE)
        scenario.consortium.replace_disk(SITE)
        with pytest.raises(UnavailableError, match="has yet to copy run") if is_known else nullcontext():
            await check_run(scenario, run_id if is_known else "0" * len(run_id))

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_prefix_is_unknown_only_at_a_site_that_has_caught_up(is_disk_lost):
    async def execute_schedule(scenario):
        await scenario.submit_runs()
        scenario.kill_nodes(SITE)
        if is_disk_lost:
            scenario.consortium.replace_disk(SITE)
        for text in ("0" * 8, "first-run"):
            with pytest.raises(UnavailableError if is_disk_lost else (InputError, NotFoundError)):
                expand_site_run_id(get_layout(scenario), text)

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("command", ["atlas", "prefix", "export"])
def test_command_learns_that_all_its_servers_have_been_removed(command):
    async def execute_schedule(scenario):
        servers = scenario.consortium.list_names("server")
        run_id = (await complete_atlas(scenario)).runs[0].run_id
        key = {"atlas": get_researcher_key("researcher"), "prefix": run_id, "export": get_site_key(SITE)}[command]
        snapshots = await scenario.take_snapshots(SITE)
        await scenario.call_client("list_atlases")
        original = (scenario.consortium.directory / "client" / "node.toml").read_bytes()
        await scenario.change_servers([], holders := sorted(Placement(servers).get_holders(key)))
        scenario.kill_nodes(*holders)
        await asyncio.sleep(STEP_SECONDS)
        assert (scenario.consortium.directory / "node.toml").read_bytes() == original
        if command == "atlas":
            assert (await scenario.call_client("get_atlas_status", "immune")).state == "succeeded"
        elif command == "prefix":
            assert await scenario.call_client("expand_run_id", run_id[:8]) == run_id
        else:
            scenario.kill_nodes(SITE)
            scenario.consortium.revert_to_snapshot(SITE, snapshots[SITE])
            await check_run(scenario, run_id)

    simulate_without_shards(execute_schedule, 4)
