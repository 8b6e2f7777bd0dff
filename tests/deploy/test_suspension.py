"""What `fedmatch match` sees after it has been suspended together with its nodes."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy import local, match
from fedmatch.errors import RunError, UnavailableError
from fedmatch.protocol.spec import SIDES
from fedmatch.transport.config import NodeConfig
from tests.system.commands import run_command


def test_match_continues_after_a_timeout_of_each_request_and_a_pause(tmp_path, monkeypatch):
    pending_faults = {"pause"}

    def inject_timeout(name):
        def call_method(*arguments, **options):
            result = method(*arguments, **options)
            if name in pending_faults:
                pending_faults.remove(name)
                raise UnavailableError("timed out")
            if name == "submit_plan":  # The run may have ended before the retry, and then nothing would be polled.
                return replace(result, state="queued")
            if name == "wait_for_run" and "pause" in pending_faults:
                pending_faults.remove("pause")
                return replace(result, state="paused", reason="site rna has been unreachable for 130 s")
            return result

        method = getattr(Client, name)
        pending_faults.add(name)
        monkeypatch.setattr(Client, name, call_method)

    for name in ("plan_run", "submit_plan", "wait_for_run", "transfer_labels"):
        inject_timeout(name)
    run_command("simulate", "--cells", 3000, "--seed", 1, "--output", tmp_path / "data")
    _, status, _ = match.match_files(
        {side: tmp_path / "data" / f"{side}.h5ad" for side in SIDES},
        {side: PrepareOptions(side) for side in SIDES},
        tmp_path / "matched",
        links_path=None,
        label_columns=("label",),
        shard_count=1,
        seed=0,
        sample_size="all",
        report_progress=Mock(),
        report_warning=Mock(),
    )
    assert status.state == "succeeded"
    assert not pending_faults


def test_persistent_pause_is_reported(monkeypatch):
    monkeypatch.setattr(match, "_RETRY_SECONDS", 0)
    client = Mock(wait_for_run=Mock(return_value=Mock(state="paused", reason="the disk is full")))
    with pytest.raises(RunError, match="the run is paused: the disk is full"):
        match._call_with_retries(Mock(), match._poll_run, client, "run")


def test_suspension_does_not_count_towards_the_ready_timeout(tmp_path, monkeypatch):
    cluster = local.LocalCluster.create(tmp_path, ["north"], 1, 1, NodeConfig())
    monkeypatch.setattr(local, "time", SimpleNamespace(monotonic=Mock(side_effect=[0, 3600]), sleep=time.sleep))
    monkeypatch.setattr(cluster, "_list_pending_nodes", list_nodes := Mock(side_effect=[{"north"}, set()]))
    cluster.wait_until_ready()
    assert list_nodes.call_count == 2
