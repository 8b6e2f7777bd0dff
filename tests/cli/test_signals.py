"""A signal ends long work, also if a library swallows the handler's exception."""

import signal
import subprocess
import sys

SCRIPT = """
import contextlib, signal
from fedmatch.cli.progress import show_progress
from fedmatch.cli.signals import install_signal_handlers

signal.signal(signal.SIGHUP, signal.SIG_DFL)
install_signal_handlers()
with show_progress() as report_progress:
    with contextlib.suppress(BaseException):
        signal.raise_signal(signal.SIGHUP)
    report_progress("stage", 0.5)
"""


def test_swallowed_signal_ends_the_next_progress_report():
    assert subprocess.run([sys.executable, "-c", SCRIPT], check=False).returncode == 128 + signal.SIGHUP
