#!/usr/bin/env python3
"""Compares the disk estimate of a run with its peak use on a new local cluster of three machines."""

import argparse
import json
import tempfile
import time
from pathlib import Path

from cluster_api import TERMINAL_STATES, get_json
from history import measure_directory_bytes, run_command, start_cluster
from measure import DEFAULT_LAUNCHER


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments are those of 'tickgraph estimate'.")
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    arguments, inputs = parser.parse_known_args()
    estimate = json.loads(run_command(arguments.launcher, "estimate", *inputs, "--json"))
    options = ("--coordinators=1", "--machines=3", "--worker-memory=3G")
    with (
        tempfile.TemporaryDirectory(prefix="tickgraph-") as directory,
        start_cluster(arguments.launcher, Path(directory), *options) as cluster,
    ):
        run_id = run_command(arguments.launcher, "run", *inputs, "--detach", f"--cluster={directory}/cluster.json")
        worker = next(Path(entry["data_directory"]) for entry in cluster["processes"] if entry["role"] == "worker")
        peak_bytes = 0
        while get_json(cluster, f"runs/{run_id}")["state"] not in TERMINAL_STATES or any(worker.glob("*/runs/*")):
            peak_bytes = max(peak_bytes, measure_directory_bytes(worker))
            time.sleep(0.1)
    print(*(f"{key}={estimate[key]}" for key in ("graph_bytes", "state_bytes", "disk_bytes_per_copy")), end=" ")
    print(f"peak_bytes_per_copy={peak_bytes} ratio={estimate['disk_bytes_per_copy'] / peak_bytes:.2f}")


if __name__ == "__main__":
    main()
