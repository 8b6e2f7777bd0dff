"""The rate and the percentiles of the runs that `benchmarks.sustained` has written. The output is JSON.

Example: python -m benchmarks.intervals machine-*.json --fault-at 1800000060
"""

import argparse
import json
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np


class Sample(msgspec.Struct):
    """One run as its client has seen it. Times are Unix times."""

    arrival_time: float
    end_time: float
    """When the client had the terminal state, or gave up."""
    sites: tuple[str, str]
    seed: int
    run_id: str | None = None
    state: str | None = None
    version: str | None = None

    @property
    def seconds(self) -> float:
        return self.end_time - self.arrival_time


class Measurement(msgspec.Struct):
    start_time: float
    """The end of the warm-up."""
    end_time: float
    samples: list[Sample] = []
    violations: list[str] = []
    repeated_count: int = 0


def merge_measurements(parts: Sequence[Measurement]) -> Measurement:
    return Measurement(
        max(part.start_time for part in parts),
        min(part.end_time for part in parts),
        [sample for part in parts for sample in part.samples],
        [violation for part in parts for violation in part.violations],
        sum(part.repeated_count for part in parts),
    )


def summarize_period(samples: Sequence[Sample], start_time: float, end_time: float) -> dict[str, float]:
    """The rate counts the successes in the period. The percentiles cover its arrivals, ended or not."""
    success_count = sum(start_time <= s.end_time < end_time and s.state == "succeeded" for s in samples)
    seconds = [s.seconds for s in samples if start_time <= s.arrival_time < end_time]
    percentiles = {f"p{p}_seconds": round(float(np.percentile(seconds, p)), 2) for p in (50, 95, 100) if seconds}
    return {"runs_per_minute": round(60 * success_count / (end_time - start_time), 1)} | percentiles


def summarize_fault(measurement: Measurement, fault_time: float, interval_seconds: float) -> dict[str, object]:
    """Compare the runs that ended before the fault with the later ones, which include those that it interrupted."""
    samples = [sample for sample in measurement.samples if sample.arrival_time >= measurement.start_time]
    periods = {
        "before": [s for s in samples if s.end_time < fault_time],
        "after": [s for s in samples if s.end_time >= fault_time],
        "first_interval": [s for s in samples if s.end_time >= fault_time > s.arrival_time - interval_seconds],
    }
    if not all(periods.values()):
        raise ValueError(f"fault_time={fault_time} needs measured runs before and after it")
    p95 = {name: float(np.percentile([s.seconds for s in runs], 95)) for name, runs in periods.items()}
    return {
        "p95_seconds": {name: round(seconds, 2) for name, seconds in p95.items()},
        "p95_ratios": {name: round(p95[name] / p95["before"], 2) for name in ("after", "first_interval")},
    }


def report_measurement(measurement: Measurement, arguments: argparse.Namespace) -> int:
    """Print the violations and the figures, and return the exit code."""
    samples, start_time, end_time = measurement.samples, measurement.start_time, measurement.end_time
    for violation in measurement.violations:
        print(violation, file=sys.stderr)
    starts = np.arange(start_time, end_time, arguments.interval).tolist()
    figures = {
        "runs": len(samples),
        "violations": len(measurement.violations),
        "not_succeeded": sum(sample.state != "succeeded" for sample in samples),
        "repeated": measurement.repeated_count,
        **summarize_period(samples, start_time, end_time),
        "intervals": [summarize_period(samples, start, min(start + arguments.interval, end_time)) for start in starts],
        "fault": arguments.fault_at and summarize_fault(measurement, arguments.fault_at, arguments.interval),
    }
    print(json.dumps(figures))
    return int(bool(measurement.violations))


def add_report_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--interval", type=float, default=20, help="seconds that each row of `intervals` covers")
    parser.add_argument("--fault-at", type=float, help="Unix time of a fault, to compare the p95 before and after it")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+", help="the --output of each machine with clients")
    add_report_arguments(parser)
    arguments = parser.parse_args()
    parts = [msgspec.json.decode(path.read_bytes(), type=Measurement) for path in arguments.files]
    return report_measurement(merge_measurements(parts), arguments)


if __name__ == "__main__":
    sys.exit(main())
