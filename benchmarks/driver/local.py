#!/usr/bin/env python3
"""Runs a benchmark workload on a new local cluster, checks it against the reference engine and prints its figures."""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster_api import read_cluster
from faults import FaultLoad
from measure import CLI_POLL_SECONDS, DEFAULT_LAUNCHER, GAP_POLL_SECONDS, check_digests, measure_run
from processes import LocalClusterProcesses
from shard_faults import FAULT_SYNTAX, WorkerControl, apply_faults, parse_fault
from tick_times import TickTrace

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"

# The scenario and the 'graph generate' options of each workload.
WORKLOADS = {
    "main": ("endemic", "--profile regional"),
    "endemic": ("endemic", "--profile uniform"),
    "wavefront": ("wavefront", "--profile regional --adjacent-only"),
    "dense": ("dense", "--profile uniform"),
    "hub": ("hub", "--profile uniform --mean-degree 2 --hub-degree 5000000"),
    "heavy": ("heavy", "--profile uniform"),
    "realistic": ("realistic", "--profile regional --weighted"),
    "skewed": ("endemic", "--profile regional --large-shard-factor 10"),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--people", type=int, default=50_000_000)
    parser.add_argument("--shards", type=int, default=256)
    parser.add_argument("--graph", type=Path, help="keep the generated graph here, and reuse it if it exists")
    parser.add_argument("--ticks", type=int, default=300)
    parser.add_argument("--verified-ticks", type=int, help="default: all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--workers-per-machine", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1, help="runs submitted at once, with consecutive seeds")
    parser.add_argument("--faults", action="store_true", help="apply the standard fault load")
    parser.add_argument("--shard-fault", action="append", default=[], type=parse_fault, help=FAULT_SYNTAX)
    parser.add_argument("--tick-times", type=int, metavar="PERIOD", help="add the figures of tick_times.py")
    parser.add_argument("--cluster-options", default="", help="more options of 'cluster start'")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    scenario_name, graph_options = WORKLOADS[arguments.workload]
    graph = arguments.graph or directory / "graph"
    cluster_path = directory / "cluster" / "cluster.json"
    processes = LocalClusterProcesses(arguments.launcher, cluster_path)
    threads: list[threading.Thread] = []
    added_figures: dict[str, Any] = {}

    def run_tickgraph(words: str, *more_arguments: object) -> None:
        subprocess.run([arguments.launcher, *words.split(), *map(str, more_arguments)], check=True, stdout=sys.stderr)

    def list_run_arguments(run_index: int, tick_count: int) -> list[str]:
        overrides = [f"seed={arguments.seed + run_index}", f"ticks={tick_count}", *arguments.set]
        return [
            str(EXAMPLES_DIRECTORY / f"{scenario_name}.toml"),
            f"--graph={graph}",
            *(f"--set={o}" for o in overrides),
        ]

    def measure_indexed_run(run_index: int) -> dict[str, Any]:
        def record_tick_times(run_id: str) -> None:
            trace = TickTrace()
            trace.record_run(cluster_path, run_id)
            added_figures.update(trace.summarize_run(arguments.tick_times))

        def apply_shard_faults(run_id: str) -> None:
            control = WorkerControl(
                processes.find_pid,
                lambda name: run_tickgraph(f"cluster start --process {name} --directory", cluster_path.parent),
                delay_seconds=0,
            )
            added_figures["shard_faults"] = apply_faults(cluster_path, run_id, arguments.shard_fault, control)

        def start_threads(run_id: str) -> None:
            targets: list[Callable[[str], None]] = []
            if arguments.faults:
                kinds = {"pause", "crash", "coordinator"}
                targets.append(FaultLoad(read_cluster(cluster_path), arguments.seed, processes, kinds).apply_to_run)
            if arguments.shard_fault:
                targets.append(apply_shard_faults)
            if arguments.tick_times:
                targets.append(record_tick_times)
            for target in targets if run_index == 0 else []:
                threads.append(threading.Thread(target=target, args=(run_id,)))
                threads[-1].start()

        command = [str(arguments.launcher), "run", *list_run_arguments(run_index, arguments.ticks)]
        poll_seconds = GAP_POLL_SECONDS if arguments.faults or arguments.shard_fault else CLI_POLL_SECONDS
        return measure_run(command, cluster_path, start_threads, poll_seconds)[0]

    if not graph.exists():
        sizes = f"--people {arguments.people} --shards {arguments.shards} --seed {arguments.seed}"
        run_tickgraph(f"graph generate {graph_options} {sizes} --output", graph)
    counts = f"--machines {arguments.machines} --workers-per-machine {arguments.workers_per_machine}"
    run_tickgraph(f"cluster start {counts} {arguments.cluster_options} --directory", cluster_path.parent)
    try:
        run_tickgraph("graph upload", graph, "--cluster", cluster_path)
        start_time = time.monotonic()
        with ThreadPoolExecutor(arguments.runs) as executor:
            results = list(executor.map(measure_indexed_run, range(arguments.runs)))
        total_seconds = round(time.monotonic() - start_time, 3)
        for thread in threads:
            thread.join()
        results[0].update(added_figures)
        verified_ticks = arguments.ticks if arguments.verified_ticks is None else arguments.verified_ticks
        for run_index, figures in enumerate(results):
            reference_directory = directory / f"reference-{run_index}"
            run_tickgraph("reference", *list_run_arguments(run_index, verified_ticks), "--output", reference_directory)
            tick_count = check_digests(cluster_path, figures["run_id"], reference_directory / "ticks.csv")
            print(json.dumps({**figures, "verified_tick_count": tick_count, "all_runs_seconds": total_seconds}))
    finally:
        run_tickgraph("cluster stop --directory", cluster_path.parent)


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="tickgraph-benchmark-") as directory:
        run_benchmark(arguments, Path(directory))


if __name__ == "__main__":
    main()
