"""The normal form of a donor id. This module has no heavy imports, because a serving site compares ids."""

import re
import unicodedata
from decimal import Decimal


def normalize_id(value: object) -> str:
    """Return a text that ids share if they differ only in case, Unicode form, punctuation or leading zeros."""
    text = re.sub(r"\.0+$", "", unicodedata.normalize("NFKC", str(value)).casefold())
    words = re.findall(r"\d+|[^\W\d_]+|\+|-$", text)
    return " ".join(str(int(word)) if word.isdecimal() else word for word in words) or text


def normalize_numeric_id(text: str) -> str:
    """Like `normalize_id`, but also equate 100000 with 1e+05, as R and spreadsheets write it. No record stores this."""
    if re.fullmatch(r"\d(\.\d+)?[eE]\+\d\d", text.strip()):
        text = format(Decimal(text), "f")
    return normalize_id(text)
