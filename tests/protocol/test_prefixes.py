"""Abbreviated run ids."""

import pytest

from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.prefixes import expand_run_id

RUN_IDS = ["a" * 24, "a" * 9 + "b" * 15]


def test_unique_prefix_is_expanded_and_a_full_id_needs_no_list():
    assert expand_run_id("a" * 10, lambda: RUN_IDS) == RUN_IDS[0]
    assert expand_run_id("c" * 24, pytest.fail) == "c" * 24


@pytest.mark.parametrize(
    ("prefix", "error_type", "expected_text"),
    [("a" * 7, InputError, "at least 8"), ("a" * 9, InputError, RUN_IDS[1]), ("b" * 8, NotFoundError, "unknown")],
)
def test_short_ambiguous_or_unknown_prefix_selects_nothing(prefix, error_type, expected_text):
    with pytest.raises(error_type, match=expected_text):
        expand_run_id(prefix, lambda: RUN_IDS)
