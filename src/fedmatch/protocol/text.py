"""Text that one user writes and another user's terminal shows."""

import re

_CONTROL_CHARACTERS = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


def escape_text(text: str) -> str:
    """Return `text` with Python's escapes for control characters, line breaks and changes of the writing direction."""
    return _CONTROL_CHARACTERS.sub(lambda match: match[0].encode("unicode_escape").decode(), text)
