"""The timeouts of requests, against a stub of a coordinator."""

import json
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from tickgraph import Cluster, ClusterUnavailableError, Run

RESPONSE_DELAY_SECONDS = 0.5


@pytest.fixture
def cluster_path(tmp_path: Path) -> Iterator[Path]:
    """The stub lists its runs slowly, never returns the audit log, and has no quorum for a run's status."""
    stopped = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path == "/api/v1/audit-log":
                stopped.wait()
                return
            if self.path == "/api/v1/runs":
                time.sleep(RESPONSE_DELAY_SECONDS)
            status, body = (503, b"{}") if self.path == "/api/v1/runs/1" else (200, b"[]")
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        path = tmp_path / "cluster.json"
        path.write_text(json.dumps({"api_urls": [f"http://127.0.0.1:{server.server_port}"], "token": "t"}))
        yield path
        stopped.set()
        server.shutdown()


def test_wait_does_not_outlast_its_timeout_in_an_outage(cluster_path: Path) -> None:
    run = Run(Cluster(cluster_path, retry_timeout_seconds=60)._session, 1)
    start_time = time.monotonic()
    with pytest.raises(TimeoutError, match="no coordinator answers"):
        run.wait_for_completion(timeout_seconds=0.5, shows_progress=False)
    assert time.monotonic() - start_time < 50


def test_slow_response_outlasts_the_retry_timeout(cluster_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tickgraph._session.INITIAL_SOCKET_TIMEOUT_SECONDS", RESPONSE_DELAY_SECONDS / 2)
    assert Cluster(cluster_path, retry_timeout_seconds=0).list_runs() == []


def test_request_that_is_never_answered_is_abandoned(cluster_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tickgraph._session.INITIAL_SOCKET_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr("tickgraph._session.SLOW_REQUEST_TIMEOUT_SECONDS", 0.5)
    with pytest.raises(ClusterUnavailableError, match="timed out"):
        Cluster(cluster_path, retry_timeout_seconds=0).list_audit_entries()
