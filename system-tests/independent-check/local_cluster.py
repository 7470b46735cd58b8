"""Controls a cluster of real processes, and records every HTTP request and its response."""

import http.client
import json
import os
import random
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Record = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 5
RECOVERY_TIMEOUT_SECONDS = 120
COMMAND_TIMEOUT_SECONDS = 600


def wait_until(description: str, condition: Callable[[], Any], timeout: float = RECOVERY_TIMEOUT_SECONDS) -> Any:
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"Timeout of {timeout} s while waiting for {description}")
        time.sleep(0.2)
    return result


def run_command(launcher: Path, *arguments: object) -> str:
    result = subprocess.run(
        [launcher, *map(str, arguments)],
        env={**os.environ, "TICKGRAPH_NO_BUILD": "1"},
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    if result.returncode != 0:
        raise RuntimeError(f"{result.args[1:]} exited with status {result.returncode}: {result.stderr[-1500:]}")
    return result.stdout.strip()


def is_process_running(pid: int) -> bool:
    """A JVM that has exited, but has not been reaped, has one task."""
    try:
        return len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class History:
    """An append-only JSON Lines file. `time` is on the monotonic clock."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("x", buffering=1)
        self._lock = threading.Lock()

    def append_record(self, record_type: str, **fields: Any) -> None:
        with self._lock:
            self._file.write(json.dumps({"type": record_type, "time": time.monotonic(), **fields}) + "\n")
            if record_type != "request":
                print(time.strftime("%H:%M:%S"), record_type, fields, flush=True)

    def append_assertion(self, rule: str, holds: bool, evidence: object) -> None:
        """Records the outcome of a rule that can be evaluated only while the cluster is running."""
        self.append_record("assertion", rule=rule, holds=holds, evidence=evidence)


class LocalCluster:
    def __init__(self, launcher: Path, directory: Path, history: History, options: list[str]) -> None:
        self.launcher = launcher
        self.directory = directory
        self.history = history
        self._start_lock = threading.Lock()
        run_command(launcher, "cluster", "start", "--directory", directory, "--allow-fault-injection", *options)
        description = self._read_description()
        self.urls: list[str] = description["api_urls"]
        self._token = description["token"]
        self.workers = [process["name"] for process in description["processes"] if process["role"] == "worker"]
        self.coordinators = [process["name"] for process in description["processes"] if process["role"] != "worker"]

    def _read_description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_pid(self, name: str) -> int:
        return next(int(process["pid"]) for process in self._read_description()["processes"] if process["name"] == name)

    def is_running(self, name: str) -> bool:
        return is_process_running(self.get_pid(name))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def start_processes(self, names: list[str]) -> None:
        options = [f"--process={name}" for name in names]
        with self._start_lock:
            run_command(self.launcher, "cluster", "start", "--directory", self.directory, *options)

    def stop_processes(self) -> None:
        run_command(self.launcher, "cluster", "stop", "--directory", self.directory)

    def run_client_command(self, *arguments: object) -> str:
        cluster_file = self.directory / "cluster.json"
        return run_command(
            self.launcher, *arguments, "--cluster", cluster_file, "--retry-timeout", RECOVERY_TIMEOUT_SECONDS
        )

    def send_request(self, method: str, path: str, url: str | None = None, content: object = None) -> tuple[int, Any]:
        """Sends one request without a retry. Status 0 means that no response arrived."""
        url = url or random.choice(self.urls)
        request = urllib.request.Request(
            url + ("" if path.startswith("/health") else "/api/v1") + path,
            data=None if method != "POST" else b"" if content is None else json.dumps(content).encode(),
            method=method,
            headers={"Authorization": f"Bearer {self._token}"},
        )
        start_time = time.monotonic()
        try:
            with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
                status, body = response.status, json.loads(response.read() or "null")
        except urllib.error.HTTPError as error:
            status, body = error.code, error.reason
        except (OSError, http.client.HTTPException) as error:
            status, body = 0, str(error)
        self.history.append_record(
            "request", start_time=start_time, url=url, method=method, path=path, status=status, body=body
        )
        return status, body

    def get_json(self, path: str) -> Any:
        return self._repeat_request("GET", path, None, None)

    def post_json(self, path: str, url: str | None = None, content: object = None) -> Any:
        return self._repeat_request("POST", path, url, content)

    def _repeat_request(self, method: str, path: str, url: str | None, content: object) -> Any:
        def try_request() -> list[Any]:
            status, body = self.send_request(method, path, url, content)
            return [body] if status == 200 else []

        return wait_until(f"{method} {path}", try_request)[0]

    def change_run(self, method: str, path: str) -> None:
        """Repeats a change with a new `sequence` until it is confirmed."""

        def try_request() -> bool:
            status, body = self.send_request("GET", "/health/ready")
            if status == 200:
                status, _ = self.send_request(method, f"{path}?sequence={body['sequence']}")
            return status in (200, 204) or (method, status) == ("DELETE", 404)

        wait_until(f"{method} {path}", try_request)
