"""The manifest of a backup, and the checks that an archive is complete and intact."""

import lzma
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

import msgspec

from fedmatch.errors import InputError, is_transient_error
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE, Role
from fedmatch.transport.config import NodeConfig

FORMAT_VERSION = 3
MANIFEST_NAME = "backup.json"
_MAX_LISTED_NAMES = 5


class _Header(msgspec.Struct, frozen=True):
    format_version: int


class Manifest(_Header, frozen=True):
    name: str
    role: Role
    time: datetime
    config: NodeConfig
    mirrored_paths: list[str]
    """The files below `data/` that the mirror has too."""
    checksums: dict[str, int] = {}
    """The CRC-32 of every other member. Version 1 lacks this field and the following ones."""
    run_count: int = 0
    """The number of records in the ledger."""
    losses: list[str] = []
    """What the node had no intact copy of."""
    omitted_sources: list[str] = []
    """The sources of the cells whose values the backup leaves out. Versions 1 and 2 have no cells."""
    included_cell_count: int = 0
    """The cells whose values it holds."""
    external_directories: list[tuple[bytes, bytes]] = []
    """The path and the mount point of each directory with a site's data outside its node directory."""


def format_names(names: list[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_NAMES
    return ", ".join(names[:_MAX_LISTED_NAMES]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")


def get_checksums(archive: zipfile.ZipFile) -> dict[str, int]:
    return {info.filename: info.CRC for info in archive.infolist() if info.filename != MANIFEST_NAME}


@contextmanager
def _report_damage(prefix: str, advice: str = "") -> Iterator[None]:
    """A changed bit can select another version, compression or encryption, each with an error of its own."""
    try:
        yield
    except (
        OSError,
        EOFError,
        RuntimeError,
        ValueError,
        zipfile.BadZipFile,
        zlib.error,
        lzma.LZMAError,
        msgspec.DecodeError,
    ) as error:
        if is_transient_error(error):
            raise
        raise InputError(f"{prefix}: {error}{advice}") from error


def open_archive(path: Path, advice: str = "") -> zipfile.ZipFile:
    with _report_damage(f"{path} is not a complete backup", advice):
        archive = zipfile.ZipFile(path)
    if MANIFEST_NAME not in archive.namelist():
        archive.close()
        raise InputError(f"{path} is not an output of `fedmatch backup`{advice}")
    return archive


def read_manifest(archive: zipfile.ZipFile) -> Manifest:
    with _report_damage(f"the backup {archive.filename} is damaged"):
        content = archive.read(MANIFEST_NAME)
        if (version := msgspec.json.decode(content, type=_Header).format_version) > FORMAT_VERSION:
            raise InputError(f"{archive.filename} has format version {version}; this release reads {FORMAT_VERSION}")
        manifest = msgspec.json.decode(content, type=Manifest)
    if version == 1:
        credentials = {f"node/{name}": 0 for name in (KEY_FILE, CERTIFICATE_FILE, CA_FILE, CRL_FILE)}
        return msgspec.structs.replace(manifest, checksums=credentials | get_checksums(archive))
    return manifest


def verify_members(archive: zipfile.ZipFile, manifest: Manifest) -> None:
    """Raise InputError unless `archive` has exactly the members that were written, with their content."""
    checksums, prefix = get_checksums(archive), f"the backup {archive.filename} is damaged"
    if missing_members := sorted(manifest.checksums.keys() - checksums.keys()):
        raise InputError(f"{prefix}: it is incomplete and lacks {format_names(missing_members)}")
    if changed_members := sorted(name for name, _ in checksums.items() - manifest.checksums.items()):
        raise InputError(f"{prefix}: these members were added or changed: {format_names(changed_members)}")
    with _report_damage(prefix):
        member = archive.testzip()
    if member is not None:
        raise InputError(f"{prefix}: {member} fails its checksum")
