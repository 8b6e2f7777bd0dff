"""Runs the `fedmatch` command as a user would."""

import json
import os
import subprocess
import sys
import time


def run_command(*arguments, environment=None, expected_code=0):
    result = subprocess.run(
        [sys.executable, "-m", "fedmatch", *map(str, arguments)],
        capture_output=True,
        text=True,
        env=os.environ | (environment or {}),
        check=False,
    )
    assert result.returncode == expected_code, result.stderr
    assert "Traceback" not in result.stderr
    return result


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def wait_until(condition, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout_seconds} s"
        time.sleep(0.02)
    return result
