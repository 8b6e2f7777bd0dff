"""Abbreviated run ids. They are expanded where a user types them, and appear in no message."""

import re
from collections.abc import Callable, Iterable

from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.records import RUN_ID_LENGTH

MIN_PREFIX_LENGTH = 8
"""Makes it unlikely that the prefix of a run that is no longer listed selects another one."""


def expand_run_id(text: str, list_run_ids: Callable[[], Iterable[str]]) -> str:
    """Return the listed id that starts with `text`. A full id, or text that is no prefix, is returned as it is."""
    if not re.fullmatch(rf"[0-9a-f]{{1,{RUN_ID_LENGTH - 1}}}", text):
        return text
    if len(text) < MIN_PREFIX_LENGTH:
        raise InputError(f"{text!r} is not a run id; a prefix needs at least {MIN_PREFIX_LENGTH} characters")
    run_ids = sorted({run_id for run_id in list_run_ids() if run_id.startswith(text)})
    if not run_ids:
        raise NotFoundError(f"run {text} is unknown: no listed run has an id that starts with it")
    if len(run_ids) > 1:
        raise InputError(f"the prefix {text} is ambiguous: {', '.join(run_ids)}")
    return run_ids[0]
