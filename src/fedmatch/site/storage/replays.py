"""Whether a lost result can be replayed, and why its last replay has failed."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.storage.files import write_file

_FAILURES_FILE_NAME = "replay-failures.json"


class _Failures(msgspec.Struct, frozen=True):
    reasons: dict[str, str]
    format_version: int = 1


def find_replay_obstacle(record: RunRecord) -> str | None:
    """Return why a succeeded run can never be replayed, or None if it can."""
    algorithm_version = record.request.spec.algorithm_version
    if algorithm_version < ALGORITHM_VERSION:
        return f"a run of algorithm version {algorithm_version} cannot be replayed by version {ALGORITHM_VERSION}"
    return record.notice_text and f"the run cannot be replayed, because {record.notice_text}"


def write_replay_failures(data_directory: Path, reasons: dict[str, str]) -> None:
    """Pass the reason of each run's last failed replay from the serving process to the site's commands."""
    path = data_directory / _FAILURES_FILE_NAME
    if reasons:
        write_file(path, msgspec.json.encode(_Failures(reasons)))
    else:
        path.unlink(missing_ok=True)


def create_loss_error(data_directory: Path, record: RunRecord) -> FedmatchError:
    """Return the error for a result that has no intact copy: `UnavailableError` only if a replay can restore it."""
    loss = f"both copies of the result of run {record.run_id} are lost or corrupt"
    if obstacle := find_replay_obstacle(record):
        return InputError(f"{loss}, and {obstacle}; restore the mirror directory from a backup, or submit a new run")
    with suppress(OSError, msgspec.DecodeError, KeyError):
        failures = msgspec.json.decode((data_directory / _FAILURES_FILE_NAME).read_bytes(), type=_Failures)
        return UnavailableError(f"{loss}, and its last replay has failed: {failures.reasons[record.run_id]}")
    sites = " and ".join(record.request.sites)
    return UnavailableError(f"{loss}; it is replayed when the sites {sites} are serving")
