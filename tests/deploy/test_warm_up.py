import pytest

from fedmatch.deploy import warm_up
from fedmatch.deploy.warm_up import Stage, start_compilation

WORKER_SCRIPT = """
import pathlib, sys, time
from fedmatch.deploy import warm_up

def compile_kernels(kernels):
    while kernels.module.startswith("fedmatch.releases") and not pathlib.Path({gate!r}).exists():
        time.sleep(0.01)

warm_up.compile_kernels = compile_kernels
warm_up.compile_unclaimed(sys.argv[1])
"""


@pytest.fixture
def marker_path(tmp_path, monkeypatch):
    """The workers compile nothing, and hold the kernels of releases until the file `gate` exists."""
    monkeypatch.setattr(warm_up, "_WORKER_SCRIPT", WORKER_SCRIPT.format(gate=str(tmp_path / "gate")))
    monkeypatch.setattr(warm_up, "get_default_thread_count", lambda: 2)
    monkeypatch.setattr(warm_up, "_get_marker_path", lambda: tmp_path / "marker")
    return tmp_path / "marker"


def test_run_does_not_wait_for_the_kernels_of_releases(marker_path):
    progress = {}
    with start_compilation(progress.__setitem__) as compilation:
        compilation.wait_for_stage(Stage.RUN)
        assert progress == {"Compiling kernels, once after installing: run": 1}
        assert not marker_path.exists()
        marker_path.with_name("gate").touch()
    assert marker_path.exists()
    with start_compilation() as compilation:
        assert not compilation.processes


def test_error_stops_the_workers_and_leaves_no_marker(marker_path):
    with pytest.raises(KeyError), start_compilation() as compilation:
        raise KeyError
    assert [process.returncode for process in compilation.processes] == [-9, -9]
    assert not marker_path.exists()


def test_wait_ends_if_the_workers_have_died(marker_path):
    with start_compilation() as compilation:
        for process in compilation.processes:
            process.kill()
        compilation.wait_for_stage(Stage.RELEASES)
    assert all(process.returncode for process in compilation.processes)
