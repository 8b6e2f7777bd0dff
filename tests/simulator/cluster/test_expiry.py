"""What the servers keep of a run that a site's retention period has removed."""

import asyncio
from contextlib import closing

from fedmatch.protocol.restrictions import RunRemoval
from fedmatch.protocol.typed_records import SiteRestriction
from fedmatch.replication.ledger import Ledger
from fedmatch.site.daemon import restrictions, retention
from fedmatch.site.governance import confirmation
from fedmatch.site.governance.confirmation import confirm_removals
from fedmatch.site.storage.tombstones import write_run_tombstone
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_restrictions import SITE, edit_policy, get_layout


def list_removal_keys(scenario):
    with closing(Ledger(scenario.consortium.get_data_directory("server-1"), is_owner=False)) as ledger:
        items = [record.restriction for record in ledger.list_records(SiteRestriction)]
    return [item.subject for item in items if isinstance(item, RunRemoval)]


def test_expired_run_adds_no_restriction_and_stays_removed_after_a_snapshot(monkeypatch):
    due_run_ids = []

    def expire_runs(layout, policy, now):
        if layout.directory.name != SITE or not due_run_ids:
            return []
        write_run_tombstone(layout, run_id := due_run_ids.pop())
        return [run_id]

    monkeypatch.setattr(retention, "expire_runs", expire_runs)
    monkeypatch.setattr(retention, "_FIRST_DELAY_SECONDS", 0)
    monkeypatch.setattr(retention, "_INTERVAL_SECONDS", 0)

    async def execute_schedule(scenario):
        await edit_policy(scenario, "researcher")
        expired_id, removed_id = await scenario.submit_runs(), await scenario.submit_runs()
        snapshots = await scenario.take_snapshots(SITE)
        due_run_ids.append(expired_id)
        scenario.consortium.remove_run_at_site(SITE, removed_id)
        await asyncio.sleep(3 * STEP_SECONDS)
        for restart_snapshots in (None, snapshots):
            await scenario.restart_nodes(SITE, snapshots=restart_snapshots)
            assert get_layout(scenario).is_run_removed(expired_id)
            await scenario.consortium.start_steward(SITE, confirm_removals, get_layout(scenario), [expired_id])
            assert list_removal_keys(scenario) == [removed_id]
        assert (await scenario.call_client("get_status", expired_id)).notice == (
            f"the steward of site {SITE} has removed the run"
        )

    simulate_scenario(execute_schedule)


def test_removal_beyond_the_limit_of_keys_is_confirmed_by_its_record_and_survives_a_snapshot(monkeypatch):
    for module in (restrictions, confirmation):
        monkeypatch.setattr(module, "MAX_RUN_REMOVAL_COUNT", 1)

    async def execute_schedule(scenario):
        await edit_policy(scenario, "researcher")
        run_ids = [await scenario.submit_runs() for _ in range(2)]
        snapshots = await scenario.take_snapshots(SITE)
        for run_id in run_ids:
            scenario.consortium.remove_run_at_site(SITE, run_id)
            await scenario.consortium.start_steward(SITE, confirm_removals, get_layout(scenario), [run_id])
        await scenario.restart_nodes(SITE, snapshots=snapshots)
        assert all(map(get_layout(scenario).is_run_removed, run_ids))
        assert list_removal_keys(scenario) == run_ids[:1]

    simulate_scenario(execute_schedule)
