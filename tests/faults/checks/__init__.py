"""The promises as checks of a record. Each check yields a description of every violation that it finds.

docs/guarantees.md states the promises. The checks use only the messages and files that the processes produced.
"""

from tests.faults.checks import (
    answers,
    commits,
    copies,
    exports,
    outcomes,
    privacy,
    requests,
    rounds,
    stalls,
    storage,
    withdrawals,
)

_MODULES = commits, rounds, outcomes, answers, requests, copies, exports, storage, stalls, privacy, withdrawals
CHECKS = [function for module in _MODULES for name, function in vars(module).items() if name.startswith("check_")]
