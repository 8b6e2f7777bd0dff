"""The remote workers that a site's steward has admitted. Each has a directory at the site and one on its machine."""

import secrets
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedmatch.errors import InputError, NotFoundError
from fedmatch.pki.identity import validate_name
from fedmatch.pki.pairs import create_pair
from fedmatch.protocol.records import Name
from fedmatch.storage.files import delete_path, write_file

WORKER_FILE = "worker.toml"
_DIRECTORY_NAME = "workers"


class WorkerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of `WORKER_FILE`. The site dials `host`, and the worker listens on `listen_host`."""

    name: Name
    host: Annotated[str, msgspec.Meta(min_length=1)]
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    listen_host: str
    pair_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))
    """Differs if the name is admitted again, with other keys."""
    format_version: Literal[1] = 1


def get_worker_directory(site_directory: Path, name: str) -> Path:
    validate_name(name)
    return site_directory / _DIRECTORY_NAME / name


def read_worker_config(directory: Path) -> WorkerConfig:
    try:
        return msgspec.toml.decode((directory / WORKER_FILE).read_bytes(), type=WorkerConfig)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load {directory / WORKER_FILE}: {error}") from error


def write_worker_config(directory: Path, config: WorkerConfig) -> None:
    write_file(directory / WORKER_FILE, msgspec.toml.encode(config))


def list_worker_directories(site_directory: Path) -> list[Path]:
    return sorted(path.parent for path in (site_directory / _DIRECTORY_NAME).glob(f"*/{WORKER_FILE}"))


def admit_worker(site_directory: Path, config: WorkerConfig, output_directory: Path) -> None:
    """Write the worker's own directory to `output_directory`. The site's `WORKER_FILE` is written last."""
    directory = get_worker_directory(site_directory, config.name)
    if (directory / WORKER_FILE).exists():
        raise InputError(f"the site already has a worker {config.name}; first run `fedmatch site remove-worker`")
    if output_directory.exists() and any(output_directory.iterdir()):
        raise InputError(f"{output_directory} is not empty")
    create_pair(directory, output_directory)
    for target in (output_directory, directory):
        write_worker_config(target, config)


def remove_worker(site_directory: Path, name: str) -> None:
    if not (directory := get_worker_directory(site_directory, name)).exists():
        names = ", ".join(path.name for path in list_worker_directories(site_directory))
        raise NotFoundError(f"the site has no worker {name}; it has: {names or 'none'}")
    delete_path(directory / WORKER_FILE)
    delete_path(directory)
