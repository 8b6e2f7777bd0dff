"""An atlas has one history and one outcome for each version, whatever competes with a command or interrupts it."""

import asyncio
import itertools
import time
from collections import Counter
from functools import partial
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.atlas import decisions, plan
from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.authority import KEY_FILE, issue_node
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol.atlas import AtlasRecord, AtlasSettings
from fedmatch.protocol.atlas_proposals import DECIDED_ROUND
from fedmatch.server.atlases.api import AtlasApi
from fedmatch.site.daemon.atlas_runs import AtlasRunner
from fedmatch.site.governance.atlases import summarize_atlases
from fedmatch.site.storage.atlases import list_atlas_parts
from fedmatch.site.storage.records import list_site_records, read_site_record
from tests.simulator.cluster import atlases, environment
from tests.simulator.cluster.atlases import (
    _export_site,
    patch_atlas_environment,
    simulate_rival_seed,
    simulate_without_shards,
)
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.scenario import STEP_SECONDS, Scenario
from tests.simulator.cluster.test_atlas_gates import get_layout
from tests.simulator.cluster.test_atlas_quorums import SERVERS, cancel_at_one_server, complete_atlas, read_state
from tests.simulator.method import ViolationError


async def get_status(scenario):
    return await scenario.call_client("get_atlas_status", "immune")


async def submit_atlas(scenario, **options):
    return await scenario.call_client("submit_atlas", "immune", "label", **options)


def create_version(client, sites):
    settings = AtlasSettings("label", selection=tuple(sites))
    datasets = plan.select_datasets(settings, client._list_datasets())
    requests = plan.plan_requests("researcher", settings, datasets)
    return plan.create_version("immune", 1, settings, datasets, requests, client._sign_statement)


async def interleave_command(scenario, write_index, interrupt, method, *arguments, **options):
    """Call `interrupt()` just before the write with `write_index` of the client's `method`."""
    client, indices = scenario.consortium.create_client("client"), itertools.count()
    confirm_record = client._atlases._servers.confirm_record

    def interrupt_and_confirm(record):
        if next(indices) == write_index:
            interrupt()
        return confirm_record(record)

    client._atlases._servers.confirm_record = interrupt_and_confirm
    call = partial(getattr(client, method), "immune", *arguments, **options)
    return await scenario.consortium.start_researcher("client", call)


def test_competing_clients_keep_the_promises_under_faults_and_changes_of_servers():
    totals = sum(map(simulate_rival_seed, range(3)), Counter())
    assert all(totals[f"rival {action}_atlas"] >= 2 for action in ("submit", "update", "cancel", "remove"))


def test_schedule_finds_the_races_of_unconditional_writes(monkeypatch):
    def write_unconditionally(decider, history, own):
        decision = replace(own, round_number=DECIDED_ROUND)
        return decision, decider._apply_decision(history._replace(current=None), decision)

    monkeypatch.setattr(decisions.AtlasDecider, "decide_slot", write_unconditionally)
    with pytest.raises(ViolationError, match=r"forked version|changed outcome|lost update"):
        for seed in range(3):
            simulate_rival_seed(seed)


@pytest.mark.parametrize("write_index", range(3))
def test_cancellation_and_end_agree_on_one_outcome(write_index):
    async def execute_schedule(scenario):
        consortium, loop, states = scenario.consortium, asyncio.get_running_loop(), []
        await submit_atlas(scenario)

        def wait_for_end():
            loop.call_soon(consortium.start_node, "shard-1")
            states.append(consortium.create_client("client").wait_for_atlas("immune", timeout_seconds=30).state)

        states.append((await interleave_command(scenario, write_index, wait_for_end, "cancel_atlas")).state)
        assert [*states, await read_state(scenario)] == ["cancelled" if write_index else "succeeded"] * 3

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("write_index", range(5))
def test_concurrent_updates_both_take_effect(write_index):
    async def execute_schedule(scenario):
        await submit_atlas(scenario)
        update = partial(scenario.consortium.create_client("client").update_atlas, "immune", label_column="other")
        await interleave_command(scenario, write_index, update, "update_atlas", drop=SITES[2])
        status = await complete_atlas(scenario)
        parts = list_atlas_parts(get_layout(scenario))
        assert (status.version, status.dropped, parts[-1].header.settings.label_column) == (3, (SITES[2],), "other")
        assert [(part.header.version, part.actions) for part in parts] == [
            (1, {"supersede"}),
            (2, {"supersede"}),
            (3, set()),
        ]

    simulate_without_shards(execute_schedule, 3)


