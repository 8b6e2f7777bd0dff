"""A slow site must delay only its own runs."""

import pytest

from fedmatch.site.daemon.admission import MAX_OPEN_RUNS
from tests.site.daemon.test_admission import Site


@pytest.mark.parametrize("slow_partner_count", [1, 2, 3, 10])
def test_run_opens_while_the_runs_of_other_partners_stall(slow_partner_count):
    site, stalled_run_count = Site(MAX_OPEN_RUNS), slow_partner_count * MAX_OPEN_RUNS
    for index in range(stalled_run_count):
        site.open_run(index, partner=f"slow-{index // MAX_OPEN_RUNS}")
    assert site.open_run(stalled_run_count, partner="fast")


def test_first_runs_of_many_partners_have_a_memory_limit():
    site = Site(MAX_OPEN_RUNS)
    assert [site.open_run(index, partner=f"rna-{index}", weight=50) for index in range(5)] == [True] * 4 + [None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open runs keep their memory, which has a limit")
@pytest.mark.parametrize(("slow_partner_count", "weight"), [(128, 1), (4, 32)])
def test_run_opens_while_stalled_runs_hold_the_memory_limit(slow_partner_count, weight):
    site = Site(MAX_OPEN_RUNS)
    for index in range(slow_partner_count):
        site.open_run(index, partner=f"slow-{index}", weight=weight)
    site.open_run(slow_partner_count, partner="slow-in-reserve")
    assert site.open_run(slow_partner_count + 1, partner="fast")
