"""Injects rounds of overlapping faults that stay within the tolerated losses of docs/guarantees.md."""

import os
import random
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from data_files import corrupt_files, flip_bit, is_corrupt, list_blobs
from local_cluster import LocalCluster, is_process_running, wait_until
from workload_clients import RETAINED_RUN_NAME

PROCESS_FAULTS = ["pause", "kill", "empty_disk", "old_disk", "corrupt_files"]
VOTING_MESSAGE = re.compile("Joined the voters|starting the stored Raft member")
WORKER_MESSAGE = re.compile("Started worker")
JOIN_MESSAGE = re.compile("Joined the voters")
STAGGER_SECONDS = 50  # Longer than the 45 s after which a blob without a live holder counts as lost.


class FaultInjector:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)

    def inject_faults(self, duration_seconds: float) -> None:
        """Continues beyond `duration_seconds` until each of the faults of the whole cluster has been injected."""
        global_faults = [
            self._corrupt_histories,
            self._stagger_restart,
            self._restart_cluster,
            self._remove_capacity,
            self._destroy_worker_disks,
            self._pause_coordinators,
        ]
        deadline = time.monotonic() + duration_seconds
        round_count = 0
        while time.monotonic() < deadline or round_count < 3 * len(global_faults):
            self._wait_for_commits()
            round_count += 1
            if round_count % 3 == 0:
                global_faults[(round_count // 3 - 1) % len(global_faults)]()
            else:
                self._inject_overlapping_faults()
            for name in self.cluster.coordinators + self.cluster.workers:
                if not self.cluster.is_running(name):
                    self.cluster.history.append_record("error", message=f"{name} exited by itself")
                    self._restart_processes([name])

    def _wait_for_commits(self) -> None:
        """Waits until every admitted run has committed a tick, ended or been pre-empted."""

        def get_admitted_runs() -> set[tuple[int, int]]:
            runs = self.cluster.get_json("/runs")
            return {(run["run_id"], run["committed_tick"]) for run in runs if run["state"] in ("RUNNING", "PAUSED")}

        stalled_runs = get_admitted_runs()

        def have_all_advanced() -> bool:
            stalled_runs.intersection_update(get_admitted_runs())
            return not stalled_runs

        try:
            wait_until("a commit of each run", have_all_advanced)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; (run_id, committed_tick): {stalled_runs}") from error

    def _inject_overlapping_faults(self) -> None:
        leader = self.cluster.get_json("/cluster")["leader"]
        coordinator = self.random.choice([*self.cluster.coordinators, leader or self.cluster.coordinators[0]])
        workers = self.random.sample(self.cluster.workers, len(self.cluster.workers))
        with ThreadPoolExecutor() as executor:
            futures = []
            self._flip_bit()
            for name in [coordinator, *workers[:2]]:
                fault, seconds = self.random.choice(PROCESS_FAULTS), self.random.choice([0.1, 0.5, 1, 2, 5])
                futures.append(executor.submit(self._inject_process_fault, [name], fault, seconds))
                time.sleep(self.random.uniform(0, 0.7))
                self._flip_bit()
            self._kill_model_process()
            futures.append(executor.submit(self._pause_model_process, random.choice(workers[2:])))
            while wait(futures, timeout=2).not_done:
                self._flip_bit()
                self._inject_process_fault([random.choice(workers[2:])], "pause", random.choice([0.05, 0.2, 0.8, 2]))
            for future in futures:
                future.result()

    def _restart_cluster(self) -> None:
        self._inject_process_fault(self.cluster.coordinators + self.cluster.workers, "kill", 1)

    def _destroy_worker_disks(self) -> None:
        self._inject_process_fault(self.cluster.workers, "empty_disk", 1)

    def _pause_coordinators(self) -> None:
        self._inject_process_fault(self.cluster.coordinators, "pause", 6)

    def _remove_capacity(self) -> None:
        names = self.random.sample(self.cluster.workers, len(self.cluster.workers) - 1)
        self._kill_processes(names)
        self.cluster.history.append_record("fault", kind="kill", targets=names)
        time.sleep(6)
        start_time = time.monotonic()
        time.sleep(3)
        self.cluster.history.append_record("no_capacity", start_time=start_time)
        self._restart_processes(names)

    def _corrupt_histories(self) -> None:
        """Corrupts every copy of the blobs that all coordinators hold: on each coordinator in turn, then on workers."""
        directories = map(self.cluster.get_data_directory, self.cluster.coordinators)
        blob_names = set.intersection(*(set(list_blobs(directory)) for directory in directories))
        self.cluster.history.append_assertion("every coordinator holds the histories", bool(blob_names), None)
        for name in self.cluster.coordinators:
            self._corrupt_blobs([name], blob_names)
        self._corrupt_blobs(self.cluster.workers, blob_names)

    def _corrupt_blobs(self, names: list[str], blob_names: set[str]) -> None:
        self._kill_processes(names)
        directories = map(self.cluster.get_data_directory, names)
        paths = [
            path for directory in directories for path in list_blobs(directory).values() if path.name in blob_names
        ]
        for path in paths:
            flip_bit(path)
        self.cluster.history.append_record("fault", kind="corrupt_histories", targets=names, blob_count=len(paths))
        self._restart_processes(names)
        wait_until(f"{names} to replace or delete corrupt blobs", lambda: not any(map(is_corrupt, paths)))

    def _stagger_restart(self) -> None:
        """Kills all processes, and restarts all workers but one late. A stored snapshot must outlast that."""
        run = next(run for run in self.cluster.get_json("/runs") if run["name"] == RETAINED_RUN_NAME)
        url, path = self.random.choice(self.cluster.urls), f"/runs/{run['run_id']}/snapshots/{run['final_tick']}"
        blobs = wait_until(f"the snapshot {path}", lambda: self.cluster.post_json(path)["shards"])
        early_worker, *late_workers = self.random.sample(self.cluster.workers, len(self.cluster.workers))
        names = self.cluster.coordinators + self.cluster.workers
        self._kill_processes(names)
        self.cluster.history.append_record("fault", kind="staggered_restart", targets=names)
        self._restart_processes([*self.cluster.coordinators, early_worker])
        time.sleep(STAGGER_SECONDS)
        self._restart_processes(late_workers)
        wait_until(
            f"the holders of {path}",
            lambda: not self.cluster.post_json("/blobs/missing", url, {"blobs": blobs})["blobs"],
        )
        status = self.cluster.post_json(path, url)
        self.cluster.history.append_assertion("a staggered restart keeps snapshots", status["shards"] == blobs, path)

    def _inject_process_fault(self, names: list[str], kind: str, seconds: float) -> None:
        data_directory, backup_directory = self.cluster.directory / "data", self.cluster.directory / "backup"
        if kind == "pause":
            self._send_signal(names, signal.SIGSTOP)
            self.cluster.history.append_record("fault", kind=kind, targets=names)
            time.sleep(seconds)
            self._send_signal(names, signal.SIGCONT)
            return
        if kind == "old_disk" and not all((backup_directory / name).exists() for name in names):
            kind = "kill"
        self._kill_processes(names)
        for name in names:
            if kind == "kill" or not (backup_directory / name).exists():
                shutil.rmtree(backup_directory / name, ignore_errors=True)
                shutil.copytree(data_directory / name, backup_directory / name)
            if kind == "corrupt_files":
                corrupt_files(data_directory / name)
            elif kind != "kill":
                shutil.rmtree(data_directory / name)
            if kind == "old_disk":
                shutil.copytree(backup_directory / name, data_directory / name)
        self.cluster.history.append_record("fault", kind=kind, targets=names)
        time.sleep(seconds / 2)
        self._restart_processes(names, VOTING_MESSAGE if kind == "kill" else JOIN_MESSAGE)

    def _send_signal(self, names: list[str], signal_number: int) -> None:
        for pid in [self.cluster.get_pid(name) for name in names]:
            os.kill(pid, signal_number)

    def _kill_processes(self, names: list[str]) -> None:
        self._send_signal(names, signal.SIGKILL)
        wait_until(f"the exit of {names}", lambda: not any(map(self.cluster.is_running, names)))

    def _restart_processes(self, names: list[str], message: re.Pattern[str] = VOTING_MESSAGE) -> None:
        offsets = {name: len(self.cluster.read_log(name)) for name in names}

        def is_ready(name: str) -> bool:
            pattern = message if name in self.cluster.coordinators else WORKER_MESSAGE
            return bool(pattern.search(self.cluster.read_log(name), offsets[name]))

        self.cluster.start_processes(names)
        wait_until(f"{names} to rejoin the cluster", lambda: all(map(is_ready, names)))

    def _flip_bit(self) -> None:
        status, body = self.cluster.send_request("GET", "/runs")
        if status == 200 and (runs := [run for run in body if run["state"] == "RUNNING"]):
            run = random.choice(runs)
            shard_path = f"/runs/{run['run_id']}/shards/{random.randrange(run['shard_count'])}"
            path = f"{shard_path}/bit-flip?bit={random.randrange(2**31)}"
            if self.cluster.send_request("POST", path)[0] == 202:
                self.cluster.history.append_record("fault", kind="bit_flip", targets=[], path=path)

    def _kill_model_process(self) -> None:
        self._signal_model_process(self.random.choice(self.cluster.workers), signal.SIGKILL, "kill_model_process")

    def _pause_model_process(self, worker: str) -> None:
        """The process is never continued, so the worker must end it."""
        if pid := self._signal_model_process(worker, signal.SIGSTOP, "pause_model_process"):
            try:
                wait_until(f"{worker} to end its paused process {pid}", lambda: not is_process_running(pid))
            except TimeoutError:
                os.kill(pid, signal.SIGKILL)
                raise

    def _signal_model_process(self, worker: str, signal_number: int, kind: str) -> int | None:
        """Returns the pid of the process that received the signal, if the worker has one."""
        command = ["pgrep", "--parent", str(self.cluster.get_pid(worker)), "--full", "JarProcessMain"]
        if pids := subprocess.run(command, capture_output=True, text=True).stdout.split():
            pid = int(random.choice(pids))
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)
                self.cluster.history.append_record("fault", kind=kind, targets=[worker])
                return pid
        return None
