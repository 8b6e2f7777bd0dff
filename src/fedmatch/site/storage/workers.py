"""The remote workers that a site's steward has admitted. Each has a directory at the site and one on its machine."""

import secrets
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedmatch.errors import InputError, NotFoundError
from fedmatch.pki.identity import validate_name
from fedmatch.pki.pairs import create_pair
from fedmatch.protocol.records import Name
from fedmatch.storage.files import create_directory, delete_path, write_file

WORKER_FILE = "worker.toml"
REMOVED_WORKERS = "removed-workers"
"""A directory with an empty file for each revoked `pair_id`, so that a copy of older files admits no worker again."""
_DIRECTORY_NAME = "workers"


class WorkerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of `WORKER_FILE`. The site dials `host`, and the worker listens on `listen_host`."""

    name: Name
    host: Annotated[str, msgspec.Meta(min_length=1)]
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    listen_host: str
    pair_id: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")] = msgspec.field(
        default_factory=lambda: secrets.token_hex(8)
    )
    """Differs if the name is admitted again, with other keys."""
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        for host in (self.host, self.listen_host):
            try:
                host.encode("idna")
            except UnicodeError as error:
                raise InputError(f"worker {self.name} has the invalid host {host!r}: {error}") from error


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


def _is_admitted(site_directory: Path, directory: Path) -> bool:
    """A worker with an invalid `WORKER_FILE` counts, so that it is reported. It cannot be dialled."""
    try:
        return not (site_directory / REMOVED_WORKERS / read_worker_config(directory).pair_id).exists()
    except InputError:
        return (directory / WORKER_FILE).exists()


def list_worker_directories(site_directory: Path) -> list[Path]:
    directories = (path.parent for path in (site_directory / _DIRECTORY_NAME).glob(f"*/{WORKER_FILE}"))
    return sorted(directory for directory in directories if _is_admitted(site_directory, directory))


def admit_worker(site_directory: Path, config: WorkerConfig, output_directory: Path) -> None:
    """Write the worker's own directory to `output_directory`. The site's `WORKER_FILE` is written last."""
    directory = get_worker_directory(site_directory, config.name)
    if _is_admitted(site_directory, directory):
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
    with suppress(InputError):  # An invalid file admits nobody.
        path = site_directory / REMOVED_WORKERS / read_worker_config(directory).pair_id
        create_directory(path.parent)
        write_file(path)
    delete_path(directory / WORKER_FILE)
    delete_path(directory)