def test_losing_submission_starts_no_run():
    async def execute_schedule(scenario):
        submit = partial(scenario.consortium.create_client("client").submit_atlas, "immune", "x", datasets=SITES[:2])
        with pytest.raises(InputError, match="exists already"):
            await interleave_command(scenario, 1, submit, "submit_atlas", "label")
        await complete_atlas(scenario)
        layout = get_layout(scenario, SITES[2])
        assert (list_site_records(layout), summarize_atlases(layout)) == ([], [])

    simulate_without_shards(execute_schedule, 3)


def test_absent_site_of_a_losing_submission_does_not_block_the_name():
    async def execute_schedule(scenario):
        client = scenario.consortium.create_client("client")
        await submit_atlas(scenario, datasets=SITES[:2])
        loser = create_version(client._atlases, SITES[::2])
        proposal = client._atlases._sign_statement(decisions.create_start_proposal(loser.key))
        write = client._atlases._servers.confirm_record, replace(loser, signed_proposals=(proposal,))
        await scenario.consortium.start_researcher("client", *write)
        await scenario.call_client("cancel_atlas", "immune")
        await scenario.call_client("remove_atlas", "immune")
        scenario.kill_nodes(SITES[2])
        await scenario.restart_nodes(*SERVERS)
        assert (await submit_atlas(scenario, datasets=SITES[:2])).version == 2

    simulate_without_shards(execute_schedule, 3)


def test_removal_that_loses_to_an_update_removes_no_run():
    async def execute_schedule(scenario):
        await submit_atlas(scenario)
        await scenario.call_client("cancel_atlas", "immune")
        update = partial(scenario.consortium.create_client("client").update_atlas, "immune")
        with pytest.raises(InputError, match="has not ended"):
            await interleave_command(scenario, 0, update, "remove_atlas")
        assert (await complete_atlas(scenario)).version == 2

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("write_index", range(1, 5))
def test_any_client_completes_an_interrupted_update(write_index):
    def stop_client():
        raise UnavailableError("the client stops")

    async def execute_schedule(scenario):
        await submit_atlas(scenario)
        with pytest.raises(UnavailableError, match="not confirmed"):
            await interleave_command(scenario, write_index, stop_client, "update_atlas", drop=SITES[2])
        assert (await complete_atlas(scenario)).version == (1 if write_index == 1 else 2)

    simulate_without_shards(execute_schedule, 3)


def test_client_signs_no_transition_that_a_server_has_made_up(monkeypatch):
    create_view = AtlasApi._create_view

    async def add_cancellation(api, *arguments):
        (record,) = (view := await create_view(api, *arguments)).records

        def sign(statement):
            return replace(record.signed_header, body=msgspec.msgpack.encode(statement))

        return replace(view, records=(record.merge(plan.create_command(record, "cancel", (), sign)),))

    async def execute_schedule(scenario):
        await submit_atlas(scenario)
        with monkeypatch.context() as context, pytest.raises(SignatureError):
            context.setattr(AtlasApi, "_create_view", add_cancellation)
            await get_status(scenario)
        await complete_atlas(scenario)

    simulate_without_shards(execute_schedule, 1)


def test_site_that_has_lost_a_write_does_not_confirm_it():
    """server-1 remembers the site's copy, which an old disk has lost since."""

    async def execute_schedule(scenario):
        site, partner = SITES[:2]
        await submit_atlas(scenario, datasets=SITES[:2])
        snapshots = await scenario.take_snapshots(site)
        await asyncio.sleep(40)
        with scenario.separate_nodes([partner], SERVERS), scenario.separate_nodes([site], SERVERS[1:]):
            await asyncio.sleep(STEP_SECONDS)
            await cancel_at_one_server(scenario, 2)
            scenario.kill_nodes(site)
            with scenario.separate_nodes([site], SERVERS[:1]), scenario.separate_nodes(["client"], SERVERS[2:]):
                await scenario.restart_nodes(site, snapshots=snapshots)
                with pytest.raises(UnavailableError, match="not been stored by protein-1"):
                    await scenario.call_client("cancel_atlas", "immune")

    simulate_without_shards(execute_schedule, 3)


