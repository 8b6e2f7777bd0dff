"""Runs the previous release from the repository's history, with the dependencies of the current environment."""

import io
import os
import subprocess
import tarfile
from pathlib import Path

COMMIT = "c0600fc5"
"""Release 0.5.0."""


def extract_previous_release(directory, commit=COMMIT):
    """Write its package to `directory`, and return the environment in which `python -m fedmatch` runs it."""
    command = ["git", "archive", f"{commit}:src"]
    content = subprocess.run(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, check=True).stdout
    with tarfile.open(fileobj=io.BytesIO(content)) as file:
        file.extractall(directory, filter="data")
    return os.environ | {"PYTHONPATH": str(directory)}
