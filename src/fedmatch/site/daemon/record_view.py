"""The run records of a serving site: the recent ones in memory, and the others in the ledger, which lags behind."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from fedmatch.protocol.messages import PAGE_RECORD_COUNT, Cursor, Page
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.site.storage.records import SiteLedger


class RecordView:
    """Has the readers of `Ledger`, which any thread may call. They return only what is durable.

    Only the event loop changes `recent_records` and `cursors`, and evicts records.
    """

    def __init__(self, index: SiteLedger) -> None:
        self.index = index
        self.recent_records: dict[str, RunRecord] = {}
        """The records that the log has changed. Each includes the index's copy, and stays until the index has it."""
        self._indexed_records: dict[str, RunRecord] = {}
        """The state of each recent record that the index has."""
        self.cursors: dict[str, Cursor] = {}
        """By peer, the cursors that the index lacks."""
        self._cursor_peers: set[str] = set()
        """The peers whose cursor was read from the current index, and not from a quarantined one."""

    def close(self) -> None:
        self.index.close()

    def read_record(self, run_id: str) -> RunRecord | None:
        if (record := self.recent_records.get(run_id)) is not None:
            return record
        self.index.restore_records()
        return self.index.read_record(run_id)

    def read_records(self, run_ids: Sequence[str]) -> list[RunRecord]:
        recent = self.recent_records.copy()
        records = {record.run_id: record for record in self.index.read_records(run_ids)} | recent
        return [records[run_id] for run_id in run_ids if run_id in records]

    def _update_run_ids(self, list_indexed: Callable[[], set[str]], is_listed: Callable[[RunRecord], bool]) -> set[str]:
        recent = self.recent_records.copy()  # First, because a record leaves the memory after it has reached the index.
        return (list_indexed() - recent.keys()) | {run_id for run_id, record in recent.items() if is_listed(record)}

    def list_unfinished_run_ids(self) -> set[str]:
        return self._update_run_ids(self.index.list_unfinished_run_ids, lambda r: not (r.is_settled or r.has_result))

    def list_result_run_ids(self) -> set[str]:
        return self._update_run_ids(self.index.list_result_run_ids, lambda record: record.has_result)

    def _list_unindexed_records(self) -> list[RunRecord]:
        return [
            record for key, record in self.recent_records.copy().items() if self._indexed_records.get(key) is not record
        ]

    def update_index(self) -> None:
        """Give the index every record that is durable at the time of the call."""
        records = self._list_unindexed_records()
        for start in range(0, len(records), PAGE_RECORD_COUNT):
            self.index.store_records(batch := records[start : start + PAGE_RECORD_COUNT])
            self._indexed_records.update({record.run_id: record for record in batch})

    def evict_records(self, is_in_use: Callable[[str], bool]) -> None:
        for run_id, record in self._indexed_records.copy().items():
            if not is_in_use(run_id) and self.recent_records.get(run_id, record) is record:
                self.recent_records.pop(run_id, None)
                del self._indexed_records[run_id]

    def read_page(self, cursor: Cursor, site: str | None, is_selected: Callable[[str], bool] = bool) -> Page:
        """The last page also has the records that the index lacks. The cursor passes them once it has them."""
        recent = {record.run_id: record for record in self._list_unindexed_records() if is_selected(record.run_id)}
        if len(recent) > PAGE_RECORD_COUNT:
            self.update_index()
            recent.clear()
        page = self.index.read_page(cursor, site, is_selected)
        if not page.is_last:
            return page
        merged = {record.run_id: merge_records(recent.get(record.run_id), record) for record in page.records}
        records = tuple((recent | merged).values())
        return replace(page, is_last=False) if len(records) > PAGE_RECORD_COUNT else replace(page, records=records)

    def read_cursor(self, peer: str) -> Cursor:
        cursor = self.cursors.get(peer)
        indexed_cursor = self.index.read_cursor(peer)
        self._cursor_peers.add(peer)
        return cursor or indexed_cursor

    def advance_cursor(self, peer: str, cursor: Cursor) -> None:
        """Call it once the records up to `cursor` are durable."""
        if peer in self._cursor_peers:
            self.cursors[peer] = cursor

    def reset_cursors(self) -> None:
        self._cursor_peers.clear()
        self.cursors.clear()
