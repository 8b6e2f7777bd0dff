"""The figures of a sustained load."""

from benchmarks.intervals import Measurement, Sample, merge_measurements, summarize_fault, summarize_period


def create_sample(arrival_time, seconds, state="succeeded"):
    return Sample(arrival_time, arrival_time + seconds, ("protein-1", "rna-1"), 0, "a" * 24, state)


def test_run_that_never_ends_counts_in_the_percentiles_of_its_arrival_but_not_in_the_rate():
    samples = [create_sample(-1, 2), create_sample(1, 2), create_sample(2, 7, "running"), create_sample(9, 300, None)]
    figures = summarize_period(samples, 0, 10)
    assert (figures["runs_per_minute"], figures["p50_seconds"], figures["p100_seconds"]) == (12, 7, 300)


def test_runs_that_a_fault_interrupts_count_after_it():
    before = Measurement(0, 100, [create_sample(-20, 10), *(create_sample(time, 2) for time in range(40))])
    after = Measurement(0, 100, [create_sample(49, 6), *(create_sample(time, 3) for time in range(61, 100))])
    figures = summarize_fault(merge_measurements([before, after]), 50, 10)
    assert figures["p95_ratios"] == {"after": 1.5, "first_interval": 3}
