"""Benchmarks, each run as `python -m benchmarks.NAME` from the repository root."""

from pathlib import Path

REPOSITORY = Path(__file__).absolute().parents[1]
DATA_DIRECTORY = REPOSITORY.parent / "shared" / "data"
"""The public test data, which is kept beside the repository."""
