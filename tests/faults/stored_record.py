"""The short experiment of the tests, and a stored record of it. Write that again after a change of the recorder:

python -m tests.faults.stored_record
"""

import lzma
import sys
import tempfile
from pathlib import Path

from tests.faults.checker import find_violations
from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.experiment import Experiment, run_experiment
from tests.faults.history import History
from tests.faults.record import load_record

RECORD_DIRECTORY = Path(__file__).parent / "records"
FAULTS = [
    ("kill", "server"),
    ("kill", "site"),
    ("stop", "shard"),
    ("full-disk", "server"),
    ("partition-outbound", "site"),
    ("kill", "shard"),
    ("corrupt-files", "site"),
    ("partition-inbound", "server"),
    ("full-disk", "site"),
    ("old-disk", "server"),
    ("stop", "site"),
    ("empty-disk-and-mirror", "site"),
    ("empty-disk", "server"),
    ("old-disk", "site"),
    ("withdrawal-during-run", "site"),
    ("corrupt-single-copies", "site"),
    ("restore-after-label-correction", "site"),
]
SHORT_EXPERIMENT = Experiment(
    FAULTS,
    seed=0,
    site_count=4,
    server_count=2,
    shard_count=2,
    cell_count=4000,
    concurrency=6,
    interval_seconds=1.0,
    sample_size=200,
    held_count=3,
)


def write_stored_record():
    with tempfile.TemporaryDirectory() as directory:
        experiment = SHORT_EXPERIMENT._replace(concurrency=4, pause_seconds=10.0)
        record_directory = run_experiment(experiment, Path(directory))
        if violations := find_violations(History(load_record(record_directory))):
            sys.exit(f"the record has violations: {violations}")
        data = b"".join(path.read_bytes() for path in sorted(record_directory.glob("*.jsonl")))
    for prefix in (directory, REPOSITORY_DIRECTORY):
        data = data.replace(str(prefix).encode(), b"")
    RECORD_DIRECTORY.mkdir(exist_ok=True)
    (RECORD_DIRECTORY / "short.jsonl.xz").write_bytes(lzma.compress(data, preset=9 | lzma.PRESET_EXTREME))


if __name__ == "__main__":
    write_stored_record()
