"""Commands that block on a disk name the possible causes."""

import threading
from types import SimpleNamespace

import pytest

from fedmatch.cli import progress
from fedmatch.cli.backup import back_up_node
from fedmatch.cli.site import export_site_result
from fedmatch.deploy import backup
from fedmatch.site import export


@pytest.mark.parametrize("command", ["backup", "export"])
def test_blocked_command_prints_a_warning(tmp_path, monkeypatch, command):
    warnings, has_warned = [], threading.Event()

    def record_warning(warning):
        warnings.append(warning)
        has_warned.set()

    def block_until_warning(*_, **__):
        assert has_warned.wait(30)
        raise InterruptedError

    monkeypatch.setattr(progress, "_STALL_SECONDS", 0.01)
    monkeypatch.setattr(progress, "time", SimpleNamespace(process_time=lambda: 0.0))
    monkeypatch.setattr(progress, "print_warning", record_warning)
    monkeypatch.setattr(backup, "write_backup", block_until_warning)
    monkeypatch.setattr(export, "export_result", block_until_warning)
    monkeypatch.setattr("fedmatch.site.storage.layout.load_readable_layout", lambda _: None)
    monkeypatch.setattr("fedmatch.site.storage.results.expand_site_run_id", lambda _, run_id: run_id)
    with pytest.raises(InterruptedError):
        if command == "backup":
            back_up_node(tmp_path, tmp_path / "backup.zip")
        else:
            export_site_result("a" * 24, directory=tmp_path, output_path=tmp_path / "export.csv")
    (warning,) = warnings
    assert f"a disk of {tmp_path}" in warning


def test_command_that_uses_cpu_time_prints_no_warning(tmp_path, monkeypatch):
    cpu_seconds, warnings, has_polled = [], [], threading.Event()

    def advance_cpu_time():
        cpu_seconds.append(len(cpu_seconds))
        if len(cpu_seconds) > 3:
            has_polled.set()
        return cpu_seconds[-1]

    monkeypatch.setattr(progress, "_STALL_SECONDS", 0.01)
    monkeypatch.setattr(progress, "time", SimpleNamespace(process_time=advance_cpu_time))
    monkeypatch.setattr(progress, "print_warning", warnings.append)
    with progress.warn_if_stalled(tmp_path):
        assert has_polled.wait(30)
    assert not warnings
