#!/usr/bin/env python3
"""Measures the main job beside careless runs, and the start of a high-priority run on a saturated cluster.

Each careless run has a well-behaved counterpart on the same graph. The two sets alternate, each beside a new run of the
main job with the same seed. The driver deletes the runs that it submits.
"""

import argparse
import json
import os
import statistics
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster_api import TERMINAL_STATES, ClusterReader, Coordinator, call_api, read_cluster
from history import MANY_COUNTERS_MODEL, run_command
from measure import DEFAULT_LAUNCHER

DRIVER_DIRECTORY = Path(__file__).resolve().parent
START_TIMEOUT_SECONDS = 120
ENDLESS_TICK_COUNT = 100_000_000
NEIGHBOUR_KINDS = ("dense", "disk", "loop", "leak", "oversized", "sweep", "counters")

Request = dict[str, Any]


class Session:
    """Submits runs, and deletes those that remain when it is closed."""

    def __init__(self, cluster: dict[str, Any]) -> None:
        self._cluster = cluster
        self._reader = ClusterReader(cluster)
        self._run_ids: set[int] = set()

    def submit_run(self, request: Request) -> int:
        body = json.dumps({**request, "request_id": str(uuid.uuid4())})
        run_id: int = call_api(self._cluster, "POST", "runs", body)["run_id"]
        self._run_ids.add(run_id)
        return run_id

    def get_status(self, run_id: int) -> Any:
        return self._reader.get_json(f"runs/{run_id}")

    def list_statuses(self) -> list[Any]:
        return [status for status in self._reader.get_json("runs") if status["run_id"] in self._run_ids]

    def wait_for_commit(self, run_id: int) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while (status := self.get_status(run_id))["committed_tick"] < 0:
            if time.monotonic() > deadline or status["state"] in TERMINAL_STATES:
                raise SystemExit(f"run_id={run_id} has no commit: {status['state']} {status['reason']}")
            time.sleep(0.05)

    def delete_run(self, run_id: int) -> None:
        coordinator = Coordinator(self._cluster, self._cluster["api_urls"][0], timeout_seconds=5)
        coordinator.send_request("DELETE", f"/api/v1/runs/{run_id}")

    def close(self) -> None:
        # The latest first, so that no deletion starts a queued run.
        while statuses := self.list_statuses():
            for status in reversed(statuses):
                self.delete_run(status["run_id"])


@contextmanager
def open_session(arguments: argparse.Namespace) -> Iterator[Session]:
    session = Session(read_cluster(arguments.cluster))
    try:
        yield session
    finally:
        session.close()
        time.sleep(2)  # Workers learn of the deletions with their next heartbeat.


def upload_graph(arguments: argparse.Namespace, directory: Path, *generator_options: str) -> str:
    if generator_options:
        run_command(arguments.launcher, "graph", "generate", *generator_options, "--output", directory)
    return run_command(arguments.launcher, "graph", "upload", directory, "--cluster", arguments.cluster)


def upload_jar(arguments: argparse.Namespace, directory: Path, graph: Path) -> tuple[str, Request]:
    """Returns the id of a run that keeps the jar in the cluster, and a request for further runs."""
    launcher_root = arguments.launcher.resolve().parents[1]
    api_jar = next(path for name in ("lib", "cli/target/lib") for path in launcher_root.glob(f"{name}/tickgraph-api*"))
    classes, source = directory / "classes", DRIVER_DIRECTORY / "DefectiveModel.java"
    run_command(arguments.java_home / "bin/javac", "-cp", api_jar, "-d", classes, source)
    run_command(arguments.java_home / "bin/jar", "cf", directory / "defective.jar", "-C", classes, ".")
    scenario = directory / "defective.toml"
    scenario.write_text('ticks = 1\nmodel = { jar = "defective.jar", class = "DefectiveModel", defect = "none" }\n')
    run_id = run_command(arguments.launcher, "run", scenario, "--graph", graph, "--cluster", arguments.cluster)
    inputs = call_api(read_cluster(arguments.cluster), "GET", f"runs/{run_id}/inputs")
    request = {key: inputs["segments"][0][key] for key in ("scenario_json", "model_jar")}
    return run_id, {**request, "graph_id": inputs["graph_id"]}


def list_neighbours(jar_request: Request, dense_graph_id: str, *, is_careless: bool) -> list[Request]:
    def create_request(graph_id: str, model: str, *overrides: str) -> Request:
        return {"graph_id": graph_id, "scenario_toml": f"ticks = {ENDLESS_TICK_COUNT}\n{model}", "overrides": overrides}

    def create_jar_request(defect: str) -> Request:
        overrides = [f"ticks={ENDLESS_TICK_COUNT}", f"model.defect='{defect if is_careless else 'none'}'"]
        return {**jar_request, "overrides": overrides}

    audit_model = 'model.name = "signal-audit"'
    dense = create_request(dense_graph_id, audit_model, f"model.stride={1 if is_careless else 1000}")
    oversized = create_request(dense_graph_id, audit_model, "model.history_words=60000")
    states = [] if is_careless else ["model.states=['S0', 'S1']"]
    requests_by_kind = {
        "dense": 5 * [{**dense, "overrides": [*dense["overrides"], "ticks=20"]}],
        "disk": 3 * [dense],
        "loop": [create_jar_request("loop")],
        "leak": [create_jar_request("leak")],
        "oversized": [oversized] if is_careless else [],
        "sweep": 4 * [create_request(jar_request["graph_id"], MANY_COUNTERS_MODEL, *states, "ticks=1000")],
        "counters": [create_request(jar_request["graph_id"], MANY_COUNTERS_MODEL, *states)],
    }
    return [{**request, "name": kind, "owner": kind} for kind in NEIGHBOUR_KINDS for request in requests_by_kind[kind]]


