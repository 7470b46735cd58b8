#!/usr/bin/env python3
"""Follows a run until it ends, and prints as JSON its tick times and the workers' checkpoint traffic."""

import argparse
import json
import math
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from cluster_api import Coordinator, read_cluster, watch_run
from measure import WARM_UP_TICKS

POLL_SECONDS = 0.1
COMMIT_POLL_SECONDS = 0.03
HEARTBEAT_SECONDS = 0.5


class TickTrace:
    """Times are Unix times, so the clocks of this machine and the coordinators must agree."""

    def __init__(self) -> None:
        self._ticks: dict[int, dict[str, int]] = {}
        self._commits: list[tuple[float, int]] = []
        # For each worker, (time, bytes written since the previous heartbeat) where those are not zero.
        self._writes: dict[str, list[tuple[float, int]]] = defaultdict(list)
        self._budget_bytes_per_second = 0
        self._is_finished = threading.Event()

    def record_run(self, cluster_path: Path, run_id: str, duration_seconds: float = math.inf) -> None:
        cluster = read_cluster(cluster_path)
        deadline = time.monotonic() + duration_seconds
        threading.Thread(target=self._poll_workers, args=(cluster,), daemon=True).start()
        for url in cluster["api_urls"]:
            coordinator = Coordinator(cluster, url, timeout_seconds=2)
            threading.Thread(target=self._poll_ticks, args=(coordinator, run_id), daemon=True).start()
        for commit_time, status in watch_run(cluster, run_id, COMMIT_POLL_SECONDS):
            self._commits.append((time.time(), status["committed_tick"]))
            if commit_time > deadline:
                break
        self._is_finished.set()

    def write_samples(self, path: Path) -> None:
        samples = {"ticks": list(self._ticks.values()), "commits": self._commits, "writes": dict(self._writes)}
        path.write_text(json.dumps(samples))

    def summarize_run(self, period: int) -> dict[str, Any]:
        """With a period above 1, adds the times of the ticks with each remainder of tick / period."""
        ticks = list(self._ticks.values())
        first_tick = min(WARM_UP_TICKS, len(ticks) // 4)
        groups: dict[str, list[float]] = defaultdict(list)
        writing_polls = {
            int(end_time / POLL_SECONDS) - offset
            for writes in self._writes.values()
            for end_time, _ in writes
            for offset in range(round(HEARTBEAT_SECONDS / POLL_SECONDS) + 2)
        }
        for tick in (tick for tick in ticks if tick["tick"] >= first_tick):
            is_writing = int(tick["epoch_millis"] / 1000 / POLL_SECONDS) in writing_polls
            groups["with_checkpoints" if is_writing else "without_checkpoints"].append(tick["duration_nanos"] / 1e6)
            if period > 1:
                groups[f"phase_{tick['tick'] % period}"].append(tick["duration_nanos"] / 1e6)
        return {
            "tick_ms": {name: compute_percentiles(groups[name]) for name in sorted(groups)},
            "checkpoint_bytes": sum(size for writes in self._writes.values() for _, size in writes),
            "peak_checkpoint_bytes_per_second": max(map(compute_peak_rate, self._writes.values()), default=0),
            "checkpoint_budget_bytes_per_second": self._budget_bytes_per_second,
        }

    def _poll_ticks(self, coordinator: Coordinator, run_id: str) -> None:
        next_tick = 0
        while not self._is_finished.wait(2 * POLL_SECONDS):
            for tick in coordinator.get_json(f"runs/{run_id}/tick-times?from={next_tick}") or []:
                self._ticks[tick["tick"]] = tick
                next_tick = tick["tick"] + 1

    def _poll_workers(self, cluster: dict[str, Any]) -> None:
        previous_totals: dict[str, int] = {}
        coordinators = [Coordinator(cluster, url, timeout_seconds=2) for url in cluster["api_urls"]]
        while not self._is_finished.wait(POLL_SECONDS):
            statuses = (coordinator.get_json("cluster") for coordinator in coordinators)
            for worker in next((status["workers"] for status in statuses if status), ()):
                total_bytes = worker["capacity"]["checkpoint_bytes_written"]
                written_bytes = total_bytes - previous_totals.get(worker["name"], total_bytes)
                previous_totals[worker["name"]] = total_bytes
                self._budget_bytes_per_second = worker["capacity"]["checkpoint_bytes_per_second"]
                if written_bytes > 0 and not self._is_finished.is_set():
                    self._writes[worker["name"]].append((time.time(), written_bytes))


def compute_percentiles(values: list[float]) -> dict[str, float]:
    ordered = sorted(values)
    fractions = {"median": 0.5, "p99": 0.99, "max": 1}
    percentiles = {name: round(ordered[math.ceil(rank * len(ordered)) - 1], 1) for name, rank in fractions.items()}
    return {"count": len(ordered), **percentiles}


def compute_peak_rate(writes: list[tuple[float, int]]) -> int:
    """Returns the most bytes in two successive heartbeats, scaled to a second if the heartbeats were late."""
    peak_rate = max(size for _, size in writes)
    for index in range(1, len(writes)):
        seconds = writes[index][0] - (writes[index - 2][0] if index > 1 else writes[0][0] - HEARTBEAT_SECONDS)
        peak_rate = max(peak_rate, round((writes[index - 1][1] + writes[index][1]) / max(1, seconds)))
    return peak_rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_id", help="may be the id that the next submission will get")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--period", type=int, default=1, help="also group the ticks by their remainder; 10 for hub")
    parser.add_argument("--seconds", type=float, default=math.inf, help="stop at the first commit after this time")
    parser.add_argument("--samples", type=Path, help="write every tick time, commit and checkpoint write here as JSON")
    arguments = parser.parse_args()
    trace = TickTrace()
    trace.record_run(arguments.cluster, arguments.run_id, arguments.seconds)
    if arguments.samples:
        trace.write_samples(arguments.samples)
    print(json.dumps(trace.summarize_run(arguments.period)))


if __name__ == "__main__":
    main()
