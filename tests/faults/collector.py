"""Writes a site's audit log, and the digest of each half that it exports, to standard output.

    python -m tests.faults.collector --directory NODE_DIRECTORY [--audit-only] >> RECORD.jsonl

Run it while the site serves: it waits for the site to catch up and to restore lost halves.
"""

import argparse
import logging
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.api import MAX_LIST_COUNT
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.ledger import Ledger
from tests.faults.record import RecordWriter, compute_short_digest, shorten_digest

_QUIET_SECONDS = 3.0
"""How long no new run must have appeared in the site's ledger."""


def describe_half(half):
    """Return the version of an exported half, and a digest of its cell names, columns and embeddings."""
    arrays = [half.obs_names, *(half.obs[name] for name in half.obs), *half.obsm.values()]
    arrays = map(np.asarray, [*arrays, half.uns["match"]["pair_metacells"]])
    content = b"".join((array.astype(str) if array.dtype == object else array).tobytes() for array in arrays)
    return {"version": shorten_digest(half.uns["match"]["version"]), "digest": compute_short_digest(content)}


def collect_audit_log(directory, writer):
    site = read_identity(directory).name
    for entry in read_audit_entries(load_layout(directory)):
        writer.write_event(
            "audit",
            site=site,
            key=[entry.server, entry.run_id, entry.round_index, entry.step_index, shorten_digest(entry.digest)],
            logged_time=round(entry.time.timestamp(), 3),
        )


def collect_halves(directory, writer, timeout_seconds):
    from fedmatch.site.export import load_result

    site, data_directory = read_identity(directory).name, load_layout(directory).data_directory
    deadline, change_time = time.monotonic() + timeout_seconds, time.monotonic()
    known_run_ids, errors = set(), {}
    while time.monotonic() < deadline and (errors or time.monotonic() < change_time + _QUIET_SECONDS):
        with suppress(UnavailableError), closing(Ledger(data_directory, is_owner=False)) as ledger:
            for record in ledger.list_newest_records(MAX_LIST_COUNT):
                if record.run_id not in known_run_ids:
                    known_run_ids.add(record.run_id)
                    errors[record.run_id], change_time = "not tried", time.monotonic()
        for run_id in list(errors):
            try:
                writer.write_event("export", site=site, run=run_id, **describe_half(load_result(directory, run_id)))
            except FedmatchError as error:
                errors[run_id] = str(error)
                if "has no matching" not in str(error):
                    continue
            del errors[run_id]
        time.sleep(0.5)
    for run_id, text in errors.items():
        writer.write_event("export-timeout", site=site, run=run_id, text=text)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--audit-only", action="store_true", help="use before a site loses both of its disks")
    parser.add_argument("--timeout-seconds", type=float, default=240.0)
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Corrupt files are expected.
    writer = RecordWriter("collector", "collector")
    if not options.audit_only:
        collect_halves(options.directory, writer, options.timeout_seconds)
    collect_audit_log(options.directory, writer)


if __name__ == "__main__":
    main()
