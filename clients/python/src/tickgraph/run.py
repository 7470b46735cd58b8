"""One run on a cluster: status, control, forks and results."""

import dataclasses
import functools
import json
import math
import operator
import tempfile
import time
import uuid
from pathlib import Path
from typing import Any, Literal

import pandas as pd
from tqdm.auto import tqdm

from tickgraph._calendar import Calendar, DateArgument, TickArgument, format_tick
from tickgraph._labels import Labels, Priority
from tickgraph._launcher import PathArgument, resolve_path, resolve_url, run_command
from tickgraph._overrides import Overrides, format_overrides
from tickgraph._selection import FileFormat, Selection
from tickgraph._session import Session
from tickgraph._tables import read_table_file, select_format
from tickgraph.errors import ClusterUnavailableError, InvalidInputError, RunFailedError

POLL_INTERVAL_SECONDS = 0.2
TYPICAL_ROWS_PER_VERTEX_TICK = 0.04


@dataclasses.dataclass(frozen=True)
class ArchiveStatus:
    """One archive of a run. error says why its last update failed. A number that does not apply is -1."""

    url: str
    archived_tick: int
    age_seconds: int
    interval_seconds: int
    pending: bool
    error: str


@dataclasses.dataclass(frozen=True)
class RunStatus:
    """reason says why the run is queued, is paused or has failed. A number that does not apply is -1."""

    run_id: int
    state: Literal["QUEUED", "RUNNING", "PAUSED", "COMPLETED", "FAILED", "CANCELLED"]
    reason: str
    committed_tick: int
    verified_tick: int
    final_tick: int
    fork_tick: int
    coordinator: str
    request_id: str
    graph_id: str
    first_suspect_tick: int
    parent_run_id: int
    name: str
    owner: str
    priority: Priority
    queue_position: int
    archived_tick: int = -1
    archives: tuple[ArchiveStatus, ...] = ()
    restored_from: str = ""

    @property
    def unverified_tick_count(self) -> int:
        """The number of committed ticks after verified_tick."""
        return self.committed_tick - self.verified_tick

    def format_state(self) -> str:
        tick_count = self.unverified_tick_count
        lag = f" ({tick_count} {'tick' if tick_count == 1 else 'ticks'} UNVERIFIED)" if tick_count > 0 else ""
        return f"{self.state} {self.reason}".strip() + f", verified_tick={self.verified_tick}{lag}"

    def check_no_suspect_ticks(self) -> None:
        """Raises RunFailedError if committed ticks may be wrong, which is also possible in a COMPLETED run."""
        if self.first_suspect_tick >= 0:
            raise RunFailedError(f"Tick {self.first_suspect_tick} of run {self.run_id} could not be reproduced")

    @classmethod
    def from_json(cls, status: dict[str, Any]) -> "RunStatus":
        archives = tuple(ArchiveStatus(**_select_fields(ArchiveStatus, entry)) for entry in status.get("archives", []))
        return cls(**(_select_fields(cls, status) | {"archives": archives}))


def _select_fields(status_class: type[RunStatus | ArchiveStatus], status: dict[str, Any]) -> dict[str, Any]:
    return {field.name: status[field.name] for field in dataclasses.fields(status_class) if field.name in status}


