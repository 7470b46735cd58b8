"""The standard fault load.

Every machine derives the same schedule from the seed and the run's progress, and applies it to its own processes, so
machines need no connection to each other. Each fault is printed with its Unix time. A process cannot cut its machine's
power or network, so those faults are only announced, for the operator of the machines to apply.
"""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from typing import Any, Protocol

from cluster_api import TERMINAL_STATES, ClusterReader

PAUSE_INTERVAL_TICKS = 300
PAUSE_SECONDS = 30
CRASH_INTERVAL_TICKS = 5000
RESTART_SECONDS = 20
# Targets are selected this long before a fault, since the takeover or failover that follows it changes them.
SELECTION_LEAD_TICKS = 50
MIN_TICK_SECONDS = 0.006
# 'crash' kills a machine's processes in place of 'power_loss'. 'replicas' erases all those of shard 0.
FAULT_KINDS = ("pause", "power_loss", "partition", "coordinator", "crash", "replicas")
STANDARD_FAULT_KINDS = FAULT_KINDS[:4]
# The target of an announced fault is exempt from pauses for this long, so that it keeps its primaries until the fault.
ANNOUNCEMENT_SECONDS = 15


class Processes(Protocol):
    """The processes that this machine controls. Names of other machines' processes are ignored."""

    def find_pid(self, name: str) -> int | None: ...

    def kill_machine(self, name: str, erases_disk: bool) -> Callable[[], object]:
        """Kills every process on the machine of the process name, and returns the function that restarts them."""


