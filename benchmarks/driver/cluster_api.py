"""Read access to a cluster through its HTTP API."""

import http.client
import json
import random
import ssl
import threading
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from queue import SimpleQueue
from typing import Any
from urllib.parse import urlsplit

TERMINAL_STATES = frozenset({"COMPLETED", "FAILED", "CANCELLED"})
READ_TIMEOUT_SECONDS = 60


class Coordinator:
    """A persistent connection to one coordinator. Not thread-safe."""

    def __init__(self, cluster: dict[str, Any], url: str, timeout_seconds: float) -> None:
        address = urlsplit(url)
        self._headers = {"Authorization": f"Bearer {cluster['token']}"}
        self._connection = http.client.HTTPConnection(address.netloc, timeout=timeout_seconds)
        if address.scheme == "https":
            context = ssl.create_default_context(cadata=cluster["ca_certificate"])
            self._connection = http.client.HTTPSConnection(address.netloc, timeout=timeout_seconds, context=context)

    def send_request(self, method: str, path: str, body: str | None = None) -> bytes | None:
        """Returns the response body, or None if the coordinator gives no current answer."""
        try:
            self._connection.request(method, path, body, self._headers)
            response = self._connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return None
        if response.status == http.client.BAD_REQUEST:
            raise ValueError(f"{method} {path}: {content.decode()}")
        if response.status == http.client.NO_CONTENT:
            return b"null"
        return content if response.status == http.client.OK else None

    def get_json(self, path: str) -> Any:
        return json.loads(self.send_request("GET", f"/api/v1/{path}") or "null")


class ClusterReader:
    """Keeps a connection to each coordinator, and asks the one that answered last first. Not thread-safe."""

    def __init__(self, cluster: dict[str, Any]) -> None:
        self._coordinators = deque(Coordinator(cluster, url, timeout_seconds=5) for url in cluster["api_urls"])
        self._coordinators.rotate(random.randrange(len(self._coordinators)))

    def ask_each_coordinator(self, path: str) -> Iterator[Any]:
        """Yields the answer of each coordinator that gives one."""
        for _ in range(len(self._coordinators)):
            answer = self._coordinators[0].get_json(path)
            if answer is not None:
                yield answer
            self._coordinators.rotate()

    def get_json(self, path: str) -> Any:
        deadline = time.monotonic() + READ_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for answer in self.ask_each_coordinator(path):
                return answer
            time.sleep(0.2)
        raise ConnectionError(f"No coordinator answered GET {path}")


def read_cluster(cluster_path: Path) -> dict[str, Any]:
    cluster: dict[str, Any] = json.loads(cluster_path.read_text())
    return cluster


def call_api(cluster: dict[str, Any], method: str, path: str, body: str | None = None) -> Any:
    """Returns the answer of the first coordinator that gives one."""
    for url in cluster["api_urls"] * 20:
        content = Coordinator(cluster, url, timeout_seconds=5).send_request(method, f"/api/v1/{path}", body)
        if content is not None:
            return json.loads(content)
        time.sleep(0.1)
    raise ConnectionError(f"No coordinator answered {method} {path}")


def get_json(cluster: dict[str, Any], path: str) -> Any:
    return call_api(cluster, "GET", path)


def watch_run(cluster: dict[str, Any], run_id: str, interval_seconds: float) -> Iterator[tuple[float, dict[str, Any]]]:
    """Polls every coordinator, and yields (monotonic time, status) for each new committed tick and at the end."""
    answers: SimpleQueue[tuple[float, dict[str, Any]]] = SimpleQueue()
    is_finished = threading.Event()

    def poll_coordinator(url: str, delay_seconds: float) -> None:
        coordinator = Coordinator(cluster, url, timeout_seconds=2)
        time.sleep(delay_seconds)
        while not is_finished.wait(interval_seconds * len(cluster["api_urls"])):
            status = coordinator.get_json(f"runs/{run_id}")
            if status is not None:
                answers.put((time.monotonic(), status))

    for index, url in enumerate(cluster["api_urls"]):
        threading.Thread(target=poll_coordinator, args=(url, index * interval_seconds), daemon=True).start()
    committed_tick = -1
    try:
        while not is_finished.is_set():
            answer_time, status = answers.get()
            if status["state"] in TERMINAL_STATES:
                is_finished.set()
            if status["committed_tick"] > committed_tick or is_finished.is_set():
                committed_tick = status["committed_tick"]
                yield answer_time, status
    finally:
        is_finished.set()
