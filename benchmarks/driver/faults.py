#!/usr/bin/env python3
"""The standard fault load. As a command, it applies the pauses of that load to the workers of one machine.

Every machine derives the same schedule from the seed and the committed tick, so they need no connection to each other.
Each fault is printed with its Unix time.
"""

import argparse
import contextlib
import functools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster_api import get_json, read_cluster, watch_run

PAUSE_INTERVAL_TICKS = 300
PAUSE_SECONDS = 30
CRASH_INTERVAL_TICKS = 5000
RESTART_SECONDS = 20


class FaultLoad:
    """Pauses a random running worker at regular ticks, unless an eighth of the workers are paused."""

    def __init__(self, cluster_path: Path, seed: int, find_pid: Callable[[str], int | None]) -> None:
        self.cluster_path = cluster_path
        self._seed = seed
        self._find_pid = find_pid
        self._worker_names = sorted(w["name"] for w in get_json(read_cluster(cluster_path), "cluster")["workers"])
        self._resume_times: dict[str, float] = {}
        self._is_finished = threading.Event()
        self._repairs: list[threading.Thread] = []

    def apply_to_run(self, run_id: str) -> None:
        """Returns when the run has ended and every fault is repaired."""
        previous_tick = max(0, get_json(read_cluster(self.cluster_path), f"runs/{run_id}")["committed_tick"])
        try:
            for _, status in watch_run(read_cluster(self.cluster_path), run_id, interval_seconds=0.25):
                for tick in range(previous_tick + 1, min(status["committed_tick"] + 1, status["final_tick"])):
                    self.inject_faults(tick, status)
                previous_tick = status["committed_tick"]
        finally:
            self._is_finished.set()
            for repair in self._repairs:
                repair.join()

    def inject_faults(self, tick: int, status: dict[str, Any]) -> None:
        if tick % PAUSE_INTERVAL_TICKS != 0:
            return
        running_names = self.shuffle_running_workers(tick)
        if 8 * (len(self._worker_names) - len(running_names)) < len(self._worker_names):
            self._resume_times[running_names[0]] = time.monotonic() + PAUSE_SECONDS
            pid = self._find_pid(running_names[0])
            if pid is not None:
                send_signal(pid, signal.SIGSTOP)
                self.repair_later(f"pause {running_names[0]}", PAUSE_SECONDS, lambda: send_signal(pid, signal.SIGCONT))

    def shuffle_running_workers(self, tick: int) -> list[str]:
        names = random.Random(f"{self._seed} {tick}").sample(self._worker_names, len(self._worker_names))
        return [name for name in names if self._resume_times.get(name, 0) <= time.monotonic()]

    def repair_later(self, description: str, delay_seconds: float, repair: Callable[[], object]) -> None:
        print(f"{time.time():.3f} {description}", flush=True)

        def wait_and_repair() -> None:
            self._is_finished.wait(delay_seconds)
            repair()

        self._repairs.append(threading.Thread(target=wait_and_repair))
        self._repairs[-1].start()


class LocalFaultLoad(FaultLoad):
    """Adds the crashes of workers and of the run's coordinator, on a cluster that 'cluster start' created."""

    def __init__(self, launcher: Path, cluster_path: Path, seed: int) -> None:
        super().__init__(cluster_path, seed, lambda name: int(self._read_processes()[name]["pid"]))
        self._launcher = launcher

    def inject_faults(self, tick: int, status: dict[str, Any]) -> None:
        super().inject_faults(tick, status)
        if tick % CRASH_INTERVAL_TICKS == 0:
            self._crash_machine(self.shuffle_running_workers(tick)[0], tick % (2 * CRASH_INTERVAL_TICKS) == 0)
        if tick == status["final_tick"] * 3 // 8:
            self._crash_machine(status["coordinator"], erases_disk=False)

    def _read_processes(self) -> dict[str, dict[str, Any]]:
        return {process["name"]: process for process in read_cluster(self.cluster_path)["processes"]}

    def _crash_machine(self, process_name: str, erases_disk: bool) -> None:
        processes = self._read_processes()
        command = [str(self._launcher), "cluster", "start", "--directory", str(self.cluster_path.parent)]
        for name, process in processes.items():
            if process["machine"] == processes[process_name]["machine"]:
                send_signal(process["pid"], signal.SIGKILL)
                command += ["--process", name]
                if erases_disk:
                    shutil.rmtree(process["data_directory"], ignore_errors=True)
        self.repair_later(f"crash {process_name}", RESTART_SECONDS, lambda: subprocess.check_output(command))


def send_signal(pid: int, signal_number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def read_pid(pid_directory: Path, name: str) -> int | None:
    path = pid_directory / f"{name}.pid"
    return int(path.read_text()) if path.exists() else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_id")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--pid-directory", type=Path, required=True, help="holds NAME.pid for each local worker")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()

    find_pid = functools.partial(read_pid, arguments.pid_directory)
    FaultLoad(arguments.cluster, arguments.seed, find_pid).apply_to_run(arguments.run_id)


if __name__ == "__main__":
    main()
