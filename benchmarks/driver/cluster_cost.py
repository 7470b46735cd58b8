#!/usr/bin/env python3
"""Runs a scenario on a new local cluster, and prints the CPU time and memory of all its processes."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from cluster_api import get_json, read_cluster, watch_run
from measure import CLI_POLL_SECONDS, DEFAULT_LAUNCHER

# The indexes of utime and stime among the fields of /proc/PID/stat that follow the command.
CPU_FIELDS = slice(11, 13)


def read_cpu_seconds(cluster: dict[str, Any]) -> float:
    stats = [Path(f"/proc/{process['pid']}/stat").read_text() for process in cluster["processes"]]
    clock_ticks = sum(int(field) for stat in stats for field in stat.rpartition(")")[2].split()[CPU_FIELDS])
    return clock_ticks / os.sysconf("SC_CLK_TCK")


def read_anonymous_bytes(cluster: dict[str, Any]) -> int:
    statuses = [Path(f"/proc/{process['pid']}/status").read_text() for process in cluster["processes"]]
    return 1024 * sum(int(status.partition("RssAnon:")[2].split()[0]) for status in statuses)


def measure_cost(cluster: dict[str, Any], run_id: str, first_timed_tick: int) -> str:
    start_cpu_seconds = read_cpu_seconds(cluster)
    samples = [
        (sample_time, status, read_cpu_seconds(cluster), read_anonymous_bytes(cluster))
        for sample_time, status in watch_run(cluster, run_id, CLI_POLL_SECONDS)
    ]
    end_time, status, end_cpu_seconds, _ = samples[-1]
    if status["state"] != "COMPLETED":
        sys.exit(f"Run {run_id} is {status['state']} at tick {status['committed_tick']}: {status['reason']}")
    warm_time, warm_status, warm_cpu_seconds, _ = next(
        sample for sample in samples if sample[1]["committed_tick"] >= first_timed_tick
    )
    tick_count = status["committed_tick"] - warm_status["committed_tick"]
    digest = get_json(cluster, f"runs/{run_id}/ticks?from={status['final_tick']}")[0]["digest"]
    return (
        f"cpu-ms={1000 * (end_cpu_seconds - warm_cpu_seconds) / tick_count:.0f}"
        f" ms={1000 * (end_time - warm_time) / tick_count:.1f}"
        f" total-cpu-s={end_cpu_seconds - start_cpu_seconds:.0f}"
        f" peak-mb={max(sample[3] for sample in samples) // 10**6}"
        f" verified={status['verified_tick']} digest={digest[:8]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--first-timed-tick", type=int, default=0, help="the figures per tick start here")
    parser.add_argument("run_arguments", nargs=argparse.REMAINDER, help="the arguments of 'tickgraph run'")
    arguments = parser.parse_args()

    def run_tickgraph(*words: object) -> str:
        return subprocess.check_output([arguments.launcher, *map(str, words)], text=True).strip()

    with tempfile.TemporaryDirectory() as directory:
        cluster_path = Path(directory) / "cluster.json"
        run_tickgraph("cluster", "start", "--machines", 4, "--directory", directory)
        try:
            run_id = run_tickgraph("run", *arguments.run_arguments, "--cluster", cluster_path, "--detach")
            print(measure_cost(read_cluster(cluster_path), run_id, arguments.first_timed_tick))
        finally:
            run_tickgraph("cluster", "stop", "--directory", directory)


if __name__ == "__main__":
    main()
