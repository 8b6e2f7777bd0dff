"""The ledger's index of the runs that are not removed, by researcher and by pair of datasets.

It is a table of its own, so that the commit of a round does not rewrite it. Here and in the table `runs`, the column
`submitted_at` holds `RunRecord.sort_time`.
"""

import hashlib
import json
import sqlite3
from collections.abc import Iterable, Mapping

from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES, Side

Datasets = Mapping[Side, Iterable[tuple[str, str]]]
"""The site and the digest of some datasets of each side."""

# SQLite leaves the rows of a pair at the first one that is too old, so the cost is one seek for each pair.
_NEWEST_RUNS = """
    SELECT * FROM (
        SELECT submitted_at, run_id FROM listings WHERE researcher = ?1 AND run_id GLOB ?5
        ORDER BY submitted_at DESC LIMIT ?2
    ) UNION SELECT * FROM (
        SELECT submitted_at, run_id FROM listings
        WHERE protein_key IN (SELECT value FROM json_each(?3)) AND rna_key IN (SELECT value FROM json_each(?4))
        AND run_id GLOB ?5 ORDER BY submitted_at DESC LIMIT ?2
    ) ORDER BY submitted_at DESC LIMIT ?2
"""


def _compute_dataset_key(site: str, digest: str) -> int:
    return int.from_bytes(hashlib.sha256(f"{site}/{digest}".encode()).digest()[:8], signed=True)


def _get_listed_time(record: RunRecord | None) -> float | None:
    return record.sort_time if record and record.tombstone is None else None


def update_listing(database: sqlite3.Connection, previous: RunRecord | None, record: RunRecord) -> None:
    if _get_listed_time(previous) == _get_listed_time(record):
        return
    request = record.request
    if previous:
        database.execute(
            "DELETE FROM listings WHERE researcher = ? AND submitted_at = ? AND run_id = ?",
            (request.researcher, previous.sort_time, record.run_id),
        )
    if record.tombstone is None:
        keys = (_compute_dataset_key(request.get_site(side), request.spec.get_dataset(side)) for side in SIDES)
        database.execute(
            "INSERT INTO listings VALUES (?, ?, ?, ?, ?)",
            (record.run_id, record.sort_time, request.researcher, *keys),
        )


def select_newest_run_ids(
    database: sqlite3.Connection, researcher: str, datasets: Datasets, count: int, prefix: str
) -> list[str]:
    keys = (json.dumps([_compute_dataset_key(*dataset) for dataset in datasets[side]]) for side in SIDES)
    return [run_id for _, run_id in database.execute(_NEWEST_RUNS, (researcher, count, *keys, f"{prefix}*"))]
