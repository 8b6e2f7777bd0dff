"""Errors that the command line reports as a message, without a traceback."""

import errno

# Libraries report corrupt content without an errno, or with EINVAL after seeking to a corrupt offset.
_INPUT_ERRNOS = frozenset(
    {None, errno.EINVAL, errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG}
    | {errno.EACCES, errno.EPERM}
)


class FedmatchError(Exception):
    """An expected failure whose message names the cause."""


class InputError(FedmatchError):
    """A file, option or configuration value is invalid."""


class PolicyError(FedmatchError):
    """The site's policy forbids the operation."""


class UnavailableError(FedmatchError):
    """A process, dataset or result is not available now; the operation can be retried."""


class NotFoundError(FedmatchError):
    """No run or site has the given id or name."""


class RunError(FedmatchError):
    """A run did not succeed."""


def is_transient_error(error: BaseException) -> bool:
    """Whether `error` is a fault of the system, such as EIO or ENOSPC, and not of a path or a file's content."""
    return isinstance(error, MemoryError) or (isinstance(error, OSError) and error.errno not in _INPUT_ERRNOS)


def convert_read_error(error: BaseException, message: str) -> FedmatchError:
    """Return an UnavailableError with `message` if `error` is transient, and otherwise an InputError."""
    return UnavailableError(message) if is_transient_error(error) else InputError(message)
