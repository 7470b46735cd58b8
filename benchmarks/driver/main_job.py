#!/usr/bin/env python3
"""Times a job on real machines, alternating between variants. Start it on every machine with the same arguments.

Each trial starts new processes on empty data directories, generates the graph on the workers and submits one run. The
client machine prints a line of JSON per trial. Trial N needs its own credentials, so that machines which are still in
the previous trial cannot join it:

    tickgraph cluster init --directory CONFIGS/N --coordinators HOST,HOST,HOST,HOST

The client announces each power loss and partition on stderr, and the operator of the machines applies it: a partition
for 30 s; after a power loss, the same command with --rejoin 20 s later. For fault_gaps.py, record each as a line
'UNIX_TIME KIND WORKER' in a file trial-N/faults.txt.
"""

import argparse
import contextlib
import copy
import json
import shlex
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster_api import ClusterReader, call_api, read_cluster
from faults import CRASH_INTERVAL_TICKS, FAULT_KINDS, PAUSE_INTERVAL_TICKS, STANDARD_FAULT_KINDS, FaultLoad
from measure import DEFAULT_LAUNCHER, check_digests, measure_run, write_commits
from past_ticks import measure_past_ticks
from processes import MachineProcesses

RUN_ID = "1"
FIRST_WORKER_PORT = 7500
START_TIMEOUT_SECONDS = 600
# Every machine must see the run's final state before the client deletes the run, which ends the trial.
FINAL_STATE_SECONDS = 3
SILENCE_SECONDS = 8


def create_variant_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    group = parser.add_argument_group("options that a variant can change")
    group.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER, help="the build")
    group.add_argument("--workers-per-machine", type=int, default=1)
    group.add_argument("--graph-options", default="--people 50000000 --profile regional")
    group.add_argument("--scenario", type=Path, default=Path(__file__).resolve().parents[2] / "examples/endemic.toml")
    group.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    group.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=list(STANDARD_FAULT_KINDS))
    group.add_argument("--pause-interval", type=int, default=PAUSE_INTERVAL_TICKS, metavar="TICKS")
    group.add_argument("--crash-interval", type=int, default=CRASH_INTERVAL_TICKS, metavar="TICKS")
    group.add_argument("--worker-options", default="", help="as --worker-options='--memory 5G'")
    group.add_argument("--run-options", default="", help="as --run-options='--archive URL'")
    group.add_argument("--reference", type=Path, help="the ticks.csv of 'tickgraph reference'")
    return parser


def parse_variants(arguments: argparse.Namespace) -> list[argparse.Namespace]:
    parser = create_variant_parser()
    return [parser.parse_args(shlex.split(text), copy.deepcopy(arguments)) for text in arguments.variant or [""]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, parents=[create_variant_parser()]
    )
    parser.add_argument("--role", choices=["coordinator", "worker", "client"], required=True)
    parser.add_argument("--host", required=True, help="the name under which the others reach this machine")
    parser.add_argument("--configs", type=Path, required=True, help="holds a directory of 'cluster init' per trial")
    parser.add_argument("--data-directory", type=Path, required=True, help="each trial uses and deletes a subdirectory")
    parser.add_argument("--output-directory", type=Path, required=True, help="gets logs and samples of each trial")
    parser.add_argument(
        "--variant", action="append", metavar="OPTIONS", help="as --variant='--set ticks=9'; repeatable"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--first-trial", type=int, default=1)
    parser.add_argument("--machines", type=int, default=32, help="the number of worker machines")
    parser.add_argument("--fault-seed", type=int, default=1)
    parser.add_argument("--past-ticks", nargs="*", type=int, metavar="TICK", help="to export and fork after the run")
    parser.add_argument(
        "--rejoin", type=int, metavar="TRIAL", help="continue this trial with its data, after a power loss"
    )
    return parser.parse_args()


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"The other machines made no progress in {START_TIMEOUT_SECONDS} s")
        time.sleep(1)


def wait_for_deletion(reader: ClusterReader) -> None:
    """Coordinators stop once they see the deletion, so their continued silence also ends the trial."""
    answer_time = time.monotonic()
    while time.monotonic() - answer_time < SILENCE_SECONDS:
        runs = next(reader.ask_each_coordinator("runs"), None)
        if runs == []:
            return
        if runs:
            answer_time = time.monotonic()
        time.sleep(1)


def create_fault_load(
    arguments: argparse.Namespace, cluster: dict[str, Any], seed: int, processes: MachineProcesses
) -> FaultLoad:
    def announce_fault(text: str) -> None:
        if arguments.role == "client":
            print(f"Apply: {text}", file=sys.stderr)

    kinds = set(arguments.faults)
    return FaultLoad(
        cluster, seed, processes, kinds, announce_fault, arguments.pause_interval, arguments.crash_interval
    )


