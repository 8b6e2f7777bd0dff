"""The links of a consortium with more servers than copies."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest
from prometheus_client import REGISTRY

from fedmatch.protocol import messages
from fedmatch.protocol.placement import Placement
from fedmatch.replication.ledger import Ledger
from fedmatch.server.admission import Admission
from fedmatch.site.daemon.links import ServerLinks
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario


def test_holders_learn_of_a_run_and_its_outcome_within_seconds_if_the_announcements_are_lost(monkeypatch):
    monkeypatch.setattr(ServerLinks, "announce_record", lambda *_: None)

    async def submit_run(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_queued_run()
        holders = Placement(consortium.list_names("server")).get_holders(run_id)
        await asyncio.sleep(10)
        assert all(consortium.read_record(server, run_id) for server in holders)
        for shard in consortium.list_names("shard"):
            consortium.start_node(shard)
        await asyncio.sleep(30)
        assert all(consortium.read_record(server, run_id).is_settled for server in holders)

    simulate_scenario(submit_run, server_count=48)


def test_pulls_of_a_link_do_not_grow_with_the_number_of_servers_that_start_one_after_another():
    async def count_pulls(consortium):
        servers, counts = consortium.list_names("server"), Counter()
        for server in servers:
            consortium.kill_node(server)
        consortium.network.on_message = lambda sender, message: counts.update([type(message)])
        for server in servers:
            await asyncio.sleep(0.05)
            consortium.start_node(server)
        await asyncio.sleep(STEP_SECONDS)
        return counts[messages.Pull] / (len(servers) * len(SITES))

    few, many = (simulate_consortium(count_pulls, 0, count) for count in (12, 48))
    assert many <= 1.25 * few


def test_metrics_name_an_absent_site():
    def get_absence_seconds(site):
        return REGISTRY.get_sample_value("fedmatch_site_absence_seconds", {"site": site})

    async def stop_site(scenario):
        scenario.kill_nodes("rna-1")
        await asyncio.sleep(STEP_SECONDS)
        assert get_absence_seconds("rna-1") > STEP_SECONDS - 1
        assert get_absence_seconds("rna-2") == 0

    simulate_scenario(stop_site, server_count=1)


def test_sites_that_connect_together_share_the_transactions_of_a_server(monkeypatch):
    counts = Counter()
    for name in ("merge_records", "store_catalogs"):

        def count_write(ledger, records, name=name, write=getattr(Ledger, name)):  # noqa: B008
            counts[name] += 1
            return write(ledger, records)

        monkeypatch.setattr(Ledger, name, count_write)

    async def start_sites(consortium):
        consortium.network.draw_delay = lambda *_: 0.01
        await asyncio.sleep(STEP_SECONDS)
        return consortium.network.message_counts

    message_counts = simulate_consortium(start_sites, 0, 1, sites=[f"rna-{number}" for number in range(24)])
    assert 0 < counts["merge_records"] <= message_counts["Withdrawals"] / 4
    assert 0 < counts["store_catalogs"] <= message_counts["Catalog"] / 4


def list_watched_servers(consortium, site):
    connections = consortium.processes[site].connections
    return {
        link.peer.name for link in connections if not link.is_closed and (link.is_needed() or link.is_peer_watching)
    }


def test_site_watches_the_driver_of_a_run_and_its_other_servers_only_once_it_is_old():
    async def submit_run(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_queued_run()
        assert list_watched_servers(consortium, "rna-1") == {(await scenario.call_client("get_status", run_id)).server}
        await asyncio.sleep(STEP_SECONDS)
        holders = Placement(consortium.list_names("server")).get_holders(run_id)
        assert list_watched_servers(consortium, "rna-1") == holders

    simulate_scenario(submit_run, server_count=6)


@pytest.mark.parametrize("survivor_index", [0, 1])
def test_run_reaches_its_third_server_before_the_links_to_the_other_two_time_out(survivor_index):
    async def cut_off_servers(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_queued_run()
        holders, sent = Placement(consortium.list_names("server")).get_holders(run_id), set()
        survivor = sorted(holders - {(await scenario.call_client("get_status", run_id)).server})[survivor_index]
        consortium.network.draw_delay = lambda *_: 0.01
        consortium.network.on_message = lambda sender, message: sent.add((sender, type(message)))
        with scenario.separate_nodes(holders - {survivor}, SITES):
            await asyncio.sleep(2.5)
            assert (survivor, messages.Open) in sent

    simulate_scenario(cut_off_servers, server_count=6)


def test_queued_run_leaves_an_owner_that_is_cut_off_within_the_timeout_of_a_watched_link():
    async def cut_off_owner(scenario):
        plan = scenario.create_plan("queued")
        with patch.object(Admission, "find_limit", return_value="server"):
            owner = (await scenario.call_client("submit_plan", plan)).server
            await asyncio.sleep(1)
            with scenario.separate_nodes([owner], [*SITES, "client"]):
                await asyncio.sleep(4)
                assert (await scenario.call_client("get_status", plan.run_id)).server not in (None, owner)

    simulate_scenario(cut_off_owner, server_count=6)
