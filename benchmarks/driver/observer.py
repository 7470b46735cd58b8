"""Records what a client sees of several runs: commits, the latency of status requests, and coordinator CPU time."""

import itertools
import re
import statistics
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from cluster_api import TERMINAL_STATES, Coordinator

POLL_INTERVAL_SECONDS = 0.02
METRICS_INTERVAL_SECONDS = 10


class Observer:
    """Polls all coordinators in turn."""

    def __init__(self, cluster: dict[str, Any], run_ids: list[int]) -> None:
        self._cluster = cluster
        self._commits: dict[int, list[tuple[float, int]]] = {run_id: [] for run_id in run_ids}
        self._ended_run_ids: set[int] = set()
        self._latencies: list[float] = []
        self._failed_request_count = 0
        self._cpu_samples: dict[str, list[tuple[float, float]]] = {url: [] for url in cluster["api_urls"]}
        self._lock = threading.Lock()
        self._is_finished = threading.Event()

    def observe_during(self, action: Callable[[], object]) -> dict[str, Any]:
        """Returns the figures for the time that action takes. Can be called once."""
        for index, url in enumerate(self._cluster["api_urls"]):
            threading.Thread(target=self._poll_status, args=(url, index), daemon=True).start()
            threading.Thread(target=self._sample_cpu, args=(url, index), daemon=True).start()
        start_time = time.time()
        action()
        self._is_finished.set()
        with self._lock:
            return self._summarize(start_time, time.time())

    def _poll_status(self, url: str, index: int) -> None:
        coordinator = Coordinator(self._cluster, url, timeout_seconds=3)
        coordinator.send_request("GET", "/health/live")  # Keeps the TLS handshake out of the first latency.
        time.sleep(index * POLL_INTERVAL_SECONDS)
        while not self._is_finished.is_set():
            start_time = time.time()
            statuses = coordinator.get_json("runs")
            with self._lock:
                self._latencies.append(time.time() - start_time)
                self._failed_request_count += statuses is None
                for status in statuses or []:
                    self._record_status(status)
            time.sleep(POLL_INTERVAL_SECONDS * len(self._cluster["api_urls"]))

    def _record_status(self, status: dict[str, Any]) -> None:
        commits = self._commits.get(status["run_id"])
        if commits is not None and status["committed_tick"] > (commits[-1][1] if commits else -1):
            commits.append((time.time(), status["committed_tick"]))
        if status["state"] in TERMINAL_STATES or status["committed_tick"] == status["final_tick"]:
            self._ended_run_ids.add(status["run_id"])

    def _sample_cpu(self, url: str, index: int) -> None:
        time.sleep(index / len(self._cluster["api_urls"]))
        coordinator = Coordinator(self._cluster, url, timeout_seconds=5)
        while not self._is_finished.is_set():
            metrics = coordinator.send_request("GET", "/metrics") or b""
            match = re.search(rb"^tickgraph_coordinator_cpu_seconds_total (\S+)", metrics, re.MULTILINE)
            if match:
                self._cpu_samples[url].append((time.time(), float(match[1])))
            time.sleep(METRICS_INTERVAL_SECONDS)

    def _summarize(self, start_time: float, end_time: float) -> dict[str, Any]:
        gaps = []
        for run_id, commits in self._commits.items():
            # The time since the last commit counts too, so that a run that has stopped is noticed.
            points = commits if run_id in self._ended_run_ids else [*(commits or [(start_time, -1)]), (end_time, -1)]
            gaps += [(after[0] - before[0], run_id, before[0]) for before, after in itertools.pairwise(points)]
        percentiles = statistics.quantiles(self._latencies, n=100, method="inclusive")
        return {
            "seconds": round(end_time - start_time, 1),
            "ticks_per_second": {run_id: compute_rate(commits) for run_id, commits in self._commits.items()},
            "longest_gaps": [
                f"{seconds:.2f} s in run {run_id} at {time.strftime('%H:%M:%S', time.gmtime(gap_time))}"
                for seconds, run_id, gap_time in sorted(gaps, reverse=True)[:8]
            ],
            "status_ms": {
                "count": len(self._latencies),
                "failed_count": self._failed_request_count,
                "p50": round(1000 * percentiles[49], 1),
                "p99": round(1000 * percentiles[98], 1),
                "max": round(1000 * max(self._latencies), 1),
            },
            "peak_coordinator_cores": [
                max((compute_rate(pair) for pair in itertools.pairwise(samples)), default=None)
                for samples in self._cpu_samples.values()
            ],
        }


def compute_rate(samples: Sequence[tuple[float, float]]) -> float:
    """Returns the growth per second from the first (time, value) to the last."""
    if len(samples) < 2:
        return 0
    return round((samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0]), 2)
