#!/usr/bin/env python3
"""Prints a coordinator's live heap and disk use while a local cluster accumulates history, and after its deletion."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from cluster_api import Coordinator, call_api, get_json, read_cluster
from measure import DEFAULT_LAUNCHER

SAMPLE_COUNT = 4
CLIENT_COUNT = 32
# Blobs are collected 45 s after their last reference is deleted.
COLLECTION_DELAY_SECONDS = 60
AUDIT_MODEL = '[model]\nname = "signal-audit"\nperiod = 1000\n'
# Each state has two counters.
MANY_COUNTERS_MODEL = f"""[model]
name = "epidemic"
states = {json.dumps([f"S{index}" for index in range(1000)])}
transmissions = [{{ from = "S0", to = "S1", contact = "S1", probability = 0.1 }}]
transitions = [{{ from = "S1", to = "S0", dwell = {{ distribution = "geometric", mean = 8 }} }}]
seeds = [{{ tick = 0, state = "S1", count = 20 }}]
"""
# The model, the ticks of each run, and the number of runs.
WORKLOADS = {
    "ticks": (AUDIT_MODEL, 5_000_000, 1),
    "counters": (MANY_COUNTERS_MODEL, 40_000, 1),
    "runs": (AUDIT_MODEL, 100, 20_000),
}


def run_command(launcher: Path, *arguments: object) -> str:
    return subprocess.check_output([str(launcher), *map(str, arguments)], text=True).strip()


@contextmanager
def start_cluster(launcher: Path, directory: Path, *options: str) -> Iterator[dict[str, Any]]:
    try:
        run_command(launcher, "cluster", "start", "--directory", directory, *options)
        yield read_cluster(directory / "cluster.json")
    finally:
        run_command(launcher, "cluster", "stop", "--directory", directory)


def measure_directory_bytes(directory: Path) -> int:
    size_bytes = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in file_names:
            with suppress(FileNotFoundError):
                size_bytes += Path(parent, file_name).stat().st_size
    return size_bytes


def print_usage(cluster: dict[str, Any], label: str, start_time: float) -> None:
    leader_name = get_json(cluster, "cluster")["leader"]
    process = next(process for process in cluster["processes"] if process["name"] == leader_name)
    jcmd = Path(f"/proc/{process['pid']}/exe").resolve().with_name("jcmd")
    heap_bytes = int(re.findall(r"\d+", run_command(jcmd, process["pid"], "GC.class_histogram"))[-1])
    directory = Path(process["data_directory"])
    blob_bytes = sum(measure_directory_bytes(entry) for entry in directory.glob("*/blobs"))
    log_bytes = measure_directory_bytes(directory) - blob_bytes
    print(
        f"{label} elapsed_s={time.monotonic() - start_time:.0f} live_heap_mb={heap_bytes / 1e6:.0f}",
        f"commit_log_mb={log_bytes / 1e6:.1f} blob_mb={blob_bytes / 1e6:.1f}",
        flush=True,
    )


def wait_for_tick(cluster: dict[str, Any], run_id: int, tick: int) -> None:
    while (status := get_json(cluster, f"runs/{run_id}"))["committed_tick"] < tick:
        if status["state"] not in ("QUEUED", "RUNNING"):
            print(f"run_id={run_id} is {status['state']}: {status['reason']}", flush=True)
        if status["state"] == "FAILED":
            raise SystemExit(1)
        time.sleep(0.1)


def run_workload(cluster: dict[str, Any], graph_id: str, workload: str) -> None:
    model, tick_count, run_count = WORKLOADS[workload]
    start_time = time.monotonic()

    def execute_run(seed: int, tick: int = tick_count) -> int:
        scenario = f"seed = {seed}\nticks = {tick_count}\n{model}"
        request = {"request_id": str(seed), "graph_id": graph_id, "scenario_toml": scenario}
        run_id: int = call_api(cluster, "POST", "runs", json.dumps(request))["run_id"]
        wait_for_tick(cluster, run_id, tick)
        return run_id

    print_usage(cluster, "percent=0", start_time)
    for sample in range(SAMPLE_COUNT):
        if run_count == 1:
            execute_run(0, tick_count * (sample + 1) // SAMPLE_COUNT)
        else:
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                list(executor.map(execute_run, range(sample, run_count, SAMPLE_COUNT)))
        print_usage(cluster, f"percent={100 * (sample + 1) // SAMPLE_COUNT}", start_time)
    run_ids = [status["run_id"] for status in get_json(cluster, "runs")]
    if len(run_ids) != run_count:
        raise SystemExit(f"The cluster lists {len(run_ids)} runs, expected {run_count}")
    for tick in range(0, tick_count + 1, tick_count // 100):
        if [row["tick"] for row in get_json(cluster, f"runs/{run_ids[0]}/ticks?from={tick}&to={tick}")] != [tick]:
            raise SystemExit(f"The cluster does not return tick={tick}")
    coordinator = Coordinator(cluster, cluster["api_urls"][0], timeout_seconds=5)
    while statuses := get_json(cluster, "runs"):
        for status in statuses:
            coordinator.send_request("DELETE", f"/api/v1/runs/{status['run_id']}")
    time.sleep(COLLECTION_DELAY_SECONDS)
    print_usage(cluster, "deleted", start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    arguments = parser.parse_args()
    launcher = arguments.launcher
    with tempfile.TemporaryDirectory(prefix="tickgraph-") as directory:
        graph, cluster_directory = Path(directory, "graph"), Path(directory, "cluster")
        run_command(launcher, "graph", "generate", "--people=100", "--mean-degree=6", "--shards=1", "--output", graph)
        with start_cluster(launcher, cluster_directory, "--machines=1", "--worker-memory=2G") as cluster:
            graph_id = run_command(launcher, "graph", "upload", graph, "--cluster", cluster_directory / "cluster.json")
            run_workload(cluster, graph_id, arguments.workload)


if __name__ == "__main__":
    main()
