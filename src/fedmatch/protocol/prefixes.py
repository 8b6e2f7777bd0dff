"""Abbreviated run ids and the names of runs. They are expanded where a user types them, and select no record."""

import re
from collections.abc import Callable, Iterable

from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.records import RUN_ID_LENGTH, RUN_NAME_PATTERN

MIN_PREFIX_LENGTH = 8
"""Makes it unlikely that the prefix of a run that is no longer listed selects another one."""


def expand_run_id(
    text: str, list_run_ids: Callable[[], Iterable[str]], list_named_run_ids: Callable[[], Iterable[str]] = tuple
) -> str:
    """Return the id of the one run with the name `text`, or whose id starts with it. Other text is returned as is."""
    if re.match(RUN_NAME_PATTERN, text):
        if len(run_ids := sorted(set(list_named_run_ids()))) > 1:
            raise InputError(f"several runs have the name {text}; choose one of: {', '.join(run_ids)}")
        if run_ids:
            return run_ids[0]
        raise InputError(
            f"{text!r} is not a run id or a listed run's name; a prefix needs at least {MIN_PREFIX_LENGTH} characters"
        )
    if not re.fullmatch(rf"[0-9a-f]{{1,{RUN_ID_LENGTH - 1}}}", text):
        return text
    run_ids = sorted({run_id for run_id in list_run_ids() if run_id.startswith(text)})
    if not run_ids:
        raise NotFoundError(f"run {text} is unknown: no listed run has an id that starts with it")
    if len(run_ids) > 1:
        raise InputError(f"the prefix {text} is ambiguous: {', '.join(run_ids)}")
    return run_ids[0]
