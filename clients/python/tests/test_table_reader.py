"""The lifecycle of the child process behind Run.read_table."""

import json
import os
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS, LocalCluster
from tickgraph import Cluster, InvalidInputError, TickgraphError

FINAL_TICKS = [10, 20]


@pytest.fixture(scope="module")
def run_ids(local_cluster: LocalCluster, graph_directory: Path) -> list[int]:
    cluster = Cluster(local_cluster.directory, retry_timeout_seconds=TIMEOUT_SECONDS)
    runs = [
        cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": tick, "model.outputs": {"transitions": True}})
        for tick in FINAL_TICKS
    ]
    return [run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).run_id for run in runs]


@pytest.fixture
def pid_file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Records the pid of every tickgraph process that the client starts."""
    launcher = tmp_path / "launcher"
    launcher.write_text(f'#!/bin/sh\necho $$ >>"$0.pids"\nexec "{shutil.which("tickgraph")}" "$@"\n')
    launcher.chmod(0o700)
    monkeypatch.setenv("TICKGRAPH_LAUNCHER", str(launcher))
    return launcher.with_suffix(".pids")


def read_pids(pid_file: Path) -> list[int]:
    return [int(line) for line in pid_file.read_text().split()]


def test_waiting_starts_no_process(cluster: Cluster, run_ids: list[int], pid_file: Path) -> None:
    run = cluster.get_run(run_ids[0]).wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    run.read_ticks()

    assert not cluster._session.table_reader._processes_by_parent_pid
    run.read_table("rt")
    assert len(read_pids(pid_file)) == 1


@pytest.mark.parametrize("shows_progress", [True, False])
def test_slow_read_shows_progress(
    cluster: Cluster,
    run_ids: list[int],
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
    shows_progress: bool,
) -> None:
    monkeypatch.setattr("tickgraph._table_reader.PROGRESS_DELAY_SECONDS", 0)

    cluster.get_run(run_ids[0]).read_table("transitions", shows_progress=shows_progress)

    assert ("transitions: 100%" in capsys.readouterr().err) == shows_progress


def test_threads_and_errors_share_one_process(local_cluster: LocalCluster, run_ids: list[int], pid_file: Path) -> None:
    runs = list(map(Cluster(local_cluster.directory).get_run, run_ids))
    with pytest.raises(InvalidInputError, match="no table 'é\nrt'"):
        runs[0].read_table("é\nrt")
    with ThreadPoolExecutor(4) as executor:
        last_ticks = list(executor.map(lambda run: run.read_table("transitions")["tick"].max(), runs * 4))

    assert last_ticks == FINAL_TICKS * 4
    (pid,) = read_pids(pid_file)
    runs.clear()
    with pytest.raises(ProcessLookupError):
        os.kill(pid, 0)


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, TickgraphError])
def test_aborted_call_does_not_affect_the_next(
    cluster: Cluster, run_ids: list[int], pid_file: Path, error_type: type[BaseException]
) -> None:
    first_run, second_run = map(cluster.get_run, run_ids)
    expected_table = first_run.read_table("transitions")
    (pid,) = read_pids(pid_file)
    os.kill(pid, signal.SIGSTOP)

    # A background job ignores SIGINT, so SIGUSR1 raises the KeyboardInterrupt.
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    if error_type is KeyboardInterrupt:
        threading.Timer(1, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
    else:
        threading.Timer(1, os.kill, [pid, signal.SIGKILL]).start()
    with pytest.raises(error_type):
        second_run.read_table("transitions")
    signal.signal(signal.SIGUSR1, previous_handler)

    assert first_run.read_table("transitions").equals(expected_table)
    assert len(read_pids(pid_file)) == 2


def test_end_of_stdin_aborts_a_blocked_request(local_cluster: LocalCluster, run_ids: list[int], tmp_path: Path) -> None:
    request = {"run_id": run_ids[0], "table": "rt", "format": "csv", "output_directory": str(tmp_path)}
    options = Cluster(local_cluster.directory, retry_timeout_seconds=2 * TIMEOUT_SECONDS).command_options
    process_names = [process["name"] for process in local_cluster.read_file()["processes"]]

    with local_cluster.interrupt_processes(process_names, signal.SIGSTOP):
        output = subprocess.check_output(
            ["tickgraph", "serve-tables", *options], input=json.dumps(request).encode(), timeout=TIMEOUT_SECONDS
        )

    assert output == b""
