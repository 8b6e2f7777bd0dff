import subprocess
import sys

PROGRAM = """
import asyncio, os, pathlib, sys, threading
from fedmatch.shard.worker import Worker

marker = pathlib.Path(sys.argv[1])
function = os.getpid if marker.exists() else threading.Event().wait
marker.touch()
print(os.getpid(), flush=True)
print(asyncio.run(Worker().execute_call(function, timeout_seconds=0.6)))
"""


def test_process_restarts_with_the_same_id_when_a_computation_hangs(tmp_path):
    command = [sys.executable, "-c", PROGRAM, tmp_path / "started"]
    result = subprocess.run(command, capture_output=True, text=True, check=True, timeout=120)
    first_pid, second_pid, reply = result.stdout.split()
    assert first_pid == second_pid == reply
    assert "exceeded timeout_seconds" in result.stderr