def test_end_that_no_client_has_seen_needs_no_particular_site():
    async def execute_schedule(scenario):
        scenario.consortium.start_node("shard-1")
        await submit_atlas(scenario)
        await asyncio.sleep(30)
        scenario.kill_nodes(SITES[1])
        assert await read_state(scenario) == "succeeded"

    simulate_without_shards(execute_schedule, 3)


def test_end_stays_paused_until_a_write_quorum_decides_it():
    async def execute_schedule(scenario):
        scenario.consortium.start_node("shard-1")
        await submit_atlas(scenario)
        await asyncio.sleep(30)
        scenario.kill_nodes(*SITES)
        status = await get_status(scenario)
        assert (status.state, status.succeeded_run_count) == ("paused", 2)
        assert "not been stored by protein-1, rna-1, rna-2" in status.reason
        await scenario.restart_nodes(SITES[2])
        assert await read_state(scenario) == "succeeded"

    simulate_without_shards(execute_schedule, 3)


async def complete_first_run(scenario):
    scenario.consortium.start_node("shard-1")
    scenario.kill_nodes(SITES[2])
    await submit_atlas(scenario)
    await asyncio.sleep(20)
    run = (await get_status(scenario)).runs[0]
    assert run.state == "succeeded"
    return run


def test_status_keeps_a_run_whose_sites_are_absent():
    async def execute_schedule(scenario):
        run = await complete_first_run(scenario)
        scenario.kill_nodes(*SITES, "server-1")
        assert (await get_status(scenario)).runs[0] == run

    simulate_without_shards(execute_schedule, 3)


def test_removed_run_fails_an_atlas_without_axes_and_an_update_repeats_it(monkeypatch):
    requests, request_alignment = [], AtlasRunner._request_alignment
    monkeypatch.setattr(AtlasRunner, "_request_alignment", lambda *a: requests.append(a) or request_alignment(*a))

    async def execute_schedule(scenario):
        await scenario.call_client("remove_run", (await complete_first_run(scenario)).run_id)
        await scenario.restart_nodes(SITES[2])
        await asyncio.sleep(20)
        requests.clear()
        await asyncio.sleep(20)
        assert not requests
        status = await get_status(scenario)
        assert status.state == "failed"
        assert "has removed the run" in status.reason
        with pytest.raises(InputError, match="no embedding at this site: the version has failed"):
            _export_site(scenario.consortium, SITES[2], "immune")
        await scenario.call_client("update_atlas", "immune")
        await complete_atlas(scenario)

    simulate_without_shards(execute_schedule, 3)


def test_lost_progress_and_an_absent_site_block_no_command():
    async def execute_schedule(scenario):
        await submit_atlas(scenario)
        await complete_atlas(scenario)
        scenario.kill_nodes(SITES[2], "server-1")
        scenario.consortium.replace_disk("server-1")
        await scenario.restart_nodes("server-1")
        assert (await scenario.call_client("cancel_atlas", "immune")).state == "succeeded"
        await scenario.call_client("update_atlas", "immune", drop=SITES[2])
        await complete_atlas(scenario)

    simulate_without_shards(execute_schedule, 1)


def test_list_warns_of_one_atlas_that_it_cannot_confirm():
    async def execute_schedule(scenario):
        await submit_atlas(scenario, datasets=SITES[:2])
        await scenario.call_client("submit_atlas", "other", "label", datasets=SITES[::2])
        scenario.kill_nodes(SITES[1])
        await scenario.restart_nodes("server-1")
        with pytest.warns(UserWarning, match="the list") as warnings:
            assert [status.name for status in await scenario.call_client("list_atlases")] == ["other"]
        assert "omits an atlas: the state of atlas immune is not confirmed" in str(warnings[0].message)

    simulate_without_shards(execute_schedule, 1)


def test_revocation_does_not_undo_a_removal_at_absent_sites(monkeypatch):
    monkeypatch.setattr(environment, "_START_TIME", int(time.time()) - 200.0)  # The revocation has the real time.

    async def execute_schedule(scenario):
        await submit_atlas(scenario)
        run_id = (await complete_atlas(scenario)).runs[0].run_id
        scenario.kill_nodes(*SITES[:2])
        await scenario.call_client("remove_atlas", "immune")
        scenario.consortium.revoke_node("researcher", [*SITES, *SERVERS])
        await scenario.restart_nodes(*SITES[:2])
        await asyncio.sleep(STEP_SECONDS)
        assert not any((scenario.consortium.get_data_directory(site) / "results" / run_id).exists() for site in SITES)

    simulate_without_shards(execute_schedule, 3)


