"""The normal form of a donor id. This module has no heavy imports, because a serving site compares ids."""

import re
import unicodedata


def normalize_id(value: object) -> str:
    """Return a text that ids share if they differ only in case, Unicode form, punctuation or leading zeros."""
    text = re.sub(r"\.0+$", "", unicodedata.normalize("NFKC", str(value)).casefold())
    words = re.findall(r"\d+|[^\W\d_]+|\+|-$", text)
    return " ".join(str(int(word)) if word.isdecimal() else word for word in words) or text
