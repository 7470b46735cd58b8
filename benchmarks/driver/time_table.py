#!/usr/bin/env python3
"""Prints, as Markdown, where the time of one trial of main_job.py went.

The directory has a subdirectory per machine with its output. Each has the samples.jsonl of machine_samples.py, and the
coordinators' logs, which may be compressed with gzip, have the trace of docs/tracing.md.
"""

import argparse
import bisect
import gzip
import itertools
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

WARM_UP_TICKS = 100
# A worker has more work if its units exceed the median worker's by this factor.
MIN_EXCESS_RATIO = 1.1


@dataclass(frozen=True)
class Report:
    """One worker's part of one tick. Times are milliseconds."""

    worker: str
    elapsed: float
    exchange: float
    compute: float
    early_executor_time: float
    late_executor_time: float
    work_units: int

    def compute_transit(self) -> float:
        """Returns the time of the release and the report in the network and in queues."""
        return self.elapsed - self.exchange - self.compute


@dataclass(frozen=True)
class Tick:
    number: int
    duration: float
    is_rerouted: bool
    reports: list[Report]


def read_trace(directory: Path) -> Iterator[list[str]]:
    for path in sorted(directory.rglob("coordinator-*.log*")):
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
            yield from (line.split()[3:] for line in file if line.startswith("@trace "))


def read_ticks(directory: Path) -> list[Tick]:
    reports: dict[int, dict[str, Report]] = defaultdict(dict)
    endings: dict[int, tuple[float, bool]] = {}
    for kind, *fields in read_trace(directory):
        if kind == "report":
            shards = [[int(value) for value in field.split(":")] for field in fields[6:]]
            elapsed, exchange, compute = (int(field) / 1000 for field in fields[2:5])
            early, late, units = (sum(shard[index] for shard in shards) for index in (1, 2, 3))
            report = Report(fields[1], elapsed, exchange, compute, early / 1000, late / 1000, units)
            reports[int(fields[0])][report.worker] = report
        elif kind == "tick":
            endings[int(fields[0])] = (int(fields[1]) / 1000, fields[2] == "true")
    return [
        Tick(number, duration, is_rerouted, sorted(reports[number].values(), key=lambda report: report.elapsed))
        for number, (duration, is_rerouted) in sorted(endings.items())
        if number >= WARM_UP_TICKS and reports[number]
    ]


def find_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)]


def print_table(header: list[str], rows: Iterable[list[object]]) -> None:
    print("| " + " | ".join(header) + " |\n|---|" + "--:|" * (len(header) - 1))
    for row in rows:
        print("| " + " | ".join(f"{value:.1f}" if isinstance(value, float) else str(value) for value in row) + " |")
    print()


def print_phases(ticks: list[Tick]) -> None:
    """Half of a worker's transit is taken to precede its other phases."""
    phases = {
        "Release has arrived": lambda report: report.compute_transit() / 2,
        "Inbox is complete": lambda report: report.compute_transit() / 2 + report.exchange,
        "Shards are executed": lambda report: report.elapsed - report.compute_transit() / 2,
        "Report has arrived": lambda report: report.elapsed,
    }
    print_table(
        ["Mean ms after the release", "Half of the workers", "90%", "The last"],
        (
            [name]
            + [
                statistics.fmean(find_quantile(map(measure, tick.reports), fraction) for tick in ticks)
                for fraction in (0.5, 0.9, 1)
            ]
            for name, measure in phases.items()
        ),
    )


def print_time_before_tail(ticks: list[Tick]) -> None:
    totals: Counter[str] = Counter()
    for tick in ticks:
        end = find_quantile((report.elapsed for report in tick.reports), 0.9)
        for report in tick.reports:
            remaining = end
            for name, duration in (
                ("Release and report in transit", report.compute_transit()),
                ("Waiting for batches", report.exchange),
                ("Executing shards, or waiting for a core", report.compute),
                ("Waiting for other workers", math.inf),
            ):
                part = min(remaining, max(0, duration))
                totals.update({name: part / len(tick.reports) / len(ticks)})
                remaining -= part
    print_table(
        ["A worker, until 90% have reported", "Mean ms", "Percent"],
        ([name, duration, 100 * duration / totals.total()] for name, duration in totals.items()),
    )