def serve_trial(arguments: argparse.Namespace, config: Path, output_directory: Path, seed: int) -> None:
    cluster = read_cluster(config / "cluster.json")
    command = [str(arguments.launcher.resolve()), arguments.role, f"--config={config}", f"--machine={arguments.host}"]
    if arguments.role == "coordinator":
        index = [urlsplit(url).hostname for url in cluster["api_urls"]].index(arguments.host)
        commands_by_name = {f"coordinator-{index + 1}": command}
    else:
        commands_by_name = {
            f"{arguments.host}-{index + 1}": [
                *command,
                f"--host={arguments.host}",
                f"--port={FIRST_WORKER_PORT + index}",
                *shlex.split(arguments.worker_options),
            ]
            for index in range(arguments.workers_per_machine)
        }
    data_directory = arguments.data_directory.resolve() / f"trial-{config.name}"
    if str(arguments.rejoin) != config.name:
        shutil.rmtree(data_directory, ignore_errors=True)
    processes = MachineProcesses(commands_by_name, data_directory, output_directory)
    reader = ClusterReader(cluster)
    processes.start_processes()
    try:
        wait_until(lambda: any(reader.ask_each_coordinator(f"runs/{RUN_ID}")))
        with (output_directory / "faults.txt").open("a") as file, contextlib.redirect_stdout(file):
            create_fault_load(arguments, cluster, seed, processes).apply_to_run(RUN_ID)
        wait_for_deletion(reader)
    finally:
        processes.kill_processes(erases_disk=True)


def start_announcing_faults(arguments: argparse.Namespace, cluster: dict[str, Any], seed: int) -> None:
    processes = MachineProcesses({}, arguments.data_directory, arguments.output_directory)
    load = create_fault_load(arguments, cluster, seed, processes)
    threading.Thread(target=load.apply_to_run, args=(RUN_ID,), daemon=True).start()


def measure_trial(arguments: argparse.Namespace, config: Path, output_directory: Path, seed: int) -> None:
    launcher = arguments.launcher.resolve()
    cluster_path = config / "cluster.json"
    cluster = read_cluster(cluster_path)
    reader = ClusterReader(cluster)
    graph = output_directory / "graph"
    worker_count = arguments.machines * arguments.workers_per_machine
    subprocess.check_call(
        [launcher, "cluster", "bootstrap", f"--config={config}", f"--timeout={START_TIMEOUT_SECONDS}"]
    )
    wait_until(lambda: len(reader.get_json("cluster")["workers"]) == worker_count)
    graph_options = [*arguments.graph_options.split(), f"--cluster={cluster_path}", f"--output={graph}"]
    subprocess.check_call([launcher, "graph", "generate", *graph_options], stdout=sys.stderr)
    run_command = [str(launcher), "run", str(arguments.scenario), f"--graph={graph}", *arguments.run_options.split()]
    figures, commits = measure_run(
        [*run_command, *(f"--set={text}" for text in arguments.set)],
        cluster_path,
        lambda _: start_announcing_faults(arguments, cluster, seed),
    )
    write_commits(output_directory / "commits.txt", commits)
    for name in ("events", "ticks"):
        (output_directory / f"{name}.json").write_text(json.dumps(reader.get_json(f"runs/{RUN_ID}/{name}")))
    if arguments.reference:
        figures["verified_tick_count"] = check_digests(cluster_path, RUN_ID, arguments.reference)
    print(
        json.dumps(
            {
                "trial": config.name,
                "launcher": str(launcher),
                "scenario": arguments.scenario.name,
                "set": arguments.set,
                **figures,
            }
        ),
        flush=True,
    )
    results_options = [f"--cluster={cluster_path}", f"--output={output_directory / 'results'}"]
    subprocess.check_call([launcher, "results", RUN_ID, *results_options], stdout=sys.stderr)
    if arguments.past_ticks:
        times = measure_past_ticks(launcher, cluster_path, RUN_ID, arguments.past_ticks, output_directory)
        print(json.dumps({"trial": config.name, **times}), flush=True)
    time.sleep(FINAL_STATE_SECONDS)
    with contextlib.suppress(ConnectionError):  # The coordinators may stop before they answer.
        call_api(cluster, "DELETE", f"runs/{RUN_ID}")


def main() -> None:
    arguments = parse_arguments()
    variants = parse_variants(arguments)
    execute_trial = measure_trial if arguments.role == "client" else serve_trial
    for index, variant in enumerate(variants * arguments.repeats):
        trial = arguments.first_trial + index
        if trial < (arguments.rejoin or 0):
            continue
        config = arguments.configs.resolve() / str(trial)
        output_directory = arguments.output_directory / f"trial-{config.name}"
        output_directory.mkdir(parents=True, exist_ok=True)
        execute_trial(variant, config, output_directory, arguments.fault_seed + index // len(variants))


if __name__ == "__main__":
    main()
