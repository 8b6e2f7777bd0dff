"""Writes the digests of a site's exports, or its audit log and the list of its files, to standard output.

    python -m tests.faults.collector --directory NODE --cluster CLUSTER [--references] >> RECORD.jsonl
    python -m tests.faults.collector --directory NODE --audit-only >> RECORD.jsonl

Run it while the site serves: it waits for the site to catch up and to restore lost results.
"""

import argparse
import logging
import os
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.state.log_segments import LogSegments
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import list_site_records
from tests.faults.file_datasets import CORRECTION_PREFIX, DONOR_PREFIX
from tests.faults.record import RecordWriter, compute_short_digest, shorten_digest
from tests.faults.recorder import get_audit_id
from tests.faults.researcher import Researcher

_QUIET_SECONDS = 3.0
"""How long no new run must have appeared in the site's ledger."""
_RELEASE_FIELD_PREFIXES = {"labels": "match_label", "genes": "match_imputed"}
_CELL_FIELDS = ("names", "match_pair", "match_status", "match_score")
_RUN_ID = re.compile(r"(?<![0-9a-f])[0-9a-f]{24}(?![0-9a-f])")
_DATASET_DIGEST = re.compile(r"(?:datasets|columns)/[^/]*?([0-9a-f]{64})")
_KEPT_DIRECTORY = re.compile(r"/(removed-[a-z]+|audit|records)$")
_CTIME_MARKER_NAMES = (".anchor", ".caught-up")
_LOST_RELEASE = re.compile(r"release\(s\) of (labels|genes)")


def _encode_field(values):
    array = np.asarray(values)
    return "\n".join(map(str, array.flat)).encode() if array.dtype == object else array.tobytes()


def describe_export(export):
    """Return the export's version, and a digest of the fields of its matching and of each kind of release in it.

    A correction of the labels changes no digest, and the withdrawal of the first donor not that of "other donors".
    """
    fields = {"names": export.obs_names, "pairs": export.uns["match"]["pair_metacells"], **export.obs, **export.obsm}
    contents, is_first_donor = defaultdict(bytes), export.obs_names.str.startswith(DONOR_PREFIX)
    for name, values in sorted(fields.items()):
        kind = next((k for k, prefix in _RELEASE_FIELD_PREFIXES.items() if name.startswith(prefix)), "matching")
        contents[kind] += _encode_field(values)
        if name in _CELL_FIELDS:
            contents["other donors"] += _encode_field(values[~is_first_donor])
    prefix = CORRECTION_PREFIX.encode()
    return {
        "version": shorten_digest(export.uns["match"]["version"]),
        "digests": {kind: compute_short_digest(content.replace(prefix, b"")) for kind, content in contents.items()},
        "has_corrected_labels": prefix in contents.get("labels", b""),
        "has_first_donor": bool(is_first_donor.any()),
    }


def list_data_files(directory):
    """Return the relative paths of non-empty files, except for tombstones, run records and the audit log."""
    paths = []
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names if not _KEPT_DIRECTORY.search(parent)):
            with suppress(FileNotFoundError):
                paths += [str(path.relative_to(directory))] if path.stat().st_size else []
    return paths


def collect_audit_log(directory, writer):
    site = read_identity(directory).name
    for entry in read_audit_entries(load_layout(directory)):
        audit_id = get_audit_id(entry.kind, entry.digest)
        writer.write_event(
            "audit",
            site=site,
            kind=entry.kind,
            key=[entry.server, entry.run_id, entry.round_index, entry.step_index, audit_id],
            logged_time=round(entry.time.timestamp(), 3),
        )


def collect_inventory(directory, writer):
    """Record what the site lists and what its disks hold. The site must be idle."""
    layout, paths = load_layout(directory), list_data_files(directory)
    paths += [f"log/{run_id}" for run_id in LogSegments(layout).list_checkpoint_run_ids()]
    writer.write_event(
        "inventory",
        site=read_identity(directory).name,
        listed=[record.run_id for record in list_runs(layout)]
        + [r.info.digest for r in list_all_registrations(layout)],
        stored={name: path for path in paths for name in _RUN_ID.findall(path) + _DATASET_DIGEST.findall(path)},
        temporary_files=[path for path in paths if "/." in f"/{path}" and Path(path).name not in _CTIME_MARKER_NAMES],
    )


class ExportCollector:
    """Exports every run of a site. For lost releases it follows the error's advice, as the researcher would."""

    def __init__(self, options, writer):
        self._options, self._writer, self._site = options, writer, read_identity(options.directory).name
        self._change_time, self._repetitions, self._executor = time.monotonic(), {}, ThreadPoolExecutor(4)
        self._researcher = Researcher(options.cluster, writer, self._is_expired)

    def _is_expired(self):
        return time.monotonic() > self._change_time + self._options.timeout_seconds

    def _repeat_releases(self, run_id, kinds):
        self._writer.write_event("release-loss", site=self._site, run=run_id)
        for kind in kinds:
            self._researcher.request_release(kind, run_id)

    def _export_run(self, run_id):
        """Return why the export should be tried again, or None."""
        from fedmatch.site.export import load_result

        if (repetition := self._repetitions.get(run_id)) and not repetition.done():
            return "its lost releases were not delivered again"
        fields = {
            "site": self._site,
            "run": run_id,
            "start_time": time.time(),
            "is_final": not self._options.references,
        }
        try:
            export = load_result(self._options.directory, run_id, accept_lost_releases=repetition is not None)
        except FedmatchError as error:
            if kinds := _LOST_RELEASE.findall(str(error)):
                self._repetitions[run_id] = self._executor.submit(self._repeat_releases, run_id, kinds)
            if kinds or isinstance(error, UnavailableError):
                return str(error)
            self._writer.write_event("export-refusal", site=self._site, run=run_id, text=str(error))
            return None
        except Exception as error:  # A violation to report with the others, not a reason to end the experiment.
            self._writer.write_event("export-crash", site=self._site, run=run_id, text=repr(error))
            return None
        has_lost_releases = "lost_releases" in export.uns["match"]
        self._writer.write_event("export", **fields, has_lost_releases=has_lost_releases, **describe_export(export))
        return None

    def collect_exports(self):
        """Give up when no run has been exported or added for the timeout."""
        layout, known_run_ids, errors = load_layout(self._options.directory), set(), {}
        while not self._is_expired() and (errors or time.monotonic() < self._change_time + _QUIET_SECONDS):
            with suppress(UnavailableError):
                for record in list_site_records(layout):
                    if record.run_id not in known_run_ids:
                        known_run_ids.add(record.run_id)
                        errors[record.run_id], self._change_time = "not tried", time.monotonic()
            for run_id in list(errors):
                errors[run_id] = self._export_run(run_id)
                if errors[run_id] is None:
                    del errors[run_id]
                    self._change_time = time.monotonic()
            time.sleep(1.0)
        for run_id, text in errors.items():
            self._writer.write_event("export-timeout", site=self._site, run=run_id, text=text)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cluster", type=Path, help="the researcher's directory; the exports need it")
    parser.add_argument("--audit-only", action="store_true", help="the audit log and the files, instead of the exports")
    parser.add_argument("--references", action="store_true", help="export the reference runs, before any fault")
    parser.add_argument("--timeout-seconds", type=float, default=60.0, help="without any progress")
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Corrupt files are expected.
    writer = RecordWriter("collector", "collector")
    if options.audit_only:
        collect_audit_log(options.directory, writer)
        collect_inventory(options.directory, writer)
    else:
        ExportCollector(options, writer).collect_exports()


if __name__ == "__main__":
    main()