def measure_rate(arguments: argparse.Namespace, label: str, main_request: Request, neighbours: list[Request]) -> float:
    """Returns the main job's ticks per second. A neighbour that ends is deleted and submitted again."""
    with open_session(arguments) as session:
        main_id = session.submit_run(main_request)
        session.wait_for_commit(main_id)
        requests_by_run = {session.submit_run(request): request for request in neighbours}
        outcomes: Counter[str] = Counter()
        start_time, start_tick = time.monotonic(), session.get_status(main_id)["committed_tick"]
        while time.monotonic() - start_time < arguments.seconds:
            time.sleep(1)
            for status in session.list_statuses():
                if status["state"] in TERMINAL_STATES and status["run_id"] in requests_by_run:
                    outcomes[f"{status['name']}:{status['state']}"] += 1
                    session.delete_run(status["run_id"])
                    request = requests_by_run.pop(status["run_id"])
                    requests_by_run[session.submit_run(request)] = request
        end_tick = session.get_status(main_id)["committed_tick"]
        rate: float = (end_tick - start_tick) / (time.monotonic() - start_time)
        outcomes.update(f"{status['name']}:{status['state']}" for status in session.list_statuses())
        unreachable_workers = call_api(read_cluster(arguments.cluster), "GET", "cluster")["unreachable_workers"]
        print(
            f"{label} ticks={start_tick}..{end_tick} ticks_per_s={rate:.1f}",
            f"unreachable_worker_count={len(unreachable_workers)}",
            *(f"{outcome}={count}" for outcome, count in sorted(outcomes.items())),
            flush=True,
        )
        return rate


def measure_forecasts(arguments: argparse.Namespace, main_request: Request) -> None:
    with open_session(arguments) as session:
        for index in range(arguments.runs):
            session.submit_run({**main_request, "owner": f"owner-{index % 4}"})
        for _ in range(arguments.repeats):
            # The cluster is saturated once every run either commits or waits for a resource.
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            reasons = ("Waiting for CPU", "Waiting for memory", "Waiting for disk")
            while time.monotonic() < deadline and not all(
                status["reason"].startswith(reasons) if status["state"] == "QUEUED" else status["committed_tick"] >= 0
                for status in session.list_statuses()
            ):
                time.sleep(0.5)
            time.sleep(3)
            states = Counter(status["state"] for status in session.list_statuses())
            start_time = time.monotonic()
            run_id = session.submit_run({**main_request, "name": "forecast", "priority": "high"})
            session.wait_for_commit(run_id)
            print(f"forecast first_commit_s={time.monotonic() - start_time:.1f} beside {dict(states)}", flush=True)
            session.delete_run(run_id)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--graph", type=Path, required=True, help="of the main job")
    parser.add_argument("--scenario", type=Path, default=DRIVER_DIRECTORY.parents[1] / "examples/endemic.toml")
    java_home = os.environ.get("JAVA_HOME")
    parser.add_argument("--java-home", type=Path, default=java_home, required=not java_home, help="a JDK 25")
    parser.add_argument("--neighbours", nargs="*", choices=NEIGHBOUR_KINDS, default=NEIGHBOUR_KINDS)
    parser.add_argument("--dense-people", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=float, default=20, help="the duration of each rate measurement")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--runs", type=int, default=20, help="the runs that saturate the cluster; 0 omits forecasts")
    return parser.parse_args()


def compare_rates(arguments: argparse.Namespace, main_request: Request, directory: Path) -> None:
    dense_id = upload_graph(arguments, directory / "dense", f"--people={arguments.dense_people}", "--cut-fraction=0.9")
    upload_graph(arguments, directory / "small", "--people=2560", "--mean-degree=6", "--shards=4")
    jar_run_id, jar_request = upload_jar(arguments, directory, directory / "small")
    measure_rate(arguments, "alone", main_request, [])
    ratios = []
    for _ in range(arguments.repeats):
        rates = {}
        for label in ("well-behaved", "careless"):
            requests = list_neighbours(jar_request, dense_id, is_careless=label == "careless")
            neighbours = [request for request in requests if request["name"] in arguments.neighbours]
            rates[label] = measure_rate(arguments, label, main_request, neighbours)
        ratios.append(rates["careless"] / rates["well-behaved"])
    print(f"median_ratio={statistics.median(ratios):.2f} ratios={[round(ratio, 2) for ratio in ratios]}", flush=True)
    run_command(arguments.launcher, "delete", jar_run_id, "--cluster", arguments.cluster)


def main() -> None:
    arguments = parse_arguments()
    main_request = {
        "graph_id": upload_graph(arguments, arguments.graph),
        "scenario_toml": arguments.scenario.read_text(),
        "overrides": [f"ticks={ENDLESS_TICK_COUNT}"],
        "name": "main",
    }
    if arguments.neighbours:
        with tempfile.TemporaryDirectory(prefix="tickgraph-") as directory:
            compare_rates(arguments, main_request, Path(directory))
    if arguments.runs > 0:
        measure_forecasts(arguments, main_request)


if __name__ == "__main__":
    main()
