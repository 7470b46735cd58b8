"""Checks a recorded history and the downloaded results. It shares no code with `tickgraph check`."""

import bisect
import csv
import filecmp
import json
import math
import re
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Record, run_command
from workload_clients import IRREPRODUCIBLE_RUN_NAME, IRREPRODUCIBLE_TICK, TERMINAL_STATES, Workload

TWICE_EXECUTED_RUN_NAMES = ("jar", "verified", IRREPRODUCIBLE_RUN_NAME)
MAX_EVENT_COUNT = 4096


class HistoryChecker:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.records: dict[str, list[Record]] = defaultdict(list)
        with (directory / "history.jsonl").open() as file:
            for record in map(json.loads, file):
                self.records[record["type"]].append(record)
        self.check_counts: Counter[str] = Counter()
        self.event_counts: Counter[str] = Counter()
        self.violations: dict[str, list[object]] = defaultdict(list)
        # For each run, the response time and value of each increase of the highest committed tick.
        self.commits: dict[int, list[tuple[float, int]]] = defaultdict(lambda: [(0, -1)])
        self.verifications: dict[int, list[tuple[float, int]]] = defaultdict(lambda: [(0, -1)])
        self.last_events: dict[int, list[Record]] = {}
        self.ticks: dict[int, dict[int, Record]] = defaultdict(dict)
        self.creation_times: dict[int, float] = {}
        self.deletion_start_times: dict[int, float] = {}
        self.deletion_end_times: dict[int, float] = {}
        self.final_statuses: dict[int, tuple[float, str, int]] = {}
        self.run_ids: dict[str, int] = {}
        self.irreproducible_run_ids: set[int] = set()

    def check_history(self, reference_launchers: list[Path]) -> Record:
        for request in self.records["request"]:
            if request["method"] == "DELETE":
                run_id = int(re.findall(r"\d+", request["path"])[0])
                self.deletion_start_times.setdefault(run_id, request["start_time"])
                if request["status"] == 204:
                    self.deletion_end_times[run_id] = request["time"]
            elif request["status"] == 200 and (match := re.fullmatch(r"/runs/(\d+)/events", request["path"])):
                self.last_events[int(match[1])] = request["body"]
        for request in self.records["request"]:
            self._check_request(request)
        for index, launcher in enumerate(reference_launchers):
            results = [
                result
                for result in self.records["results"]
                if index == 0 or result["workload"]["is_supported_by_release"]
            ]
            self._check_results(results, launcher, self.directory / f"reference-{index}")
        for assertion in self.records["assertion"]:
            self._check_condition(assertion["rule"], assertion["holds"], assertion["evidence"])
        for error in self.records["error"]:
            self._check_condition("no timeout, failed command or process exit", False, error["message"])
        return {
            "request_count": len(self.records["request"]),
            "tick_count": sum(map(len, self.ticks.values())),
            "runs": Counter(result["workload"]["name"] for result in self.records["results"]),
            "fault_count": len(self.records["fault"]),
            "faults": Counter(map(describe_fault, self.records["fault"])),
            "events": self.event_counts,
            "checks": self.check_counts,
            "violations": {rule: {"count": len(cases), "first": cases[:5]} for rule, cases in self.violations.items()},
        }

    def _check_condition(self, rule: str, holds: bool, evidence: object) -> None:
        self.check_counts[rule] += 1
        if not holds:
            self.violations[rule].append(evidence)

    def _get_committed_tick(self, run_id: int, time: float) -> int:
        """Returns the highest tick that any client had received before `time`."""
        return find_tick_before(self.commits[run_id], time)

    def _record_commit(self, run_id: int, time: float, tick: int) -> None:
        if tick > self.commits[run_id][-1][1]:
            self.commits[run_id].append((time, tick))

    def _check_request(self, request: Record) -> None:
        self._check_condition("no status 500", request["status"] != 500, request)
        if request["status"] != 200:
            return
        if request["path"] == "/runs":
            listed_ids = {run["run_id"] for run in request["body"]}
            for run_id, time in self.creation_times.items():
                if time < request["start_time"] and request["time"] < self.deletion_start_times.get(run_id, math.inf):
                    self._check_condition("P3: a run exists until it is deleted", run_id in listed_ids, run_id)
                elif request["start_time"] > self.deletion_end_times.get(run_id, math.inf):
                    self._check_condition("a deleted run is absent", run_id not in listed_ids, run_id)
            for run in request["body"]:
                self._check_status(request, run)
        elif match := re.fullmatch(r"/runs/(\d+)/ticks\?from=(\d+)&to=(\d+)", request["path"]):
            self._check_ticks(request, *map(int, match.groups()))
        elif match := re.fullmatch(r"/runs/(\d+)/snapshots/(\d+)", request["path"]):
            self._check_served_tick(*map(int, match.groups()))
        elif request["path"].endswith("/events"):
            self.event_counts.update(event["type"] for event in request["body"])
        elif "committed_tick" in request["body"]:
            self._check_status(request, request["body"])

    def _check_status(self, request: Record, run: Record) -> None:
        run_id, state, tick = run["run_id"], run["state"], run["committed_tick"]
        evidence = (request["time"], request["url"], run_id, state, tick, run["reason"])
        minimum_tick = self._get_committed_tick(run_id, request["start_time"])
        self._check_condition("P4: the committed tick never decreases", tick >= minimum_tick, evidence)
        self._check_condition("no tick is suspect", run["first_suspect_tick"] < 0, evidence)
        if run["name"] == IRREPRODUCIBLE_RUN_NAME:
            self.irreproducible_run_ids.add(run_id)
            self._check_served_tick(run_id, tick)
            if state in TERMINAL_STATES:
                names_tick = state == "FAILED" and f"tick {IRREPRODUCIBLE_TICK}" in run["reason"]
                self._check_condition("an irreproducible jar fails, and names the tick", names_tick, evidence)
        else:
            self._check_condition("no other run fails", state != "FAILED", evidence)
        self._check_verified_tick(request, run, evidence)
        first_run_id = self.run_ids.setdefault(run["request_id"], run_id)
        self._check_condition("one run per request id", first_run_id == run_id, evidence)
        if state == "PAUSED":
            self._check_condition("P5: a pause has a reason", bool(run["reason"]), evidence)
        if state == "COMPLETED":
            self._check_condition("P3: a completed run has all ticks", tick == run["final_tick"], evidence)
        if (final_status := self.final_statuses.get(run_id)) and final_status[0] < request["start_time"]:
            self._check_condition("P3: an ended run never changes", final_status[1:] == (state, tick), evidence)
        if state in TERMINAL_STATES:
            self.final_statuses.setdefault(run_id, (request["time"], state, tick))
        for interval in self.records["no_capacity"] + self.records["user_pause"]:
            is_inside = interval["start_time"] < request["start_time"] and request["time"] < interval["time"]
            if is_inside and interval.get("run_id", run_id) == run_id:
                first_tick = interval.setdefault("ticks", {}).setdefault(run_id, tick)
                self._check_condition(f"P5: no commit during {interval['type']}", tick == first_tick, evidence)
                if tick < run["final_tick"] and self.commits[run_id][-1][1] > run["fork_tick"]:
                    self._check_condition(f"P5: not RUNNING during {interval['type']}", state != "RUNNING", evidence)
        self.creation_times.setdefault(run_id, request["time"])
        self._record_commit(run_id, request["time"], tick)

    def _check_verified_tick(self, request: Record, run: Record, evidence: object) -> None:
        run_id, verified_tick = run["run_id"], run["verified_tick"]
        increases = self.verifications[run_id]
        minimum_tick = find_tick_before(increases, request["start_time"])
        self._check_condition("verified_tick never decreases", verified_tick >= minimum_tick, evidence)
        if verified_tick > increases[-1][1]:
            increases.append((request["time"], verified_tick))
        is_expected = verified_tick == run["committed_tick"]
        if verified_tick < run["committed_tick"] and run["name"] not in TWICE_EXECUTED_RUN_NAMES:
            # The other runs have `verify = "standby"`. A fork inherits the end of its parent's verified ticks.
            executing_id = run["parent_run_id"] if verified_tick < run["fork_tick"] else run_id
            is_expected = self._is_announced(executing_id, verified_tick + 1)
        self._check_condition("verified_tick follows `verify`", is_expected, (evidence, verified_tick))
        if run["state"] == "COMPLETED":
            is_verified = verified_tick == run["final_tick"]
            self._check_condition("a completed run is verified", is_verified, (evidence, verified_tick))

    def _is_announced(self, run_id: int, tick: int) -> bool:
        """Returns whether the run's events put `tick` among the deferred ticks, or have dropped it."""
        events = self.last_events.get(run_id, [])
        if len(events) >= MAX_EVENT_COUNT and events[0]["to_tick"] >= tick:
            return True
        earlier_events = [event for event in events if event["type"] == "verification" and event["from_tick"] <= tick]
        return bool(earlier_events) and "before their second execution" in earlier_events[-1]["detail"]

    def _check_served_tick(self, run_id: int, tick: int) -> None:
        if run_id in self.irreproducible_run_ids:
            self._check_condition("no irreproducible tick is served", tick < IRREPRODUCIBLE_TICK, (run_id, tick))

    def _check_ticks(self, request: Record, run_id: int, first_tick: int, last_tick: int) -> None:
        rows = request["body"]
        minimum_tick = min(last_tick, self._get_committed_tick(run_id, request["start_time"]))
        expected_ticks = list(range(first_tick, max(minimum_tick + 1, first_tick + len(rows))))
        is_complete = [row["tick"] for row in rows] == expected_ticks
        self._check_condition("P3: reported ticks are readable", is_complete, (request["time"], request["path"]))
        for index, row in enumerate(rows):
            first_row = self.ticks[run_id].setdefault(row["tick"], row)
            self._check_condition("P3: a committed tick never changes", row == first_row, (run_id, first_row, row))
            if index > 0:
                is_equal = row["signals_applied"] == rows[index - 1]["signals_sent"]
                self._check_condition("P2: signals sent in T are applied in T+1", is_equal, (run_id, row))
        if rows:
            self._check_served_tick(run_id, rows[-1]["tick"])
            self._record_commit(run_id, request["time"], rows[-1]["tick"])

    def _check_results(self, results: list[Record], launcher: Path, reference_directory: Path) -> None:
        def run_reference(result: Record) -> None:
            workload = Workload(**result["workload"])
            output_directory = reference_directory / workload.name
            exports = [f"--export-tick={tick}" for tick in result["export_ticks"]]
            if not (output_directory / "manifest.json").exists():
                run_command(launcher, "reference", *workload.get_arguments(), *exports, "--output", output_directory)

        with ThreadPoolExecutor(3) as executor:
            list(executor.map(run_reference, {result["workload"]["name"]: result for result in results}.values()))
        for result in results:
            expected_directory = reference_directory / result["workload"]["name"]
            actual_directory = self.directory / "results" / str(result["run_id"])
            tables = [path for path in expected_directory.glob("*.csv") if not path.name.startswith("state-")]
            if result["run_id"] in self.irreproducible_run_ids:
                tables = []  # Only its ticks were read.
            for name in {path.name for path in [*tables, *actual_directory.glob("*.csv")]}:
                actual, expected = actual_directory / name, expected_directory / name
                is_equal = actual.exists() and expected.exists() and filecmp.cmp(actual, expected, shallow=False)
                self._check_condition(f"P1: files equal {reference_directory.name}", is_equal, str(actual))
            with (expected_directory / "ticks.csv").open() as file:
                expected_rows = [{key: row[key] for key in row if key != "date"} for row in csv.DictReader(file)]
            for tick, row in self.ticks[result["run_id"]].items():
                values = {"tick": tick, "digest": row["digest"], **row["counters"]}
                is_equal = [{key: str(value) for key, value in values.items()}] == expected_rows[tick : tick + 1]
                self._check_condition(f"P1: ticks equal {reference_directory.name}", is_equal, (result["run_id"], row))


def find_tick_before(increases: list[tuple[float, int]], time: float) -> int:
    return increases[bisect.bisect_left(increases, (time, -1)) - 1][1]


def describe_fault(fault: Record) -> str:
    role_counts = Counter(name.split("-")[0] for name in fault["targets"])
    return " ".join([fault["kind"], *(f"{role}s={count}" for role, count in role_counts.items())])
