"""The promises as checks of a record. Each check yields a description of every violation that it finds.

docs/guarantees.md states the promises. The checks use only the messages and files that the processes produced.
"""

from tests.faults.checks import (
    answers,
    commits,
    exports,
    outcomes,
    privacy,
    requests,
    rounds,
    stalls,
    storage,
    withdrawals,
)

CHECKS = [
    function
    for module in (commits, rounds, outcomes, answers, requests, exports, storage, stalls, privacy, withdrawals)
    for name, function in vars(module).items()
    if name.startswith("check_")
]
