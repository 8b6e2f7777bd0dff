"""The arithmetic of the burst's table, on constructed times and samples."""

import os
import subprocess
import sys
from dataclasses import astuple

import pytest

from benchmarks.thread_states import Sample, compute_time_shares, sample_threads
from benchmarks.timeline import RunTimeline, format_phases, format_shares, format_tail, format_totals

START_TIME = 1000.0


def create_run(sites: tuple[str, str], *end_seconds: float) -> RunTimeline:
    return RunTimeline(sites, START_TIME, tuple(START_TIME + seconds for seconds in end_seconds))


RUNS = [
    create_run(("p1", f"r{index % 2}") if index > 2 else ("p2", "r2"), 0.1, 0.2, index - 0.5, index, index)
    for index in range(1, 11)
]
"""Run `index` ends after `index` seconds. Site p1 has the last 8 runs."""


@pytest.mark.parametrize(
    ("cpu_seconds", "single_seconds", "ratio", "bound"), [(16.0, 1.0, "2.5", "4.00"), (4.0, 2.0, "5.0", "2.00")]
)
def test_bound_is_the_larger_of_cpu_time_per_core_and_one_run(cpu_seconds, single_seconds, ratio, bound):
    totals, bound_line = format_totals(RUNS, cpu_seconds, 4, single_seconds)
    assert totals == f"p50 5.50 s, p95 9.55 s, last 10.00 s: {ratio} x the bound"
    assert bound_line.startswith(f"Bound {bound} s")


def test_phase_rows_have_completion_times_and_mean_durations():
    lines = format_phases(RUNS, RUNS[:1])
    assert "|rounds|4.50|8.50|9.50|4.80|9.30|0.30|" in lines
    assert "|final solve and result|5.00|9.00|10.00|0.50|0.50|0.50|" in lines


def test_late_submit_reply_gives_no_negative_duration():
    assert create_run(("p1", "r1"), 2, 1, 3, 4, 5).phase_seconds.tolist() == [2, 0, 1, 1, 1]


def test_tail_lists_the_runs_after_90_percent_with_their_site_load():
    assert format_tail(RUNS)[3:] == ["|p1 (8), r0 (4)|0.20|10.00|", "", "Runs without p1: median 1.50 s, last 2.00 s"]


def test_each_sample_counts_for_one_share():
    states = ["RD", "R", "RS", "R", "DS", "S", "S", "S", "S", "S"]
    samples = [Sample(index, set(state), 0.3, 0.1) for index, state in enumerate(states)]
    assert astuple(compute_time_shares(samples, work_end_time=6)) == pytest.approx((0.3, 0.1, 0.1, 0.2, 0.3))


def test_shares_end_at_90_percent_and_omit_unused_sites():
    def create_samples(states: str) -> list[Sample]:
        return [Sample(START_TIME + index, {state}, float(state == "R")) for index, state in enumerate(states, 1)]

    samples = {
        "p1": create_samples("RRRDDDSSSR"),
        "p1 workers": create_samples("RRRRRRRRRS"),
        "p2": create_samples("RSSSSSSSSS"),
        "r2": create_samples("RRSSSSSSSS"),
        "unused": create_samples("RRRRRRRRRR"),
    }
    assert format_shares(RUNS, samples, dict.fromkeys(("p1", "p2", "r2", "unused"), "site"))[3:] == [
        "|busiest site|1|3.0|33|0|33|33|0|",
        "|busiest site workers|1|9.0|100|0|0|0|0|",
        "|other sites|2|3.0|17|0|0|6|78|",
    ]


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
def test_sampler_counts_cpu_time_of_a_child_process():
    code = "import sys, time\nwhile time.process_time() < 0.2: pass\nprint(flush=True)\nsys.stdin.read()"
    with sample_threads({os.getpid(): "test"}) as samples:
        child = subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        child.stdout.readline()
    child.communicate()
    assert sum(sample.cpu_seconds for sample in samples["test workers"]) > 0.15
