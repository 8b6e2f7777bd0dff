"""Whether a lost result can be replayed, and why its last replay has failed."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.storage.files import write_file

_FAILURES_FILE_NAME = "replay-failures.json"


class _Failures(msgspec.Struct, frozen=True):
    reasons: dict[str, str]
    format_version: int = 1
    permanent_run_ids: frozenset[str] = frozenset()
    """The runs whose replay was rejected in a way that would have failed an unfinished run."""


def find_replay_obstacle(record: RunRecord) -> str | None:
    """Return why a succeeded run can never be replayed, or None if it can."""
    algorithm_version = record.request.spec.algorithm_version
    if algorithm_version < ALGORITHM_VERSION:
        return f"a run of algorithm version {algorithm_version} cannot be replayed by version {ALGORITHM_VERSION}"
    return record.notice_text and f"the run cannot be replayed, because {record.notice_text}"


def write_replay_failures(data_directory: Path, rejections: dict[str, Rejected]) -> None:
    """Pass the reason of each run's last failed replay from the serving process to the site's commands."""
    path = data_directory / _FAILURES_FILE_NAME
    if rejections:
        reasons = {run_id: rejection.reason for run_id, rejection in rejections.items()}
        run_ids = frozenset(run_id for run_id, rejection in rejections.items() if rejection.kind == "failed")
        write_file(path, msgspec.json.encode(_Failures(reasons, permanent_run_ids=run_ids)))
    else:
        path.unlink(missing_ok=True)


def create_loss_error(data_directory: Path, record: RunRecord) -> FedmatchError:
    """Return the error for a result that has no intact copy: `UnavailableError` only if a replay can restore it."""
    loss = f"both copies of the result of run {record.run_id} are lost or corrupt"
    remedy = "restore the mirror directory from a backup, or submit a new run"
    if obstacle := find_replay_obstacle(record):
        return InputError(f"{loss}, and {obstacle}; {remedy}")
    with suppress(OSError, msgspec.DecodeError, KeyError):
        failures = msgspec.json.decode((data_directory / _FAILURES_FILE_NAME).read_bytes(), type=_Failures)
        message = f"{loss}, and its last replay has failed: {failures.reasons[record.run_id]}"
        is_permanent = record.run_id in failures.permanent_run_ids
        return InputError(f"{message}; {remedy}") if is_permanent else UnavailableError(message)
    sites = " and ".join(record.request.sites)
    return UnavailableError(f"{loss}; it is replayed when the sites {sites} are serving")
