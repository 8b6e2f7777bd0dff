"""The ledger's index of the runs that are not removed: by researcher, by pair of datasets, by name and by id.

It is a table of its own, so that the commit of a round does not rewrite it. Here and in the table `runs`, the column
`submitted_at` holds `RunRecord.sort_time`.
"""

import hashlib
import json
import sqlite3
from collections.abc import Iterable, Mapping

from fedmatch.protocol.records import RunRecord, RunRequest
from fedmatch.protocol.spec import SIDES, Side

Datasets = Mapping[Side, Iterable[tuple[str, str]]]
"""The site and the `get_dataset_key` of some datasets of each side."""

_HAS_DATASETS = "protein_key IN (SELECT value FROM json_each(?3)) AND rna_key IN (SELECT value FROM json_each(?4))"
_NEWEST_FIRST = "ORDER BY submitted_at DESC LIMIT ?2"
# SQLite leaves the rows of a pair at the first one that is too old, so the cost is one seek for each pair.
_NEWEST_RUNS = f"""
    SELECT * FROM (SELECT run_id, submitted_at FROM listings WHERE researcher = ?1 {_NEWEST_FIRST})
    UNION SELECT * FROM (SELECT run_id, submitted_at FROM listings WHERE {_HAS_DATASETS} {_NEWEST_FIRST})
    {_NEWEST_FIRST}
"""
_HAS_PREFIX = f"run_id BETWEEN ?5 AND ?5 || 'g' AND (researcher = ?1 OR {_HAS_DATASETS})"
_RUNS_WITH_PREFIX = (
    f"SELECT run_id, submitted_at FROM listings INDEXED BY listings_by_run_id WHERE {_HAS_PREFIX} {_NEWEST_FIRST}"
)
_RUNS_WITH_NAME = (
    "SELECT run_id, submitted_at FROM listings INDEXED BY listings_by_name"
    f" WHERE name = ?6 AND {_HAS_PREFIX} {_NEWEST_FIRST}"
)


def get_dataset_key(request: RunRequest, side: Side) -> str:
    """Return what a `CatalogView` must have for the run to be visible."""
    digest = request.spec.get_dataset(side)
    return f"{request.get_dataset_name(side)}/{digest}" if request.dataset_names else digest


def _hash_dataset_key(site: str, key: str) -> int:
    return int.from_bytes(hashlib.sha256(f"{site}/{key}".encode()).digest()[:8], signed=True)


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
        keys = (_hash_dataset_key(request.get_site(side), get_dataset_key(request, side)) for side in SIDES)
        database.execute(
            "INSERT INTO listings VALUES (?, ?, ?, ?, ?, ?)",
            (record.run_id, record.sort_time, request.researcher, *keys, request.name or None),
        )


def select_newest_runs(
    database: sqlite3.Connection, researcher: str, datasets: Datasets, count: int, prefix: str, name: str
) -> dict[str, float]:
    keys = (json.dumps([_hash_dataset_key(*dataset) for dataset in datasets[side]]) for side in SIDES)
    parameters = researcher, count, *keys
    if name:
        return dict(database.execute(_RUNS_WITH_NAME, (*parameters, prefix, name)))
    if prefix:
        return dict(database.execute(_RUNS_WITH_PREFIX, (*parameters, prefix)))
    return dict(database.execute(_NEWEST_RUNS, parameters))
