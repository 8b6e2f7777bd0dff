"""The removal of runs past the policy's retention period, and of superseded datasets without runs."""

import json
import os
import time
from types import SimpleNamespace

import msgspec
import pytest

from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.protocol.atlas import AtlasHeader, AtlasRecord, AtlasRun, AtlasSettings
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.records import Delivery, OutcomeStage, Signed
from fedmatch.site.daemon import retention as daemon
from fedmatch.site.daemon.clocks import Clocks
from fedmatch.site.export import load_result
from fedmatch.site.governance import retention
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.storage.atlases import create_atlas_store
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import list_stored_directories
from fedmatch.site.storage.runs import RunStorage
from tests.site.donors.runs import OPEN_POLICY, store_run
from tests.site.governance.cohorts import create_other_cohort

DAY = 86_400


@pytest.fixture
def run_id(site, cohort):
    """The id of a run that ended one second after the Unix epoch."""
    return set_result_time(site, store_run(site.layout, "blood", site.prepare_cells("blood", cohort).info.digest), 1)


def set_result_time(site, run_id, seconds):
    for path in RunStorage(site.layout).result_store.get_paths(run_id):
        os.utime(path, (seconds, seconds))
    return run_id


def create_catch_up(*server_times):
    clocks = Clocks()
    for index, clock_time in enumerate(server_times):
        clocks.set_server_time(f"server-{index}", clock_time)
    state = SimpleNamespace(has_pulled_all_servers=True)
    return SimpleNamespace(find_rejection=lambda: None, state=state, clocks=clocks)


def write_policy(site, text):
    site.layout.policy_path.write_text(OPEN_POLICY + text)
    return load_policy(site.layout.policy_path)


def store_atlas(site):
    (record,) = list_runs(site.layout)
    header = msgspec.msgpack.encode(AtlasHeader("ada", "immune", 1, 0.0, AtlasSettings("label"), (), {}))
    atlas = AtlasRecord(Signed(header, b"", b""), (AtlasRun(record.signed_request, ()),))
    create_atlas_store(site.layout).write_file("ada.immune", atlas)


def test_expired_run_is_deleted_and_never_replayed(site, run_id):
    assert retention.expire_runs(site.layout, write_policy(site, ""), 10**6 * DAY) == []
    policy = write_policy(site, "retention_days = 30")
    assert retention.expire_runs(site.layout, policy, 30 * DAY) == []
    assert load_result(site.layout.directory, run_id).n_obs
    assert retention.expire_runs(site.layout, policy, 31 * DAY) == [run_id]
    complete_erasures(site.layout)
    assert not (storage := RunStorage(site.layout)).list_run_ids()
    with pytest.raises(InputError, match="has been removed"):
        load_result(site.layout.directory, run_id)
    assert storage.is_removed(run_id) and not storage.pop_replay_requests()


def test_period_of_the_dataset_applies_from_the_last_release_of_a_settled_run(site, run_id):
    def is_expired(day, **fields):
        records = [msgspec.structs.replace(record, **fields) for record in list_runs(site.layout)]
        return retention.select_expired_runs(site.layout, policy, records, day * DAY) == [run_id]

    policy = write_policy(site, "retention_days = 1\n[dataset.blood]\nretention_days = 30")
    deliveries = (Delivery("protein", "labels", "0" * 64, 20.0 * DAY),)
    assert [is_expired(day) for day in (29, 31)] == [False, True]
    assert [is_expired(day, deliveries=deliveries) for day in (49, 51)] == [False, True]
    assert not is_expired(99, outcome_stage=OutcomeStage.COPIED)


@pytest.mark.parametrize("value", ["0", "-1", "nan", '"30"'])
def test_period_below_one_day_is_invalid(site, value):
    with pytest.raises(PolicyError):
        write_policy(site, f"retention_days = {value}")


def test_run_of_an_atlas_stays_also_if_that_is_damaged(site, run_id):
    policy = write_policy(site, "retention_days = 1")
    store_atlas(site)
    assert retention.expire_runs(site.layout, policy, 99 * DAY) == []
    for path in create_atlas_store(site.layout).get_paths("ada.immune"):
        path.write_bytes(b"damaged")
    with pytest.raises(UnavailableError, match="damaged"):
        retention.expire_runs(site.layout, policy, 99 * DAY)
    assert load_result(site.layout.directory, run_id).n_obs


