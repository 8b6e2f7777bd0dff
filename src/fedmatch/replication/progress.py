"""The part of a run's status that must never go back, and which sites are known to hold it."""

from collections import OrderedDict
from typing import NamedTuple

from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.messages import Cursor
from fedmatch.protocol.records import RunRecord

_MAX_COPY_COUNT = 1 << 15
"""A site's cursor has usually passed the older records. Otherwise their status asks the site again."""


class Progress(NamedTuple):
    round_count: int = 0
    is_terminal: bool = False
    is_cancel_requested: bool = False
    notices: frozenset[str] = frozenset()

    def includes(self, other: "Progress") -> bool:
        return (
            self.round_count >= other.round_count
            and self.is_terminal >= other.is_terminal
            and self.is_cancel_requested >= other.is_cancel_requested
            and self.notices >= other.notices
        )


def _split_notices(text: str | None) -> frozenset[str]:
    return frozenset(text.split("; ") if text else ())


def get_record_progress(record: RunRecord) -> Progress:
    notices = _split_notices(record.status_notice)
    return Progress(len(record.commits), record.is_settled, record.cancellation is not None, notices)


def get_status_progress(status: RunStatus) -> Progress:
    return Progress(status.rounds, status.is_terminal, status.is_cancel_requested, _split_notices(status.notice))


class SiteCopies:
    """What a server process knows of the records that the sites have stored."""

    def __init__(self) -> None:
        self.cursors: dict[str, Cursor] = {}
        """The cursor of each site's last pull. The site has stored every change up to it."""
        self._progress = OrderedDict[tuple[str, str], Progress]()

    def add_copy(self, site: str, run_id: str, progress: Progress) -> None:
        key = run_id, site
        if not self.has_copy(site, run_id, progress):
            self._progress[key] = progress
            self._progress.move_to_end(key)
            if len(self._progress) > _MAX_COPY_COUNT:
                self._progress.popitem(last=False)

    def has_copy(self, site: str, run_id: str, progress: Progress) -> bool:
        return self._progress.get((run_id, site), Progress()).includes(progress)
