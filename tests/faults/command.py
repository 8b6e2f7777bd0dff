"""Runs a `fedmatch` command, and kills it with SIGKILL before its Nth file operation.

python -m tests.faults.command N ARGUMENT...
"""

import itertools
import signal
import sys

from fedmatch.cli.main import main as run_fedmatch
from tests.faults.process_faults import watch_file_writes


def main():
    operation_count, operations = int(sys.argv.pop(1)), itertools.count(1)

    def count_operation(path):
        if "__pycache__" not in path and not path.startswith("/dev/") and next(operations) == operation_count:
            signal.raise_signal(signal.SIGKILL)

    watch_file_writes(count_operation)
    run_fedmatch()


if __name__ == "__main__":
    main()
