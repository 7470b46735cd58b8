#!/usr/bin/env python3
"""Pauses or kills the worker that executes a given shard, and prints the longest commit gap after each fault.

On real machines, run it on every worker machine with the same arguments: each acts on its own workers only.
"""

import argparse
import functools
import json
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from cluster_api import get_json, read_cluster, watch_run
from faults import PAUSE_SECONDS, send_signal

FAULT_SYNTAX = "TICK:pause|kill:SHARD[:SECONDS]"


class ShardFault(NamedTuple):
    tick: int
    action: str
    shard: int
    duration_seconds: float


def parse_fault(text: str) -> ShardFault:
    tick, action, shard, *duration = text.split(":")
    if action not in {"pause", "kill"}:
        raise argparse.ArgumentTypeError(f"expected {FAULT_SYNTAX}")
    return ShardFault(int(tick), action, int(shard), float(duration[0]) if duration else PAUSE_SECONDS)


class WorkerControl(NamedTuple):
    find_pid: Callable[[str], int | None]
    restart_worker: Callable[[str], object]
    # Lets every machine look up the shard's worker before a takeover changes it.
    delay_seconds: float


def apply_faults(
    cluster_path: Path, run_id: str, faults: list[ShardFault], control: WorkerControl
) -> list[dict[str, Any]]:
    """Returns one result for each applied fault, once the run has ended and every fault is repaired."""
    cluster = read_cluster(cluster_path)
    pending_faults = sorted(faults)
    results: list[dict[str, Any]] = []
    repairs: list[threading.Timer] = []
    previous_time = 0.0
    for commit_time, status in watch_run(cluster, run_id, interval_seconds=0.05):
        if results and status["committed_tick"] < status["final_tick"]:
            results[-1]["gap_seconds"] = max(results[-1]["gap_seconds"], round(commit_time - previous_time, 2))
        previous_time = commit_time
        if not pending_faults or status["committed_tick"] < pending_faults[0].tick:
            continue
        fault = pending_faults.pop(0)
        worker = get_json(cluster, f"runs/{run_id}/shards")[fault.shard]["worker"]
        results.append({**fault._asdict(), "tick": status["committed_tick"], "worker": worker, "gap_seconds": 0})
        pid = control.find_pid(worker)
        if pid is not None:
            time.sleep(control.delay_seconds)
            if fault.action == "pause":
                send_signal(pid, signal.SIGSTOP)
                repairs.append(threading.Timer(fault.duration_seconds, send_signal, (pid, signal.SIGCONT)))
            else:
                send_signal(pid, signal.SIGKILL)
                repairs.append(threading.Timer(fault.duration_seconds, control.restart_worker, (worker,)))
            repairs[-1].start()
    for repair in repairs:
        repair.join()
    return results


def read_pid(pid_directory: Path, name: str) -> int | None:
    path = pid_directory / f"{name}.pid"
    return int(path.read_text()) if path.exists() else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_id")
    parser.add_argument("faults", type=parse_fault, nargs="+", metavar="FAULT", help=FAULT_SYNTAX)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--pid-directory", type=Path, required=True, help="holds NAME.pid for each local worker")
    parser.add_argument("--restart-command", default="true", help="a shell command; $0 is the killed worker's name")
    arguments = parser.parse_args()
    control = WorkerControl(
        functools.partial(read_pid, arguments.pid_directory),
        lambda name: subprocess.run(["sh", "-c", arguments.restart_command, name], check=True),
        delay_seconds=1,
    )
    print(json.dumps(apply_faults(arguments.cluster, arguments.run_id, arguments.faults, control)))


if __name__ == "__main__":
    main()
