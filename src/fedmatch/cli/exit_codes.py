"""Exit codes that scripts can rely on."""

import enum

from fedmatch.errors import FedmatchError, InputError, NotFoundError, PolicyError, RunError, UnavailableError


class ExitCode(enum.IntEnum):
    ERROR = 1
    INVALID_INPUT = 2
    UNAVAILABLE = 3
    RUN_NOT_SUCCEEDED = 4
    TIMEOUT = 5
    FORBIDDEN = 6


_EXIT_CODES = {
    InputError: ExitCode.INVALID_INPUT,
    NotFoundError: ExitCode.INVALID_INPUT,
    UnavailableError: ExitCode.UNAVAILABLE,
    RunError: ExitCode.RUN_NOT_SUCCEEDED,
    PolicyError: ExitCode.FORBIDDEN,
}


def get_wait_exit_code(state: str, is_terminal: bool) -> int:
    """Return the exit code of a command that has waited for a run or an atlas."""
    return 0 if state == "succeeded" else ExitCode.RUN_NOT_SUCCEEDED if is_terminal else ExitCode.TIMEOUT


def get_exit_code(error: FedmatchError) -> ExitCode:
    return next((code for kind, code in _EXIT_CODES.items() if isinstance(error, kind)), ExitCode.ERROR)
