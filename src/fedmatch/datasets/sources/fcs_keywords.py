"""The HEADER and TEXT segments of an FCS file. FlowIO would lose the keyword after an empty value."""

import re
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker

_TEXT_OFFSETS_POSITION = 10
_DATA_OFFSETS_POSITION = 26
_NAME_KEYWORD = re.compile(r"\$P\d+[NS]", re.IGNORECASE)
_VALUE_KEYWORD = re.compile(r"\$(P\d+[BEGNRS]|TOT)|\$?SPILL(OVER)?", re.IGNORECASE)
"""The keywords on which names and values depend."""


def read_bytes(path: Path, start: int, count: int) -> Array:
    if min(start, count) < 0 or start + count > path.stat().st_size:
        raise InputError(f"it is truncated: {count} bytes are declared at offset {start} of {path.stat().st_size}")
    return np.fromfile(path, np.uint8, count, offset=start)


def _read_header_offsets(path: Path, position: int) -> tuple[int, int]:
    content = read_bytes(path, position, 16).tobytes()
    return int(content[:8].strip() or 0), int(content[8:].strip() or 0)


def _get_text_offsets(keywords: dict[str, str], segment: str) -> tuple[int, int]:
    return int(keywords.get(f"begin{segment}", 0)), int(keywords.get(f"end{segment}", 0))


def _read_text(path: Path, start: int, end: int) -> str:
    content = read_bytes(path, start, end - start + 1).tobytes() if 0 < start < end else b"/"
    try:
        return content.decode()
    except UnicodeDecodeError:  # Only FCS 3.1 and later require UTF-8.
        return content.decode("latin-1")


def _read_primary_text(path: Path) -> str:
    if np.fromfile(path, np.uint8, 3).tobytes() != b"FCS":
        raise InputError("it does not start with an FCS header")
    return _read_text(path, *_read_header_offsets(path, _TEXT_OFFSETS_POSITION))


def _split_fields(text: str, delimiter: str) -> list[str]:
    delimiter = re.escape(delimiter)
    return re.findall(f"(?:[^{delimiter}]|{delimiter}{delimiter})+", text)


def check_delimiters(path: Path) -> None:
    """Raise InputError if an unescaped delimiter, as in CD16/CD56, truncates a name or hides a later keyword."""
    text = _read_primary_text(path)
    fields = _split_fields(text[1:], text[0])
    for key, value, next_key in zip(fields[::2], fields[1::2], [*fields[2::2], ""], strict=False):
        is_truncated = _NAME_KEYWORD.fullmatch(key) and (next_key.isdecimal() or find_marker(next_key))
        if is_truncated or _VALUE_KEYWORD.fullmatch(value):
            raise InputError(
                f"a value in its TEXT segment contains the delimiter {text[0]!r} without an escape, at or before "
                f"{text[0].join([key, value, next_key[:40]])!r}; rename it, or export the file again"
            )


def _parse_segment(text: str) -> dict[str, str]:
    escaped_delimiter, fields = text[0] * 2, _split_fields(text[1:].replace("$", ""), text[0])
    # The standard forbids empty values. Instruments write them anyway, which looks like an escape within a keyword.
    return {
        key.rpartition(escaped_delimiter)[2].lower(): value.replace(escaped_delimiter, text[0])
        for key, value in zip(fields[::2], fields[1::2], strict=False)
        if value.strip()
    }


def read_keywords(path: Path, includes_supplement: bool) -> dict[str, str]:
    """Return the keywords that have a value, in lower case and without "$"."""
    keywords = _parse_segment(_read_primary_text(path))
    if includes_supplement:
        keywords = _parse_segment(_read_text(path, *_get_text_offsets(keywords, "stext"))) | keywords
    numbers = range(1, min(int(keywords.get("par", 0)), len(keywords)) + 1)
    for key in ("par", "datatype", "byteord", *(f"p{number}{field}" for number in numbers for field in "br")):
        if key not in keywords:
            raise InputError(f"its TEXT segment lacks the required keyword ${key.upper()}")
    return keywords


def locate_data(path: Path, keywords: dict[str, str], byte_count: int) -> tuple[int, int]:
    """Return the first and last offset of the DATA segment, whose events need `byte_count` bytes (0 if unknown)."""
    header, text = _read_header_offsets(path, _DATA_OFFSETS_POSITION), _get_text_offsets(keywords, "data")
    # Offsets above 99,999,999 are only in the TEXT segment, and those of FCS 2.0 only in the HEADER.
    segments = [segment for segment in (header, text) if segment[0]]
    if len({start for start, _ in segments}) > 1:
        # Many programs write an exclusive end offset.
        segments = [(start, end) for start, end in segments if end - start in (byte_count - 1, byte_count)]
    if len({start for start, _ in segments}) != 1:
        raise InputError(
            f"the start of its DATA segment is ambiguous: the HEADER has offset {header[0]}, and $BEGINDATA has "
            f"{text[0]}; export the file again"
        )
    start, end = max(segments)
    if byte_count > min(end + 2, path.stat().st_size) - start:
        raise InputError(f"it is truncated: its {int(keywords['tot'])} events need {byte_count} bytes of data")
    return start, end
