"""Progress bars and stall warnings on standard error."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from fedmatch.cli.options import print_warning
from fedmatch.cli.signals import exit_if_signalled

_STALL_SECONDS = 30.0
_MAX_STALL_CPU_SECONDS = 0.1
"""Polling for a lock or a busy ledger uses some CPU time too."""


@contextmanager
def warn_if_stalled(directory: Path) -> Iterator[None]:
    """Warn once if the process is idle for `_STALL_SECONDS`. A probe file would itself block on a frozen disk."""
    has_ended = threading.Event()

    def watch_cpu_time() -> None:
        cpu_seconds = time.process_time()
        while not has_ended.wait(_STALL_SECONDS):
            previous_seconds, cpu_seconds = cpu_seconds, time.process_time()
            if cpu_seconds - previous_seconds < _MAX_STALL_CPU_SECONDS:
                print_warning(
                    f"no progress for {_STALL_SECONDS:g} s; still waiting. The output's disk or a disk of {directory} "
                    "may be frozen, or another command holds a lock; `fedmatch check` names a frozen disk of the node"
                )
                return

    (watcher := threading.Thread(target=watch_cpu_time, daemon=True)).start()
    try:
        yield
    finally:
        has_ended.set()
        watcher.join()


@contextmanager
def show_progress() -> Iterator[Callable[[str, float], None]]:
    """Yield a thread-safe `report_progress(stage, fraction)`, which shows one bar for each stage.

    If standard error is not a terminal, the bars are printed once, on exit.
    """
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TaskID, TaskProgressColumn, TextColumn, TimeElapsedColumn

    columns = TextColumn("{task.description}", markup=False), BarColumn(), TaskProgressColumn(), TimeElapsedColumn()
    progress = Progress(*columns, console=Console(stderr=True), redirect_stdout=False)
    task_ids: dict[str, TaskID] = {}
    lock = threading.Lock()

    def report_progress(stage: str, fraction: float) -> None:
        exit_if_signalled()
        with lock:
            if not task_ids:
                progress.start()
            if stage not in task_ids:
                task_ids[stage] = progress.add_task(stage, total=1.0)
            progress.update(task_ids[stage], completed=fraction)

    try:
        yield report_progress
    finally:
        if task_ids:
            progress.stop()
