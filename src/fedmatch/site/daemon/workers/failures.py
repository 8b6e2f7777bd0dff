"""Exceptions on the channel between a site process and a worker."""

import traceback

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.workers.messages import Failure


def encode_failure(error: Exception) -> Failure:
    match error:
        case RejectionError():
            return Failure(error.kind, str(error))
        case DamagedDatasetError():
            return Failure("damaged", str(error))
        case OSError():
            return Failure("unavailable", f"a disk operation failed: {error.strerror}")
    return Failure("error", "".join(traceback.format_exception(error)))


def decode_failure(failure: Failure) -> Exception:
    if failure.kind == "error":
        return RuntimeError(f"the other end of a worker's channel has failed:\n{failure.text}")
    return (
        DamagedDatasetError(failure.text) if failure.kind == "damaged" else RejectionError(failure.kind, failure.text)
    )
