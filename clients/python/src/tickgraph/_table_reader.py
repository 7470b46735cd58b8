"""Reads output tables through one long-lived 'tickgraph serve-tables' process."""

import json
import os
import re
import subprocess
import tempfile
import threading
import weakref
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import pandas as pd
from tqdm.auto import tqdm

from tickgraph._launcher import create_command_error, create_environment, find_launcher, warn_about_missing_rows
from tickgraph._selection import Selection
from tickgraph._tables import Column, read_table_file

COMMAND_NAME = "serve-tables"
PROGRESS_LINE = re.compile(rb"progress (\d+) (\d+)\n")
# A loop over small tables must not print a bar for each.
PROGRESS_DELAY_SECONDS = 2.0

# Receives the processed and the total bytes of a table's output parts.
ProgressListener = Callable[[int, int], None]


class TableProcess:
    """A child process, killed when this object is collected. It also exits at the end of its stdin. Not thread-safe."""

    def __init__(self, command_options: Sequence[str]) -> None:
        with ExitStack() as resources:
            self._error_file = resources.enter_context(tempfile.TemporaryFile("w+", errors="replace"))
            self._process = resources.enter_context(
                subprocess.Popen(
                    [find_launcher(), COMMAND_NAME, *command_options],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=self._error_file,
                    env=create_environment(),
                    start_new_session=True,  # SIGINT for an unrelated notebook cell must not reach it.
                )
            )
            # After os.fork, Popen considers the process exited and sends no signal.
            resources.callback(self._process.kill)
            self._finalizer = weakref.finalize(self, resources.pop_all().close)

    def is_running(self) -> bool:
        return self._finalizer.alive and self._process.poll() is None

    def write_table(
        self, run_id: int, submitted_at: str, selection: Selection, output_directory: str, listener: ProgressListener
    ) -> list[Column]:
        """Returns the columns of the file."""
        request = {
            "run_id": run_id,
            "submitted_at": submitted_at,
            **selection.to_json(),
            "output_directory": output_directory,
        }
        try:
            response = json.loads(self._exchange_line(json.dumps(request).encode(), listener))
        except BaseException:
            # Otherwise the next request would receive the response to this one.
            with suppress(BrokenPipeError):
                self._finalizer()
            raise
        if response["exit_status"] != 0:
            raise create_command_error(COMMAND_NAME, response["exit_status"], response["error_output"])
        warn_about_missing_rows(response["error_output"])
        return list(response["columns"])

    def _exchange_line(self, request: bytes, listener: ProgressListener) -> bytes:
        assert self._process.stdin
        assert self._process.stdout
        with suppress(BrokenPipeError):
            self._process.stdin.write(request + b"\n")
            self._process.stdin.flush()
        for line in self._process.stdout:
            # JVM options such as -Xlog:gc add other lines.
            if line.startswith(b"{") and line.endswith(b"\n"):
                return bytes(line)
            if match := PROGRESS_LINE.fullmatch(line):
                listener(int(match[1]), int(match[2]))
        exit_status = self._process.wait()
        self._error_file.seek(0)
        raise create_command_error(COMMAND_NAME, exit_status, self._error_file.read())


class TableReader:
    """Starts the child process on demand, and again after it has exited. Thread-safe; requests are serialized."""

    def __init__(self, command_options: Sequence[str]) -> None:
        self._command_options = command_options
        # After os.fork, the parent's lock may be held and its pipes are in use.
        self._locks_by_parent_pid: dict[int, threading.Lock] = {}
        self._processes_by_parent_pid: dict[int, TableProcess] = {}

    def read_table(self, run_id: int, submitted_at: str, selection: Selection, shows_progress: bool) -> pd.DataFrame:
        with tempfile.TemporaryDirectory(prefix="tickgraph-") as directory:
            with (
                self._get_lock(),
                tqdm(
                    desc=selection.table_name,
                    unit="B",
                    unit_scale=True,
                    delay=PROGRESS_DELAY_SECONDS,
                    disable=not shows_progress,
                ) as progress_bar,
            ):

                def report_progress(size_bytes: int, total_bytes: int) -> None:
                    progress_bar.total = total_bytes
                    progress_bar.update(size_bytes - progress_bar.n)

                columns = self._get_process().write_table(run_id, submitted_at, selection, directory, report_progress)
            return read_table_file(Path(directory, f"{selection.table_name}.{selection.file_format}"), columns)

    def _get_lock(self) -> threading.Lock:
        return self._locks_by_parent_pid.setdefault(os.getpid(), threading.Lock())

    def _get_process(self) -> TableProcess:
        process = self._processes_by_parent_pid.get(os.getpid())
        if process is None or not process.is_running():
            process = self._processes_by_parent_pid[os.getpid()] = TableProcess(self._command_options)
        return process