def test_revoked_certificate_fails_an_unfinished_atlas_and_one_update_completes_it():
    async def execute_schedule(scenario):
        directory = scenario.consortium.directory
        scenario.kill_nodes(SITES[0])
        await submit_atlas(scenario)
        scenario.consortium.revoke_node("researcher", [*SITES, *SERVERS])
        (directory / KEY_FILE).unlink()
        issue_node(directory / "authority", directory, "researcher", "researcher")
        await scenario.restart_nodes(SITES[0])
        assert await read_state(scenario) == "failed"
        await scenario.call_client("update_atlas", "immune")
        await complete_atlas(scenario)

    simulate_without_shards(execute_schedule, 3)


def test_late_cancellation_of_the_previous_release_changes_no_outcome():
    async def execute_schedule(scenario):
        client = scenario.consortium.create_client("client")._atlases
        sign, record = client._sign_statement, create_version(client, SITES)
        record = AtlasRecord(sign(replace(record.header, needs_decision=False)), record.runs)
        write = partial(scenario.consortium.start_researcher, "client", client._servers.confirm_record)
        await write(record)
        await complete_atlas(scenario)
        await write(plan.create_command(record, "cancel", (), sign))
        assert await read_state(scenario) == "succeeded"

    simulate_without_shards(execute_schedule, 3)


def test_command_waits_for_a_hung_server_once():
    async def measure_commands(scenario, name):
        start_time = time.monotonic()
        await scenario.call_client("submit_atlas", name, "label")
        await scenario.call_client("update_atlas", name, label_column="other")
        return time.monotonic() - start_time  # On the virtual clock.

    async def execute_schedule(scenario):
        seconds = await measure_commands(scenario, "first")
        scenario.consortium.processes["server-1"].suspend()
        await asyncio.sleep(STEP_SECONDS)
        assert await measure_commands(scenario, "second") < seconds + 3

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.xfail(strict=True, reason="an absent site that has the last copy of an atlas does not block its name")
def test_name_whose_last_copy_is_at_absent_sites_is_not_used_again():
    async def execute_schedule(consortium):
        with patch_atlas_environment():
            await asyncio.sleep(STEP_SECONDS)
            await submit_atlas(scenario := Scenario(consortium), datasets=SITES[:2])
            scenario.kill_nodes("server-1", *SITES[:2])
            consortium.replace_disk("server-1")
            await scenario.restart_nodes("server-1")
            with pytest.raises(UnavailableError, match="an absent node may hold it"):
                await scenario.call_client("submit_atlas", "immune", "other", datasets=sites[2:])

    sites = (*SITES, "protein-2", "rna-3")
    with patch.object(atlases, "SITES", sites):
        simulate_consortium(execute_schedule, 0, 1, sites=sites)


@pytest.mark.parametrize("method", ["remove_atlas", "cancel_atlas", "update_atlas"])
def test_two_sites_apply_a_command_whose_part_for_their_run_is_lost(method):
    async def execute_schedule(consortium):
        with patch_atlas_environment():
            await asyncio.sleep(STEP_SECONDS)
            (scenario := Scenario(consortium)).kill_nodes("shard-1")
            run_id = (await submit_atlas(scenario)).runs[0].run_id
            if method == "remove_atlas":
                await complete_atlas(scenario)
            await asyncio.sleep(STEP_SECONDS)
            scenario.kill_nodes(*SITES[:2])
            options = {"drop": SITES[:2]} if method == "update_atlas" else {}
            await scenario.call_client(method, "immune", **options)
            scenario.kill_nodes("server-1")
            consortium.replace_disk("server-1")
            await scenario.restart_nodes("server-1")
            await scenario.restart_nodes(*SITES[:2], "shard-1")
            await asyncio.sleep(4 * STEP_SECONDS)
            for site in SITES[:2]:
                layout = get_layout(scenario, site)
                assert layout.is_run_removed(run_id) or not read_site_record(layout, run_id).has_result

    sites = (*SITES, "protein-2")
    with patch.object(atlases, "SITES", sites):
        simulate_consortium(execute_schedule, 0, 1, shard_count=1, sites=sites)
