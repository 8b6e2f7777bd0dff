"""Parses the lineages that a user declares."""

from collections.abc import Iterable

from fedmatch.errors import InputError
from fedmatch.lineages.names import DECLARABLE_NAMES, normalize_declaration


def parse_lineages(texts: str | Iterable[str] | None, option: str) -> tuple[str, ...] | None:
    """Return `PrepareOptions.lineages` for `texts`, each with names separated by commas. Errors name `option`."""
    if texts is None:
        return None
    text = texts if isinstance(texts, str) else ",".join(map(str, texts))
    names = list(filter(None, map(str.strip, text.split(","))))
    if [name.lower() for name in names] == ["none"]:
        return ()
    if not names:
        raise InputError(f"{option} is empty; expected any of {', '.join(DECLARABLE_NAMES)}, or only none")
    try:
        return normalize_declaration(names)
    except InputError as error:
        raise InputError(f"{option}: {error}, or only none") from None
