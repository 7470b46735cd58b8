#!/usr/bin/env python3
"""Measures concurrent runs on a running cluster. Each measurement is printed as one line of JSON.

throughput N     runs one run at a time, then N at once and one more that is cancelled, and compares the wall times
start N          submits N runs, and returns when all have passed the warm-up ticks
compare N        for N of the running runs, compares the tick rate beside the others with that while they are paused
observe COMMAND  observes the running runs while COMMAND executes
stop             cancels all runs but the last, compares its tick rate before and after, and cancels it too

With --reference, throughput and stop check the digests of their runs.
"""

import argparse
import json
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster_api import TERMINAL_STATES, call_api, get_json, read_cluster
from measure import WARM_UP_TICKS, check_digests
from observer import Observer

SEQUENTIAL_RUN_COUNT = 3
SETTLING_SECONDS = 2


class Ensemble:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._cluster = read_cluster(arguments.cluster)

    def measure_throughput(self, run_count: int) -> None:
        # The fastest run is the baseline, which excludes the copying of the graph and the JIT's warm-up.
        sequential_seconds = min(self._complete_runs(1, cancelled_count=0) for _ in range(SEQUENTIAL_RUN_COUNT))
        concurrent_seconds = self._complete_runs(run_count, cancelled_count=1)
        print_figures("throughput", {"ratio": round(run_count * sequential_seconds / concurrent_seconds, 3)})

    def start_runs(self, run_count: int) -> None:
        run_ids = self._submit_runs(run_count)
        self._observe("first commit", run_ids, lambda: self._wait_for_tick(run_ids, 0))
        self._observe("warm-up", run_ids, lambda: self._wait_for_tick(run_ids, WARM_UP_TICKS))

    def compare_rates(self, sample_count: int) -> None:
        run_ids = self._list_unfinished_runs()
        rates_before = self._measure_rates("together", run_ids)
        for index in range(sample_count):
            run_id = run_ids[index * len(run_ids) // sample_count]
            other_ids = [other_id for other_id in run_ids if other_id != run_id]
            self._change_runs(other_ids, "pause")
            alone_rate = self._measure_rates("others paused", [run_id])[run_id]
            self._change_runs(other_ids, "resume")
            rates_after = self._measure_rates("together", run_ids)
            ratio = statistics.mean([rates_before[run_id], rates_after[run_id]]) / alone_rate
            print_figures("comparison", {"run_id": run_id, "ratio": round(ratio, 3)})
            rates_before = rates_after

    def observe_command(self, command: list[str]) -> None:
        self._observe("command", self._list_unfinished_runs(), lambda: subprocess.check_call(command))

    def stop_runs(self) -> None:
        *other_ids, run_id = run_ids = self._list_unfinished_runs()
        rate = self._measure_rates("together", run_ids)[run_id]
        self._change_runs(other_ids, "cancel")
        alone_rate = self._measure_rates("others cancelled", [run_id])[run_id]
        self._change_runs([run_id], "cancel")
        self._verify_runs(run_ids)
        print_figures("comparison", {"run_id": run_id, "ratio": round(rate / alone_rate, 3)})

    def _complete_runs(self, run_count: int, cancelled_count: int) -> float:
        """Returns the seconds from the submission to the completion of the last run."""
        start_time = time.monotonic()
        run_ids = self._submit_runs(cancelled_count + run_count)

        def wait_for_completion() -> None:
            self._wait_for_tick(run_ids[:cancelled_count], 0)
            self._change_runs(run_ids[:cancelled_count], "cancel")
            self._wait_until(run_ids[cancelled_count:], lambda status: status["state"] == "COMPLETED")

        self._observe(f"{run_count} at once", run_ids, wait_for_completion)
        wall_seconds = time.monotonic() - start_time
        self._verify_runs(run_ids)
        return wall_seconds

    def _submit_runs(self, run_count: int) -> list[int]:
        request = {
            "graph_id": json.loads((self._arguments.graph / "graph.json").read_text())["graph_id"],
            "scenario_toml": self._arguments.scenario.read_text(),
            "overrides": self._arguments.overrides,
        }
        bodies = [json.dumps({**request, "request_id": str(uuid.uuid4())}) for _ in range(run_count)]
        with ThreadPoolExecutor(run_count) as executor:
            return sorted(executor.map(lambda body: call_api(self._cluster, "POST", "runs", body)["run_id"], bodies))

    def _change_runs(self, run_ids: list[int], action: str) -> None:
        for run_id in run_ids:
            call_api(self._cluster, "POST", f"runs/{run_id}/{action}")

    def _list_unfinished_runs(self) -> list[int]:
        return [run["run_id"] for run in get_json(self._cluster, "runs") if run["state"] not in TERMINAL_STATES]

    def _wait_for_tick(self, run_ids: list[int], tick: int) -> None:
        self._wait_until(run_ids, lambda status: status["committed_tick"] >= tick)

    def _wait_until(self, run_ids: list[int], condition: Callable[[dict[str, Any]], bool]) -> None:
        while pending := [s for s in get_json(self._cluster, "runs") if s["run_id"] in run_ids and not condition(s)]:
            for status in pending:
                if status["state"] in TERMINAL_STATES:
                    sys.exit(f"Run {status['run_id']} is {status['state']}: {status['reason']}")
            time.sleep(0.25)

    def _measure_rates(self, phase: str, run_ids: list[int]) -> dict[int, float]:
        time.sleep(SETTLING_SECONDS)
        return dict(self._observe(phase, run_ids, lambda: time.sleep(self._arguments.seconds))["ticks_per_second"])

    def _observe(self, phase: str, run_ids: list[int], action: Callable[[], object]) -> dict[str, Any]:
        figures = Observer(self._cluster, run_ids).observe_during(action)
        print_figures(phase, figures)
        return figures

    def _verify_runs(self, run_ids: list[int]) -> None:
        if self._arguments.reference:
            counts = [check_digests(self._arguments.cluster, str(run), self._arguments.reference) for run in run_ids]
            print_figures("digests", {"run_count": len(counts), "verified_tick_count": sum(counts)})


def print_figures(phase: str, figures: dict[str, Any]) -> None:
    print(json.dumps({"phase": phase, **figures}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--scenario", type=Path, required=True, help="a scenario that refers to no other file")
    parser.add_argument("--graph", type=Path, required=True, help="a graph that the cluster already stores")
    parser.add_argument("--set", dest="overrides", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--reference", type=Path, help="the ticks.csv of 'tickgraph reference'")
    parser.add_argument("--seconds", type=float, default=12, help="the duration of each tick rate measurement")
    parser.add_argument("step", choices=["throughput", "start", "compare", "observe", "stop"])
    parser.add_argument("operands", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    ensemble = Ensemble(arguments)
    match arguments.step, arguments.operands:
        case "throughput", [count]:
            ensemble.measure_throughput(int(count))
        case "start", [count]:
            ensemble.start_runs(int(count))
        case "compare", [count]:
            ensemble.compare_rates(int(count))
        case "observe", [_, *_]:
            ensemble.observe_command(arguments.operands)
        case "stop", []:
            ensemble.stop_runs()
        case _:
            parser.error(f"wrong number of operands for '{arguments.step}'")


if __name__ == "__main__":
    main()
