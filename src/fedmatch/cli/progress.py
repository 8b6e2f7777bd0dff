"""Progress bars on standard error."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from fedmatch.cli.signals import exit_if_signalled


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
