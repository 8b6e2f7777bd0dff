"""Python environments with the lowest and the newest dependency versions that the project allows."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).absolute().parents[2]
_CACHE_DIRECTORY = REPOSITORY_DIRECTORY / ".cache" / "environments"


def run_command(*command, **variables):
    """Return the output of `command`; on failure, raise an error that quotes the end of it."""
    options = {"cwd": REPOSITORY_DIRECTORY, "env": os.environ | variables, "stdin": subprocess.DEVNULL}
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{result.args} exited with {result.returncode}:\n{result.stdout[-6000:]}{result.stderr}")
    return result.stdout


def _install_project(python, *options, **variables):
    install = [sys.executable, "-m", "uv", "pip", "install", "--python", python]
    run_command(
        *install, "--reinstall-package", "fedmatch", *options, "--requirement", "pyproject.toml", ".", **variables
    )
    run_command(*install, "pytest", "pytest-timeout", "hypothesis", "flowio")
    return python


def get_pinned_python():
    return Path(sys.executable)


def create_lowest_python():
    """Install the lower bound of each direct dependency, for the Python that runs this module."""
    directory = _CACHE_DIRECTORY / "lowest"
    run_command(sys.executable, "-m", "uv", "venv", "--clear", "--python", sys.executable, directory)
    return _install_project(directory / "bin/python", "--resolution", "lowest-direct")


def create_newest_python():
    """Install conda-forge's newest Python. h5py is built against conda-forge's HDF5 while it has no wheel for it."""
    directory = _CACHE_DIRECTORY / "newest"
    if not shutil.which("micromamba"):
        raise RuntimeError("micromamba is not on PATH; it is needed to install conda-forge's Python")
    shutil.rmtree(directory, ignore_errors=True)
    channel = ["--override-channels", "--channel", "conda-forge"]
    run_command("micromamba", "create", "--yes", "--quiet", "--prefix", directory, *channel, "python", "hdf5")
    # A cached build would refer to the HDF5 of another checkout. Without optimisation it builds several times faster.
    return _install_project(directory / "bin/python", "--no-cache", HDF5_DIR=str(directory), CFLAGS="-O0")


ENVIRONMENTS = {"pinned": get_pinned_python, "lowest": create_lowest_python, "newest": create_newest_python}