class FaultLoad:
    """Each fault hits a random primary of the run. A pause is skipped while an eighth of all workers are paused."""

    def __init__(
        self,
        cluster: dict[str, Any],
        seed: int,
        processes: Processes,
        kinds: set[str],
        announce_fault: Callable[[str], object] = lambda _: None,
        pause_interval_ticks: int = PAUSE_INTERVAL_TICKS,
        crash_interval_ticks: int = CRASH_INTERVAL_TICKS,
    ) -> None:
        """kinds is a subset of FAULT_KINDS. announce_fault takes the description of a power loss or partition."""
        self._reader = ClusterReader(cluster)
        # Only the run's coordinator has tick times. With one reader, every machine would then poll that coordinator.
        self._tick_time_reader = ClusterReader(cluster)
        self._seed = seed
        self._processes = processes
        self._kinds = kinds
        self._announce_fault = announce_fault
        self._pause_interval_ticks = pause_interval_ticks
        self._crash_interval_ticks = crash_interval_ticks
        self._worker_count = 0
        self._announcement_times: dict[str, float] = {}
        self._resume_times: dict[str, float] = {}
        self._is_finished = threading.Event()
        self._repairs: list[threading.Thread] = []

    def apply_to_run(self, run_id: str) -> None:
        """Returns when the run has ended and every fault is repaired."""
        path = f"runs/{run_id}"
        status = self._reader.get_json(path)
        self._worker_count = len(self._reader.get_json("cluster")["workers"])
        try:
            for tick, kinds in self._list_faults(status["committed_tick"], status["final_tick"]):
                coordinator = self._wait_for_tick(path, tick - SELECTION_LEAD_TICKS)["coordinator"]
                shards = self._reader.get_json(f"{path}/shards")
                status = self._wait_for_tick(path, tick)
                if status["state"] in TERMINAL_STATES:
                    break
                self._inject_faults(path, tick, kinds, shards, coordinator)
            self._wait_for_tick(path, status["final_tick"] + 1)
        finally:
            self._is_finished.set()
            for repair in self._repairs:
                repair.join()

    def _list_faults(self, committed_tick: int, final_tick: int) -> list[tuple[int, set[str]]]:
        crash_ticks = set(range(self._crash_interval_ticks, final_tick, self._crash_interval_ticks))
        ticks_by_kind = {
            "pause": set(range(self._pause_interval_ticks, final_tick, self._pause_interval_ticks)),
            "power_loss": crash_ticks,
            "partition": {final_tick * 5 // 8},
            "crash": crash_ticks,
            "coordinator": {final_tick * 3 // 8 // PAUSE_INTERVAL_TICKS * PAUSE_INTERVAL_TICKS or final_tick // 2},
            "replicas": {final_tick * 19 // 20},
        }
        ticks = sorted({tick for kind in self._kinds for tick in ticks_by_kind[kind] if tick > committed_tick})
        return [(tick, {kind for kind in self._kinds if tick in ticks_by_kind[kind]}) for tick in ticks]

    def _wait_for_tick(self, path: str, tick: int) -> dict[str, Any]:
        """Polls rarely while tick is distant, because every machine polls."""
        while True:
            status: dict[str, Any] = self._reader.get_json(path)
            if status["committed_tick"] >= tick or status["state"] in TERMINAL_STATES:
                return status
            time.sleep(min(max((tick - status["committed_tick"]) * MIN_TICK_SECONDS, 0.2), 2))

    def _inject_faults(
        self, path: str, tick: int, kinds: set[str], shards: list[dict[str, Any]], coordinator: str
    ) -> None:
        executing_names = {shard["worker"] for shard in shards}
        tick_time = self._read_tick_time(path, tick)
        paused_names = {name for name, resume_time in self._resume_times.items() if resume_time > tick_time}
        announced_names = {
            name
            for name, start_time in self._announcement_times.items()
            if tick_time < start_time + ANNOUNCEMENT_SECONDS
        }
        candidates = sorted(
            executing_names - paused_names - announced_names,
            key=lambda name: random.Random(f"{self._seed} {tick} {name}").random(),
        )
        erases_disk = tick % (2 * self._crash_interval_ticks) == 0
        if "pause" in kinds and candidates and 8 * len(paused_names) < self._worker_count:
            self._resume_times[candidates[0]] = tick_time + PAUSE_SECONDS
            self._pause_worker(candidates[0])
        if "crash" in kinds and candidates:
            self._crash_machine(candidates[-1], erases_disk)
        for kind in kinds & {"power_loss", "partition"} if candidates else []:
            self._announcement_times[candidates[-1]] = tick_time
            suffix = ", erase its disk" if kind == "power_loss" and erases_disk else ""
            self._announce_fault(f"{kind} of {candidates[-1]} at tick {tick}{suffix}")
        if "coordinator" in kinds:
            self._crash_machine(coordinator, erases_disk=False)
        if "replicas" in kinds:
            for name in {shards[0]["worker"], *shards[0]["replicas"]}:
                self._crash_machine(name, erases_disk=True)

    def _read_tick_time(self, path: str, tick: int) -> float:
        """Returns the same time on all machines, unless the run's coordinator has just failed."""
        for tick_times in self._tick_time_reader.ask_each_coordinator(f"{path}/tick-times?from={tick}"):
            if tick_times:
                return float(tick_times[0]["epoch_millis"] / 1000)
        return time.time()

    def _pause_worker(self, name: str) -> None:
        pid = self._processes.find_pid(name)
        if pid is not None:
            send_signal(pid, signal.SIGSTOP)
            self._repair_later(f"pause {name}", PAUSE_SECONDS, lambda: send_signal(pid, signal.SIGCONT))

    def _crash_machine(self, name: str, erases_disk: bool) -> None:
        if self._processes.find_pid(name) is not None:
            self._repair_later(f"crash {name}", RESTART_SECONDS, self._processes.kill_machine(name, erases_disk))

    def _repair_later(self, description: str, delay_seconds: float, repair: Callable[[], object]) -> None:
        print(f"{time.time():.3f} {description}", flush=True)

        def wait_and_repair() -> None:
            self._is_finished.wait(delay_seconds)
            repair()

        self._repairs.append(threading.Thread(target=wait_and_repair))
        self._repairs[-1].start()


def send_signal(pid: int, signal_number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)