def test_superseded_dataset_goes_at_its_second_pass_without_a_run(site, run_id, monkeypatch):
    def remove_datasets():
        digests = list_stored_directories(site.layout).keys()
        timer.remove_expired_data()
        complete_erasures(site.layout)
        return digests - list_stored_directories(site.layout).keys()

    monkeypatch.setattr(daemon, "_FIRST_DELAY_SECONDS", 0)
    monkeypatch.setattr(daemon, "_INTERVAL_SECONDS", 0)
    timer = daemon.RetentionTimer(site.layout, create_catch_up())
    with monkeypatch.context() as context:
        context.setattr(time, "time", lambda read_clock=time.time: read_clock() - DAY)
        for donor in ("P1", "P2"):
            site.withdraw_donor("blood", donor)
    first, second, current = (site.get_digest("blood", index) for index in range(3))
    assert remove_datasets() == set()
    assert remove_datasets() == {second}
    assert load_result(site.layout.directory, run_id).n_obs == 800
    retention.expire_runs(site.layout, write_policy(site, "retention_days = 1"), 2 * DAY)
    assert remove_datasets() == {first}
    assert list(list_stored_directories(site.layout)) == [current]
    assert not find_registration(site.layout, "blood").predecessors
    assert site.read_stored_cells("blood") == site.read_cells("blood")


def test_serving_site_removes_nothing_before_it_has_caught_up(site, run_id, monkeypatch):
    def list_run_ids():
        daemon.RetentionTimer(site.layout, catch_up).remove_expired_data()
        return [record.run_id for record in list_runs(site.layout)]

    write_policy(site, "retention_days = 1")
    catch_up = create_catch_up(time.time())
    assert list_run_ids() == [run_id]
    monkeypatch.setattr(daemon, "_FIRST_DELAY_SECONDS", 0)
    catch_up.find_rejection = lambda: Rejected("busy", "it is catching up with its servers")
    assert list_run_ids() == [run_id]
    catch_up.find_rejection = lambda: None
    assert list_run_ids() == []


def test_usage_counts_each_file_once_and_the_expired_runs(site, run_id, capsys):
    store_atlas(site)
    digest = site.prepare_cells("other", create_other_cohort(), cohort="trial").info.digest
    set_result_time(site, store_run(site.layout, "other", digest), 1)
    write_policy(site, "retention_days = 1")
    capsys.readouterr()
    site.run_command("usage", "--json")
    usage = json.loads(capsys.readouterr().out)
    assert [usage[f"{kind}_count"] for kind in ("run", "atlas_run", "expired_run")] == [2, 1, 1]
    node, data, mirror = (directory["used_bytes"] for directory in usage["directories"].values())
    assert all(data[kind] == mirror[kind] > node[kind] == 0 for kind in ("cells", "datasets", "results"))
    file_bytes = sum(path.stat().st_blocks * 512 for path in site.layout.directory.rglob("*") if path.is_file())
    assert sum(sum(sizes.values()) for sizes in (node, data, mirror)) == pytest.approx(file_bytes, rel=0.05)
    site.run_command("usage")
    assert "2 run(s): 1 in an atlas, and 1 past" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("result_day", "site_day", "server_days", "is_expired"),
    [
        (0, 31, [31], True),
        (0, 31, [31, 31, 1], True),
        (0, 31, [1], False),
        (0, 1, [31], False),
        (0, 31, [31, 1], False),
        (0, 31, [None], False),
        (40, 41, [41], False),  # The clock of the server that recorded the run was 40 days behind.
    ],
)
def test_no_single_wrong_clock_expires_a_run(site, run_id, monkeypatch, result_day, site_day, server_days, is_expired):
    write_policy(site, "retention_days = 30")
    set_result_time(site, run_id, result_day * DAY)
    monkeypatch.setattr(daemon, "_FIRST_DELAY_SECONDS", 0)
    monkeypatch.setattr(time, "time", lambda: site_day * DAY)
    catch_up = create_catch_up(*(day and day * DAY for day in server_days))
    daemon.RetentionTimer(site.layout, catch_up).remove_expired_data()
    assert site.layout.is_run_removed(run_id) == is_expired
