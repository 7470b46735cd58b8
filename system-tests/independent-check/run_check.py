"""Runs the independent check on a local cluster, prints a JSON report, and exits with status 1 after a violation."""

import argparse
import json
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from functools import partial
from pathlib import Path

from fault_injector import FaultInjector
from history_checker import HistoryChecker
from local_cluster import History, LocalCluster, run_command, wait_until
from workload_clients import IRREPRODUCIBLE_RUN_NAME, IRREPRODUCIBLE_TICK, RETAINED_RUN_NAME, Workload, WorkloadClients

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
EXAMPLES_DIRECTORY = ROOT_DIRECTORY / "examples"
CLUSTER_OPTIONS = ["--coordinators=4", "--machines=5", "--worker-memory=600M", "--worker-threads=2"]
UNREACHABLE_TICK = 1_000_000
AUDIT_SCENARIO = '[model]\nname = "signal-audit"\nperiod = 7\nstride = 200\nrelay_permille = 25\n'


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory; the history in an existing one is checked again")
    parser.add_argument("--launcher", type=Path, default=ROOT_DIRECTORY / "bin/tickgraph", help="a built tickgraph")
    parser.add_argument("--release", type=Path, action="append", default=[], help="another reference's launcher")
    parser.add_argument("--jar", type=Path, default=EXAMPLES_DIRECTORY / "custom-model/target/adoption.jar")
    parser.add_argument("--duration", type=float, default=600, help="seconds of fault injection")
    parser.add_argument("--seed", type=int, default=1, help="selects the graphs, scenario seeds and process faults")
    return parser.parse_args()


def write_irreproducible_scenario(arguments: argparse.Namespace) -> Path:
    """Compiles StaticCounterModel with the launcher's JDK and API."""
    script = """
        source "$1/bin/find-jdk.sh"
        "$JAVA_HOME/bin/javac" -proc:none -cp "$1/cli/target/lib/*:$1/lib/*" -d classes "$2"
        "$JAVA_HOME/bin/jar" --create --file static-counter.jar -C classes .
    """
    source_file = Path(__file__).resolve().with_name("StaticCounterModel.java")
    command = ["bash", "-ec", script, "bash", str(arguments.launcher.resolve().parents[1]), str(source_file)]
    subprocess.run(command, cwd=arguments.directory, check=True)
    scenario_file: Path = arguments.directory / "static-counter.toml"
    scenario_file.write_text('[model]\njar = "static-counter.jar"\nclass = "StaticCounterModel"\n')
    return scenario_file


def create_client_tasks(arguments: argparse.Namespace, clients: WorkloadClients) -> list[Callable[[], None]]:
    def generate_graph(name: str, *options: str) -> str:
        path = str(arguments.directory / name)
        run_command(arguments.launcher, "graph", "generate", *options, "--seed", arguments.seed, "--output", path)
        return path

    def create_workload(name: str, scenario: Path, graph: str, tick_count: int, *overrides: str) -> Workload:
        return Workload(name, str(scenario), graph, tick_count, (f"seed={arguments.seed}", *overrides))

    graph = generate_graph("graph", "--people=10000", "--profile=regional", "--shards=12")
    weighted_graph = generate_graph("weighted", "--people=20000", "--profile=regional", "--weighted", "--shards=7")
    audit_file = arguments.directory / "audit.toml"
    audit_file.write_text(AUDIT_SCENARIO)
    audit = create_workload("audit", audit_file, graph, UNREACHABLE_TICK, "model.combine=false")
    endemic = create_workload("endemic", EXAMPLES_DIRECTORY / "endemic.toml", graph, UNREACHABLE_TICK)
    realistic = create_workload("realistic", EXAMPLES_DIRECTORY / "realistic.toml", weighted_graph, 200)
    jar_overrides = [f"model.jar={arguments.jar}", "model.max_delay=150"]
    jar = create_workload("jar", EXAMPLES_DIRECTORY / "custom-model/scenario.toml", graph, 400, *jar_overrides)
    verified = create_workload("verified", audit_file, weighted_graph, 300, "verify=all", "model.history_words=3")
    heavy = create_workload("heavy", audit_file, graph, 100, "model.history_words=300")
    covid = create_workload("covid", EXAMPLES_DIRECTORY / "covid.toml", weighted_graph, 400)
    # Its tick summaries are large enough to be stored in a history blob.
    retained = create_workload(RETAINED_RUN_NAME, EXAMPLES_DIRECTORY / "endemic.toml", graph, 2000)
    tick_override = f"model.irreproducible_tick={IRREPRODUCIBLE_TICK}"
    scenario_file = write_irreproducible_scenario(arguments)
    irreproducible = create_workload(IRREPRODUCIBLE_RUN_NAME, scenario_file, graph, 300, tick_override)
    return [
        partial(clients.retain_run, clients.complete_run(retained), retained),
        partial(clients.repeat_irreproducible_runs, irreproducible),
        partial(clients.repeat_runs, replace(covid, is_supported_by_release=False), "normal", 10),
        partial(clients.execute_long_run, audit),
        partial(clients.execute_long_run, endemic),
        partial(clients.repeat_forks, realistic),
        partial(clients.repeat_runs, jar),
        partial(clients.repeat_runs, verified, "normal", 20),
        partial(clients.repeat_runs, heavy, "high", 30),
    ]


def record_history(arguments: argparse.Namespace) -> None:
    history = History(arguments.directory / "history.jsonl")
    cluster = LocalCluster(arguments.launcher, arguments.directory / "cluster", history, CLUSTER_OPTIONS)
    clients = WorkloadClients(cluster, arguments.directory / "results")

    def run_task(task: Callable[[], None]) -> None:
        try:
            task()
        except Exception as error:
            history.append_record("error", message=repr(error))

    def inject_faults() -> None:
        wait_until("4 runs", lambda: len(cluster.get_json("/runs")) >= 4)
        FaultInjector(cluster, arguments.seed).inject_faults(arguments.duration)

    with ThreadPoolExecutor(32) as executor:
        try:
            futures = [executor.submit(run_task, task) for task in create_client_tasks(arguments, clients)]
            for url in cluster.urls:
                executor.submit(run_task, partial(clients.poll_statuses, url))
                executor.submit(run_task, partial(clients.poll_ticks, url))
            run_task(inject_faults)
            clients.faults_ended.set()
            wait(futures)
        finally:
            clients.faults_ended.set()
            clients.runs_ended.set()
            cluster.stop_processes()


def main() -> int:
    arguments = parse_arguments()
    if not arguments.directory.exists():
        arguments.directory.mkdir(parents=True)
        record_history(arguments)
    report = HistoryChecker(arguments.directory).check_history([arguments.launcher, *arguments.release])
    print(json.dumps(report, indent=2, sort_keys=True))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
