#!/usr/bin/env python3
"""Compares the disk estimate of a run with its peak use on a new local cluster."""

import argparse
import json
import tempfile
import time
from pathlib import Path

from cluster_api import TERMINAL_STATES, get_json
from history import measure_directory_bytes, run_command, start_cluster
from measure import DEFAULT_LAUNCHER

COPY_COUNT = 3


def has_runs(worker_directories: list[Path]) -> bool:
    return any(any(directory.glob("*/runs/*")) for directory in worker_directories)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments are those of 'tickgraph estimate'.")
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--machines", type=int, default=COPY_COUNT)
    arguments, inputs = parser.parse_known_args()
    options = ("--coordinators=1", f"--machines={arguments.machines}", "--worker-memory=3G")
    with (
        tempfile.TemporaryDirectory(prefix="tickgraph-") as directory,
        start_cluster(arguments.launcher, Path(directory), *options) as cluster,
    ):
        inputs.append(f"--cluster={directory}/cluster.json")
        estimate = json.loads(run_command(arguments.launcher, "estimate", *inputs, "--json"))
        run_id = run_command(arguments.launcher, "run", *inputs, "--detach")
        workers = [Path(entry["data_directory"]) for entry in cluster["processes"] if entry["role"] == "worker"]
        peak_bytes = 0
        while (state := get_json(cluster, f"runs/{run_id}")["state"]) not in TERMINAL_STATES or has_runs(workers):
            used_bytes = sum(map(measure_directory_bytes, workers))
            peak_bytes = max(peak_bytes, used_bytes // min(COPY_COUNT, arguments.machines))
            time.sleep(0.1)
    print(*(f"{key}={estimate[key]}" for key in ("graph_bytes", "state_bytes", "disk_bytes_per_copy")), end=" ")
    print(f"state={state} peak_bytes_per_copy={peak_bytes} ratio={estimate['disk_bytes_per_copy'] / peak_bytes:.2f}")


if __name__ == "__main__":
    main()
