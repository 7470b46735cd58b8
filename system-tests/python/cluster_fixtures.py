"""A pytest plugin that provides a graph and a cluster of real processes. It uses the existing build."""

import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

from tickgraph import Cluster, Run

REPOSITORY = Path(__file__).resolve().parents[2]
ENDEMIC_SCENARIO = REPOSITORY / "examples" / "endemic.toml"
TIMEOUT_SECONDS = 300


def run_tickgraph(*arguments: object) -> None:
    subprocess.run(["tickgraph", *map(str, arguments)], check=True, timeout=TIMEOUT_SECONDS)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"The condition is still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


def is_listening(url: str) -> bool:
    address = urlsplit(url)
    with socket.socket() as connection:
        return connection.connect_ex((address.hostname, address.port)) == 0


class LocalCluster:
    """The processes that 'tickgraph cluster start' created in directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def read_file(self) -> dict[str, Any]:
        return dict(json.loads((self.directory / "cluster.json").read_bytes()))

    @contextmanager
    def interrupt_processes(self, names: list[str], signal_number: signal.Signals) -> Iterator[None]:
        """Sends SIGSTOP or SIGKILL, and resumes or restarts the processes on exit."""
        pids = [process["pid"] for process in self.read_file()["processes"] if process["name"] in names]
        assert len(pids) == len(names)
        for pid in pids:
            os.kill(pid, signal_number)
        try:
            yield
        finally:
            if signal_number == signal.SIGSTOP:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            else:
                run_tickgraph("cluster", "start", "--directory", self.directory)
            wait_until(self._are_all_processes_live)
            # A coordinator sends heartbeats before it opens its API port.
            wait_until(lambda: all(map(is_listening, self.read_file()["api_urls"])))

    def _are_all_processes_live(self) -> bool:
        status = Cluster(self.directory, retry_timeout_seconds=TIMEOUT_SECONDS).get_status()
        return len(status["coordinators"] + status["workers"]) == len(self.read_file()["processes"])


@pytest.fixture(scope="session", autouse=True)
def launcher_environment() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("PATH", str(REPOSITORY / "bin"), prepend=os.pathsep)
        environment.setenv("TICKGRAPH_NO_BUILD", "1")
        environment.delenv("TICKGRAPH_CLUSTER", raising=False)
        environment.delenv("TICKGRAPH_LAUNCHER", raising=False)
        yield


@pytest.fixture(scope="session")
def graph_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("graph")
    run_tickgraph("graph", "generate", "--people", 3000, "--shards", 6, "--output", directory)
    return directory


@pytest.fixture(scope="module")
def local_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("processes") / "cluster"
    try:
        run_tickgraph("cluster", "start", "--directory", directory, "--machines", 3)
        yield LocalCluster(directory)
    finally:
        run_tickgraph("cluster", "stop", "--directory", directory)


@pytest.fixture
def cluster(local_cluster: LocalCluster) -> Cluster:
    return Cluster(local_cluster.directory, retry_timeout_seconds=TIMEOUT_SECONDS)


@pytest.fixture
def active_run(cluster: Cluster, graph_directory: Path) -> Iterator[Run]:
    """A run that has committed ticks and is too long to finish."""
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 1_000_000})
    wait_until(lambda: run.get_status().committed_tick >= 10)
    yield run
    run.delete_run()
