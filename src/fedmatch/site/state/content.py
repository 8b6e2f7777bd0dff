"""The file format of checkpoints, results and releases.

A file is a 4-byte magic number, a format version, a CRC-32 and a MessagePack body. A corrupt file reads as missing.
"""

import logging
import struct
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

from fedmatch.errors import InputError
from fedmatch.site.state import kinds
from fedmatch.storage.files import create_directory, write_file

FORMAT_VERSION = kinds.CONTENT_VERSION
_MAGIC = b"FDMS"
_HEADER = struct.Struct("<4sII")
_LOGGER = logging.getLogger(__name__)
_Content = TypeVar("_Content")


def _compute_checksum(format_version: int, body: bytes | memoryview) -> int:
    return zlib.crc32(body, zlib.crc32(format_version.to_bytes(4, "little")))


def encode_content(content: msgspec.Struct) -> tuple[bytes, ...]:
    """Return the parts of the file."""
    body = msgspec.msgpack.encode(content)
    return _HEADER.pack(_MAGIC, FORMAT_VERSION, _compute_checksum(FORMAT_VERSION, body)), body


def write_copies(paths: Iterable[Path], parts: tuple[bytes, ...]) -> None:
    for path in paths:
        create_directory(path.parent)
        write_file(path, *parts, deletes_link_target=True)


def write_content(path: Path, content: msgspec.Struct) -> None:
    write_copies([path], encode_content(content))


def read_content(path: Path, content_type: type[_Content]) -> _Content | None:
    try:
        data = memoryview(path.read_bytes())
    except FileNotFoundError:
        return None
    if len(data) >= _HEADER.size:
        magic, format_version, checksum = _HEADER.unpack_from(data)
        if magic == _MAGIC and checksum == _compute_checksum(format_version, data[_HEADER.size :]):
            if format_version > FORMAT_VERSION:
                raise InputError(f"{path} has format version {format_version}; this release reads {FORMAT_VERSION}")
            return msgspec.msgpack.decode(data[_HEADER.size :], type=content_type)
    _LOGGER.warning("ignoring the corrupt file %s", path)
    return None
