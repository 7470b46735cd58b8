#!/usr/bin/env python3
"""Executes a sweep alternately without and on a running local cluster, and prints the wall and CPU time of each."""

import argparse
import filecmp
import os
import subprocess
import tempfile
import time
from pathlib import Path

from cluster_api import read_cluster
from measure import DEFAULT_LAUNCHER

# The indexes of utime, stime, cutime and cstime among the fields of /proc/PID/stat that follow the command.
CPU_FIELDS = slice(11, 15)
COMPARED_NAMES = ("sweep.json", "sweep.csv", "report.html")


def read_tree_seconds(pid: int) -> float:
    """Returns the CPU time of a process and of its children, whether they have ended or not."""
    directory = Path(f"/proc/{pid}")
    clock_ticks = sum(map(int, (directory / "stat").read_text().rpartition(")")[2].split()[CPU_FIELDS]))
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, check=False).stdout
    return clock_ticks / os.sysconf("SC_CLK_TCK") + sum(read_tree_seconds(int(child)) for child in children.split())


def read_cpu_seconds(cluster_path: Path | None) -> dict[str, float]:
    times = os.times()
    seconds_by_role = {"client": times.children_user + times.children_system}
    for process in read_cluster(cluster_path)["processes"] if cluster_path else []:
        role = process["name"].partition("-")[0] + "s"
        seconds_by_role[role] = seconds_by_role.get(role, 0) + read_tree_seconds(process["pid"])
    return seconds_by_role


def measure_sweep(command: list[str], cluster_path: Path | None) -> str:
    start_seconds = read_cpu_seconds(cluster_path)
    start_time = time.monotonic()
    subprocess.run(command + ([f"--cluster={cluster_path}"] if cluster_path else []), capture_output=True, check=True)
    wall_seconds = time.monotonic() - start_time
    used_seconds = {role: seconds - start_seconds[role] for role, seconds in read_cpu_seconds(cluster_path).items()}
    parts = " ".join(f"{role}={seconds:.1f}" for role, seconds in used_seconds.items())
    return f"wall-s={wall_seconds:.1f} cpu-s={sum(used_seconds.values()):.1f} {parts} load={os.getloadavg()[0]:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweep", type=Path)
    parser.add_argument("--graph", type=Path, required=True)
    parser.add_argument("--cluster", type=Path, required=True, help="the cluster.json of a cluster on this machine")
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()

    command = [str(arguments.launcher), "sweep", str(arguments.sweep), f"--graph={arguments.graph}"]
    for _ in range(arguments.rounds):
        with tempfile.TemporaryDirectory() as directory:
            local, remote = Path(directory, "local"), Path(directory, "cluster")
            print("local  ", measure_sweep([*command, f"--output={local}"], None), flush=True)
            print("cluster", measure_sweep([*command, f"--output={remote}"], arguments.cluster), flush=True)
            if filecmp.cmpfiles(local, remote, COMPARED_NAMES, shallow=False)[0] != list(COMPARED_NAMES):
                raise SystemExit("The cluster's files differ from the local ones")


if __name__ == "__main__":
    main()
