"""A slow site must delay only its own runs."""

import pytest

from fedmatch.site.daemon.admission import MAX_OPEN_RUNS
from tests.site.daemon.test_admission import Site

FULL_SITE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow run's lease is never preempted")


@pytest.mark.parametrize("slow_partner_count", [1, 2, pytest.param(3, marks=FULL_SITE)])
def test_run_opens_while_the_runs_of_other_partners_stall(slow_partner_count):
    site, stalled_run_count = Site(MAX_OPEN_RUNS), slow_partner_count * MAX_OPEN_RUNS
    for index in range(stalled_run_count):
        site.open_run(index, partner=f"slow-{index // MAX_OPEN_RUNS}")
    assert site.open_run(stalled_run_count, partner="fast")