def find_tail_cause(tick: Tick) -> str:
    """Names the part of the last worker's time that exceeds the median worker's most."""
    if tick.is_rerouted:
        return "A fault or a migration changed a primary"
    last = tick.reports[-1]
    work_ratio = last.work_units / max(1, statistics.median(report.work_units for report in tick.reports))
    late_time = statistics.median(report.late_executor_time for report in tick.reports)
    compute = statistics.median(report.compute for report in tick.reports)
    excess = last.compute - compute
    # The share of the excess that the executors' own times explain, at the median worker's parallelism.
    executor_excess = min(excess, (last.late_executor_time / max(late_time, 1e-3) - 1) * min(compute, late_time))
    causes = {
        "More work" if work_ratio > MIN_EXCESS_RATIO else "Slower execution of equal work": executor_excess,
        "Its shards waited for a core": excess - max(0, executor_excess),
        "It waited for batches": last.exchange - statistics.median(report.exchange for report in tick.reports),
        "Its release or report was late": last.compute_transit()
        - statistics.median(report.compute_transit() for report in tick.reports),
    }
    return max(causes, key=lambda cause: causes[cause])


def print_tail_causes(ticks: list[Tick]) -> None:
    tails: dict[str, list[float]] = defaultdict(list)
    for tick in ticks:
        tail = tick.duration - find_quantile((report.elapsed for report in tick.reports), 0.9)
        tails[find_tail_cause(tick)].append(tail)
    print_table(
        ["Why the last worker was last", "Percent of ticks", "Tail, s"],
        (
            [cause, 100 * len(values) / len(ticks), sum(values) / 1000]
            for cause, values in sorted(tails.items(), key=lambda item: -sum(item[1]))
        ),
    )


def print_latencies(ticks: list[Tick], commit_times: list[float]) -> None:
    series = {
        "Tick, from release to last report": [tick.duration for tick in ticks],
        "Gap between commits, at a client": [1000 * (end - start) for start, end in itertools.pairwise(commit_times)],
    }
    print_table(
        ["ms", "Mean", "Median", "99th percentile", "Longest"],
        (
            [name, statistics.fmean(values), *(find_quantile(values, fraction) for fraction in (0.5, 0.99, 1))]
            for name, values in series.items()
        ),
    )


def measure_machine(path: Path, start_time: float, end_time: float) -> dict[str, float]:
    """Returns percentages of the CPU time, and other rates. Skips the intervals in which counters restarted."""
    samples = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
    times = [sample["time"] for sample in samples]
    totals: Counter[str] = Counter()
    seconds = cpu_seconds = 0.0
    selected = samples[bisect.bisect(times, start_time) : bisect.bisect(times, end_time)]
    for before, after in itertools.pairwise(selected):
        if sum(after["threads"].values()) >= sum(before["threads"].values()):
            seconds += after["time"] - before["time"]
            cpu_seconds += sum(after["cpu"].values()) - sum(before["cpu"].values())
            for group, prefix in (("cpu", "CPU"), ("threads", "Thread")):
                totals.update(
                    {f"{prefix} {key}": value - before[group].get(key, 0) for key, value in after[group].items()}
                )
            totals.update({key: after[key] - before[key] for key in after if key.endswith(("_seconds", "_bytes"))})
    return {
        "Disk busy, percent": 100 * totals["disk_busy_seconds"] / seconds,
        "Written to disk, MB/s": totals["disk_written_bytes"] / seconds / 1e6,
        "Sent, MB/s": totals["sent_bytes"] / seconds / 1e6,
        **{f"{key}, percent": 100 * value / cpu_seconds for key, value in totals.items() if " " in key},
    }


def print_machines(directory: Path, workers: set[str], commit_times: list[float]) -> None:
    machines = [
        measure_machine(path, commit_times[0], commit_times[-1])
        for path in directory.rglob("samples.jsonl")
        if any(log.name.partition(".")[0] in workers for log in path.parent.rglob("*.log*"))
    ]
    values = {name: [machine.get(name, 0.0) for machine in machines] for machine in machines for name in machine}
    print_table(
        [f"{len(machines)} worker machines, whole run", "Mean", "Lowest", "Highest"],
        (
            [name, statistics.fmean(column), min(column), max(column)]
            for name, column in sorted(values.items())
            if max(column) >= 1
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    ticks = read_ticks(directory)
    (commits_path,) = directory.rglob("commits.txt")
    commit_times = [float(line.split()[0]) for line in commits_path.read_text().splitlines()]
    executor_time = sum(
        report.early_executor_time + report.late_executor_time for tick in ticks for report in tick.reports
    )
    print(
        f"{len(ticks)} ticks took {sum(tick.duration for tick in ticks) / 1000:.1f} s from release to last report, and"
        f" the commits {commit_times[-1] - commit_times[0]:.1f} s. The primaries' executors took"
        f" {executor_time / len(ticks):.0f} ms per tick.\n"
    )
    print_phases(ticks)
    print_latencies(ticks, commit_times)
    print_time_before_tail(ticks)
    print_tail_causes(ticks)
    print_machines(directory, {report.worker for tick in ticks for report in tick.reports}, commit_times)


if __name__ == "__main__":
    main()
