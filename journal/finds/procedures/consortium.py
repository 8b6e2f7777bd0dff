"""The harness of the sibling directory `operations`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "operations"))

from harness import OPTIONS, SetupError, map_concurrently, poll_condition, reserve_port, run_scenario, wait_until

__all__ = ["OPTIONS", "SetupError", "map_concurrently", "poll_condition", "reserve_port", "run_scenario", "wait_until"]
