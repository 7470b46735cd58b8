"""The dashboard of a coordinator that uses TLS, because its host is a name. It listens only on loopback."""

import json
import socket
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from browser_fixtures import TLS_HOST_NAME, Page
from cluster_fixtures import TIMEOUT_SECONDS, run_tickgraph, wait_until

# Below the ports of 'tickgraph cluster start' and the ephemeral ones. A coordinator takes three.
FIRST_PORTS = range(9000, 9900, 3)


def find_free_ports() -> int:
    for first_port in FIRST_PORTS:
        with suppress(OSError), ExitStack() as sockets:
            for port in range(first_port, first_port + FIRST_PORTS.step):
                sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    pytest.fail(f"No free ports in {FIRST_PORTS}")


@pytest.fixture
def config_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    """The files of a running cluster with one coordinator."""
    (tmp_path / "hosts").write_text(f"127.0.0.1 {TLS_HOST_NAME} localhost {socket.gethostname()}\n")
    monkeypatch.setenv("TICKGRAPH_JAVA_OPTIONS", f"-Djdk.net.hosts.file={tmp_path / 'hosts'}")
    directory = tmp_path / "config"
    run_tickgraph("cluster", "init", "--directory", directory, "--coordinators", f"{TLS_HOST_NAME}:{find_free_ports()}")
    config_option = f"--config={directory / 'process-config.json'}"
    options = [config_option, f"--data-directory={tmp_path / 'data'}", "--name=coordinator-1", "--bind=127.0.0.1"]
    with subprocess.Popen(["tickgraph", "coordinator", *options]) as coordinator:
        try:
            run_tickgraph("cluster", "bootstrap", config_option, "--timeout", TIMEOUT_SECONDS)
            yield directory
        finally:
            coordinator.kill()


def test_page_works_over_https(blank_page: Page, config_directory: Path) -> None:
    cluster_file = json.loads((config_directory / "cluster.json").read_bytes())
    [url] = cluster_file["api_urls"]
    assert url.startswith("https://")
    page = blank_page
    # Chromium has no option that adds a certificate authority, so Python verifies the certificate below.
    page.browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    wait_until(lambda: verify_certificate(url, config_directory / "ca.pem"))

    page.browser.get(url)
    page.submit_token(cluster_file["token"])

    page.wait_for_text("cluster-summary", "1 of 1 coordinator live")
    page.wait_for_text("no-run", "No runs")
    assert [message for message in page.list_console_messages() if "status of 503" not in message] == []


def verify_certificate(url: str, ca_file: Path) -> bool:
    """Returns False if the coordinator does not listen yet, and raises if its certificate is invalid."""
    context = ssl.create_default_context(cafile=ca_file)
    with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", urlsplit(url).port)) as connection:
        context.wrap_socket(connection, server_hostname=TLS_HOST_NAME).close()
        return True
    return False