class Run:
    """A handle for a run. Obtain one from a Cluster."""

    def __init__(self, session: Session, run_id: int, request_id: str | None = None) -> None:
        self.run_id = run_id
        self._session = session
        self._path = f"runs/{run_id}"
        self._last_status: RunStatus | None = None
        # The known keys of the status that distinguish this run from one that gets its id after a restoration.
        self._submission: dict[str, str] = {} if request_id is None else {"request_id": request_id}

    def __repr__(self) -> str:
        return f"Run(run_id={self.run_id})"

    @classmethod
    def submit_request(
        cls,
        session: Session,
        path: str,
        inputs: dict[str, object],
        overrides: Overrides | None,
        request_id: str | None,
        parent_submission: dict[str, str] | None = None,
    ) -> "Run":
        """Posts a submission or a fork. All attempts carry the same request id."""
        body = {**inputs, "overrides": format_overrides(overrides), "request_id": str(request_id or uuid.uuid4())}
        response = session.send_request("POST", path, body, parameters=parent_submission, is_fenced=True)
        run = cls(session, response["run_id"])
        run._check_submission(response)
        return run

    def get_status(self) -> RunStatus:
        return self._fetch_status(math.inf)

    def wait_for_completion(self, *, timeout_seconds: float = math.inf, shows_progress: bool = True) -> "Run":
        """Returns this run once it is COMPLETED, outlasting any outage. Raises RunFailedError or TimeoutError."""
        deadline = time.monotonic() + timeout_seconds
        with tqdm(desc=f"run {self.run_id}", unit="tick", disable=not shows_progress) as progress_bar:
            while True:
                try:
                    status = self._fetch_status(deadline)
                except ClusterUnavailableError:
                    description = "no coordinator answers"
                else:
                    description = status.format_state()
                    progress_bar.total = status.final_tick
                    progress_bar.update(max(0, status.committed_tick) - progress_bar.n)
                    if status.state in ("FAILED", "CANCELLED"):
                        raise RunFailedError(f"Run {self.run_id} ended at tick {status.committed_tick}: {description}")
                    if status.state == "COMPLETED" and not any(archive.pending for archive in status.archives):
                        status.check_no_suspect_ticks()
                        progress_bar.set_postfix_str(description)
                        return self
                progress_bar.set_postfix_str(description)
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"Run {self.run_id} did not end within {timeout_seconds} s: {description}")
                time.sleep(POLL_INTERVAL_SECONDS)

    def fork_at_tick(
        self,
        tick: TickArgument,
        overrides: Overrides | None = None,
        *,
        request_id: str | None = None,
        name: str = "",
        owner: str | None = None,
        priority: Priority = "normal",
    ) -> "Run":
        """Queues a run that shares the ticks 0..tick with this one. A date stands for its last tick.

        The overrides cannot refer to files.
        """
        return Run.submit_request(
            self._session,
            f"{self._path}/fork",
            {"tick": self._find_fork_tick(tick, request_id), **Labels(name, owner, priority).to_json()},
            overrides,
            request_id,
            self._submission,
        )

    def pause_run(self) -> RunStatus:
        return self._send_action("pause")

    def resume_run(self) -> RunStatus:
        return self._send_action("resume")

    def set_priority(self, priority: Priority) -> RunStatus:
        return self._send_action("priority", {"priority": priority})

    def cancel_run(self) -> RunStatus:
        return self._send_action("cancel")

    def delete_run(self) -> None:
        self._session.send_request("DELETE", self._path, parameters=self._submission)

    def write_archive(self, url: PathArgument, *, interval_seconds: int | None = None) -> RunStatus:
        """Brings the run's archive at url, a directory or s3://BUCKET/PREFIX, up to date.

        With interval_seconds, the cluster also updates it at that interval, and at the run's end.
        """
        interval_options = [] if interval_seconds is None else [f"--interval={interval_seconds}"]
        self._run_command("archive", f"--to={resolve_url(url)}", *interval_options)
        return self.get_status()

    def read_ticks(self) -> pd.DataFrame:
        """Returns the committed ticks, with the columns of ticks.csv. Raises RunFailedError if some may be wrong."""
        ticks = self._fetch_view("ticks")
        self.get_status().check_no_suspect_ticks()
        counter_names = self._fetch_view("counter-names")
        table = pd.DataFrame(
            [
                [tick["tick"], tick["digest"], *(tick["counters"].get(name, 0) for name in counter_names)]
                for tick in ticks
            ],
            columns=["tick", "digest", *counter_names],
        )
        if self._calendar.start_date is not None:
            table["date"] = self._calendar.format_dates(table["tick"])
        return table

    def read_events(self) -> pd.DataFrame:
        """Returns the latest takeovers, replays, migrations and pauses."""
        return pd.DataFrame(
            self._fetch_view("events"),
            columns=["time", "type", "shard", "from_tick", "to_tick", "worker", "detail", "lost_millis"],
        )

    def download_results(
        self,
        output_directory: PathArgument,
        *,
        table_name: str | None = None,
        first_tick: TickArgument | None = None,
        last_tick: TickArgument | None = None,
        file_format: FileFormat | None = None,
        shows_progress: bool = True,
    ) -> None:
        """Writes the files of 'tickgraph results', which 'tickgraph verify' can check without the cluster."""
        self._run_command(
            "results",
            f"--output={resolve_path(output_directory)}",
            *Selection(table_name, file_format, first_tick, last_tick).format_options(),
            shows_progress=shows_progress,
        )

    def read_table(
        self,
        name: str,
        *,
        first_tick: TickArgument | None = None,
        last_tick: TickArgument | None = None,
        file_format: FileFormat | None = None,
        shows_progress: bool = True,
    ) -> pd.DataFrame:
        """Returns the rows of first_tick..last_tick of an output table, such as "transitions" or "rt".

        file_format is that of the temporary file, and changes only the speed.
        """
        selection = Selection(name, select_format(file_format, self._estimate_table_row_count), first_tick, last_tick)
        return self._session.table_reader.read_table(
            self.run_id, self._fetch_submission_time(), selection, shows_progress
        )

    def read_state(self, tick: TickArgument) -> pd.DataFrame:
        """Returns the state of every vertex after a committed tick, or after the last tick of a date."""
        with tempfile.TemporaryDirectory(prefix="tickgraph-") as directory:
            path = Path(directory, f"state.{select_format(None, self._count_vertices)}")
            columns = self._run_command("export", f"--tick={format_tick(tick)}", f"--output={path}", "--print-columns")
            return read_table_file(path, json.loads(columns))

    @functools.cached_property
    def _calendar(self) -> Calendar:
        calendar = self._fetch_view("calendar")
        return Calendar(calendar["start_date"], calendar["ticks_per_day"])

    def _fetch_view(self, name: str) -> Any:
        return self._session.send_request("GET", f"{self._path}/{name}", parameters=self._submission)

    def _fetch_submission_time(self) -> str:
        if "submitted_at" not in self._submission:
            self.get_status()
        return self._submission["submitted_at"]

    def _fetch_status(self, deadline: float) -> RunStatus:
        response = self._session.send_request("GET", self._path, deadline=deadline)
        self._check_submission(response)
        self._last_status = RunStatus.from_json(response)
        return self._last_status

    def _check_submission(self, status: dict[str, Any]) -> None:
        """Raises RunFailedError if status is that of another run than the one that this handle has seen."""
        if any(status[key] != value for key, value in self._submission.items()):
            raise RunFailedError(
                f"The id {self.run_id} now belongs to another run, because the cluster was restored from a copy or"
                " created again. Submit the run again."
            )
        self._submission = {key: status[key] for key in ("request_id", "submitted_at")}

    def _count_vertices(self) -> int:
        return self._session.count_vertices(self.get_status().graph_id)

    def _estimate_table_row_count(self) -> float:
        status = self._last_status
        if status is None or status.state != "COMPLETED":
            status = self.get_status()
        return TYPICAL_ROWS_PER_VERTEX_TICK * self._session.count_vertices(status.graph_id) * status.committed_tick

    def _find_last_tick(self, tick: TickArgument) -> int:
        return self._calendar.find_last_tick(tick) if isinstance(tick, DateArgument) else operator.index(tick)

    def _find_fork_tick(self, tick: TickArgument, request_id: str | None) -> int:
        try:
            return self._find_last_tick(tick)
        except InvalidInputError:
            # This run may have been deleted. The fork that a repeated request returns has the same calendar.
            for run in self._session.send_request("GET", "runs") if request_id else []:
                if run["request_id"] == str(request_id):
                    return Run(self._session, run["run_id"], run["request_id"])._find_last_tick(tick)
            raise

    def _send_action(self, action: str, body: object = None) -> RunStatus:
        path = f"{self._path}/{action}"
        return RunStatus.from_json(
            self._session.send_request("POST", path, body, parameters=self._submission, is_fenced=True)
        )

    def _run_command(self, command: str, *options: str, shows_progress: bool = False) -> str:
        run_arguments = [str(self.run_id), f"--submitted-at={self._fetch_submission_time()}"]
        return run_command(
            [command, *run_arguments, *options, *self._session.command_options], shows_progress=shows_progress
        )
