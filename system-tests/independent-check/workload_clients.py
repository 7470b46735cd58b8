"""Clients that submit, pause, fork, export, poll and delete runs while faults are injected."""

import random
import threading
import time
import uuid
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from local_cluster import COMMAND_TIMEOUT_SECONDS, LocalCluster, Record, wait_until

TERMINAL_STATES = ("COMPLETED", "FAILED", "CANCELLED")
RETAINED_RUN_NAME = "retained"
IRREPRODUCIBLE_RUN_NAME = "irreproducible"
IRREPRODUCIBLE_TICK = 150


@dataclass(frozen=True)
class Workload:
    name: str
    scenario: str
    graph: str
    tick_count: int
    overrides: tuple[str, ...] = ()
    is_supported_by_release: bool = True

    def get_arguments(self) -> list[str]:
        settings = [f"--set={override}" for override in (f"ticks={self.tick_count}", *self.overrides)]
        return [self.scenario, "--graph", self.graph, *settings]

    def add_override(self, override: str) -> "Workload":
        return replace(self, overrides=(*self.overrides, override))


class WorkloadClients:
    def __init__(self, cluster: LocalCluster, results_directory: Path) -> None:
        self.cluster = cluster
        self.results_directory = results_directory
        self.faults_ended = threading.Event()
        self.runs_ended = threading.Event()

    def poll_statuses(self, url: str) -> None:
        while not self.runs_ended.wait(0.15):
            self.cluster.send_request("GET", "/runs", url)

    def poll_ticks(self, url: str) -> None:
        """Reads from `url` the ticks that any coordinator has just reported, and earlier ones."""
        while not self.runs_ended.wait(0.2):
            status, runs = self.cluster.send_request("GET", "/runs")
            if status == 200 and runs and (run := random.choice(runs))["committed_tick"] >= 0:
                for tick in (run["committed_tick"], random.randint(0, run["committed_tick"])):
                    path = f"/runs/{run['run_id']}/ticks?from={max(0, tick - 10)}&to={tick + 10}"
                    self.cluster.send_request("GET", path, url)

    def execute_long_run(self, workload: Workload) -> None:
        run_id = self._submit_run(workload, "low")
        self.faults_ended.wait()
        self._wait_for_tick(run_id, self._get_status(run_id)["committed_tick"] + 10)
        self.cluster.change_run("POST", f"/runs/{run_id}/cancel")
        last_tick = self._get_status(run_id)["committed_tick"]
        self._check_backup(run_id, last_tick - 1)
        self._download_results(run_id, replace(workload, tick_count=last_tick), [last_tick - 1])

    def complete_run(self, workload: Workload) -> int:
        run_id = self._submit_run(workload, "normal")
        self._wait_for_tick(run_id, workload.tick_count + 1)
        return run_id

    def retain_run(self, run_id: int, workload: Workload) -> None:
        """Reads the results of a completed run only after all faults."""
        self.faults_ended.wait()
        self._finish_run(run_id, workload)

    def repeat_irreproducible_runs(self, workload: Workload) -> None:
        """Each run must fail, and serve only ticks that equal the reference."""
        while not self.faults_ended.wait(20):
            run_id = self._submit_run(workload, "normal")
            self._wait_for_tick(run_id, workload.tick_count + 1)
            self.cluster.get_json(f"/runs/{run_id}/ticks?from=0&to={workload.tick_count}")
            self.cluster.send_request("POST", f"/runs/{run_id}/snapshots/{IRREPRODUCIBLE_TICK}")
            reproducible_part = replace(workload, tick_count=IRREPRODUCIBLE_TICK - 1)
            self.cluster.history.append_record(
                "results", run_id=run_id, workload=asdict(reproducible_part), export_ticks=[]
            )
            self.cluster.change_run("DELETE", f"/runs/{run_id}")

    def repeat_runs(self, workload: Workload, priority: str = "normal", interval_seconds: float = 1) -> None:
        while not self.faults_ended.wait(interval_seconds):
            run_id = self._submit_run(workload, priority)
            if random.random() < 0.5:
                self._wait_for_tick(run_id, 1)
                self._pause_and_resume_run(run_id)
            self._finish_run(run_id, workload)

    def repeat_forks(self, workload: Workload) -> None:
        """A closure added in a fork at T must equal one with `start` = T + 1 in a run from tick 0."""
        fork_tick = workload.tick_count // 5
        closure = 'model.interventions.2={type="closure", layers="community", factor=0.5%s}'
        expected = replace(workload, name="fork").add_override(closure % f", start={fork_tick + 1}")
        while not self.faults_ended.is_set():
            parent_id = self._submit_run(workload, "normal")
            self._wait_for_tick(parent_id, fork_tick)
            fork_id = self.cluster.run_client_command("fork", parent_id, "--tick", fork_tick, "--set", closure % "")
            self._finish_run(parent_id, workload)
            self._finish_run(int(fork_id), expected)

    def _submit_run(self, workload: Workload, priority: str) -> int:
        options = ["--detach", f"--request-id={uuid.uuid4()}", f"--priority={priority}", f"--name={workload.name}"]
        return int(self.cluster.run_client_command("run", *workload.get_arguments(), *options))

    def _get_status(self, run_id: int) -> Record:
        return dict(self.cluster.get_json(f"/runs/{run_id}"))

    def _wait_for_tick(self, run_id: int, tick: int) -> None:
        def has_reached_tick() -> bool:
            status = self._get_status(run_id)
            return bool(status["committed_tick"] >= tick or status["state"] in TERMINAL_STATES)

        wait_until(f"tick {tick} of run {run_id}", has_reached_tick, COMMAND_TIMEOUT_SECONDS)

    def _pause_and_resume_run(self, run_id: int) -> None:
        self.cluster.change_run("POST", f"/runs/{run_id}/pause")
        start_time = time.monotonic()
        time.sleep(2)
        self.cluster.history.append_record("user_pause", run_id=run_id, start_time=start_time)
        self.cluster.change_run("POST", f"/runs/{run_id}/resume")

    def _check_backup(self, run_id: int, tick: int) -> None:
        """The recomputation of a late `tick` of a long run must start from a backup, and not from tick 0."""

        def find_recomputed_tick() -> list[int]:
            recomputed_tick = self.cluster.post_json(f"/runs/{run_id}/snapshots/{tick}")["recomputed_tick"]
            return [recomputed_tick] if recomputed_tick >= 0 else []

        first_tick = wait_until(f"the recomputation of run {run_id}", find_recomputed_tick)[0]
        rule = "a recomputation starts from a backup"
        self.cluster.history.append_assertion(rule, first_tick > tick // 2, (run_id, first_tick, tick))

    def _finish_run(self, run_id: int, workload: Workload) -> None:
        self._wait_for_tick(run_id, workload.tick_count + 1)
        export_ticks = [] if workload.name == "heavy" else [workload.tick_count // 2, workload.tick_count]
        self._download_results(run_id, workload, export_ticks)
        self.cluster.change_run("DELETE", f"/runs/{run_id}")

    def _download_results(self, run_id: int, workload: Workload, export_ticks: list[int]) -> None:
        """Downloads the tables, the events, and the state at one of `export_ticks`."""
        directory = self.results_directory / str(run_id)
        self.cluster.get_json(f"/runs/{run_id}/events")
        self.cluster.get_json(f"/runs/{run_id}/ticks?from=0&to={workload.tick_count}")
        self.cluster.run_client_command("results", run_id, "--output", directory)
        if export_ticks:
            tick = random.choice(export_ticks)
            state_file = directory / f"state-{tick}.csv"
            self.cluster.run_client_command("export", run_id, "--tick", tick, "--output", state_file)
        self.cluster.history.append_record(
            "results", run_id=run_id, workload=asdict(workload), export_ticks=export_ticks
        )
