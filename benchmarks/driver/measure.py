#!/usr/bin/env python3
"""Submits a scenario to a running cluster, and prints as JSON what a client observes until the run ends."""

import argparse
import csv
import itertools
import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster_api import get_json, read_cluster, watch_run

DEFAULT_LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "tickgraph"
WARM_UP_TICKS = 100
GAP_POLL_SECONDS = 0.015
# Each poll is a linearizable read. Where coordinators share the workers' cores, poll only as often as the CLI does.
CLI_POLL_SECONDS = 0.1


def measure_run(
    run_command: list[str],
    cluster_path: Path,
    on_submitted: Callable[[str], None],
    poll_seconds: float = GAP_POLL_SECONDS,
) -> tuple[dict[str, Any], list[tuple[float, int]]]:
    """Returns the figures of a run, and (Unix time, committed tick) for each commit that was observed."""
    cluster = read_cluster(cluster_path)
    clock_offset = time.time() - time.monotonic()
    start_time = time.monotonic()
    run_id = subprocess.check_output([*run_command, "--cluster", str(cluster_path), "--detach"], text=True).strip()
    submitted_time = time.monotonic()
    on_submitted(run_id)
    samples = list(watch_run(cluster, run_id, poll_seconds))
    end_time, status = samples[-1]
    if status["state"] != "COMPLETED":
        sys.exit(f"Run {run_id} is {status['state']} at tick {status['committed_tick']}: {status['reason']}")
    commit_times = {sample["committed_tick"]: sample_time for sample_time, sample in reversed(samples)}
    commits = sorted((commit_time + clock_offset, tick) for tick, commit_time in commit_times.items())
    figures = {
        "run_id": run_id,
        "start_unix_time": start_time + clock_offset,
        "wall_seconds": end_time - start_time,
        "submission_seconds": submitted_time - start_time,
        "first_commit_seconds": samples[0][0] - start_time,
        "verified_tick": status.get("verified_tick"),
        **summarize_commits(commits, get_json(cluster, f"runs/{run_id}/ticks?from={status['final_tick']}")[0]),
        **summarize_activity(cluster, run_id),
    }
    return {name: round(value, 3) if isinstance(value, float) else value for name, value in figures.items()}, commits


def summarize_commits(commits: list[tuple[float, int]], last_tick: dict[str, Any]) -> dict[str, Any]:
    figures = {"final_digest": last_tick["digest"], "final_counters": last_tick["counters"]}
    warm_commits = [commit for commit in commits if commit[1] >= min(WARM_UP_TICKS, commits[-1][1] // 4)]
    if len(warm_commits) > 1:
        tick_seconds = (warm_commits[-1][0] - warm_commits[0][0]) / (warm_commits[-1][1] - warm_commits[0][1])
        gaps = sorted(((round(b[0] - a[0], 2), a[1]) for a, b in itertools.pairwise(commits)), reverse=True)
        figures["ms_per_tick"] = 1000 * tick_seconds
        figures["signals_per_second"] = round(last_tick["signals_sent"] / tick_seconds)
        figures["longest_gaps"] = [f"{seconds} s after tick {tick}" for seconds, tick in gaps[:5]]
    return figures


def summarize_activity(cluster: dict[str, Any], run_id: str) -> dict[str, Any]:
    timings = get_json(cluster, f"runs/{run_id}/timings")
    tick_count = timings.pop("tick_count")
    return {
        "phase_ms": {
            name.removesuffix("_nanos"): round(nanos / tick_count / 1e6, 2) for name, nanos in timings.items()
        },
        "takeover_count": sum(shard["recovery_count"] for shard in get_json(cluster, f"runs/{run_id}/shards")),
        "migration_count": sum(event["type"] == "migration" for event in get_json(cluster, f"runs/{run_id}/events")),
    }


def write_commits(path: Path, commits: list[tuple[float, int]]) -> None:
    path.write_text("".join(f"{commit_time:.3f} {tick}\n" for commit_time, tick in commits))


def check_digests(cluster_path: Path, run_id: str, reference_path: Path) -> int:
    """Returns the number of ticks that both the run and the reference have. Exits if a digest differs."""
    with reference_path.open(newline="") as reference_file:
        expected_digests = [row["digest"] for row in csv.DictReader(reference_file)]
    ticks = get_json(read_cluster(cluster_path), f"runs/{run_id}/ticks?from=0&to={len(expected_digests) - 1}")
    for tick in ticks:
        if tick["digest"] != expected_digests[tick["tick"]]:
            sys.exit(f"Run {run_id} differs from {reference_path} at tick {tick['tick']}")
    return len(ticks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--reference", type=Path, help="the ticks.csv of 'tickgraph reference'")
    parser.add_argument("--commits", type=Path, help="write the Unix time and tick of each observed commit here")
    parser.add_argument("run_arguments", nargs=argparse.REMAINDER, help="the arguments of 'tickgraph run'")
    arguments = parser.parse_args()
    figures, commits = measure_run(
        [str(arguments.launcher), "run", *arguments.run_arguments],
        arguments.cluster,
        lambda run_id: print(f"Submitted run {run_id}", file=sys.stderr),
    )
    if arguments.commits:
        write_commits(arguments.commits, commits)
    if arguments.reference:
        figures["verified_tick_count"] = check_digests(arguments.cluster, figures["run_id"], arguments.reference)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
