"""Text that one user writes and another user's terminal shows."""

import re

from fedmatch.errors import InputError

_CONTROL_CHARACTERS = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


def escape_text(text: str) -> str:
    """Return `text` with Python's escapes for control characters, line breaks and changes of the writing direction."""
    return _CONTROL_CHARACTERS.sub(lambda match: match[0].encode("unicode_escape").decode(), text)


def shorten_text(text: str, max_length: int) -> str:
    return text if len(text) <= max_length else f"{text[:max_length]}... ({len(text) - max_length:,} more characters)"


def check_utf8(*texts: object) -> None:
    """Raise `InputError` if one of `texts` has a surrogate, as Python makes of an argument that is not UTF-8."""
    for text in texts:
        if isinstance(text, str) and re.search("[\ud800-\udfff]", text):
            raise InputError(f"{text!r} is not UTF-8 text; check the encoding of the terminal or the script")
