"""JSON objects whose last field is the CRC-32 of the bytes before it. Earlier releases wrote no such field."""

import zlib

_KEY = b',"crc32":'
_VALUE_LENGTH = len(b'"00000000"}')


def _format_value(body: bytes) -> bytes:
    return b'"%08x"}' % zlib.crc32(body)


def append_checksum(encoded_object: bytes) -> bytes:
    body = encoded_object.rstrip().removesuffix(b"}")
    return body + _KEY + _format_value(body)


def _match_field(data: bytes) -> tuple[bool, bool]:
    """Return whether the last field has the checksum's key, and whether it has its value."""
    rest, value = data[:-_VALUE_LENGTH], data[-_VALUE_LENGTH:]
    return rest.endswith(_KEY), value == _format_value(rest[: -len(_KEY)])


def has_valid_checksum(data: bytes) -> bool:
    return all(_match_field(data))


def has_invalid_checksum(data: bytes) -> bool:
    """The value identifies the field if its key is damaged, so that `data` is not taken for an earlier release's."""
    has_key, has_value = _match_field(data.rstrip())
    return has_key != has_value
