"""Requests to the HTTP API, with failover between coordinators."""

import http.client
import ipaddress
import json
import math
import ssl
import time
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import SplitResult, quote, urlencode, urlsplit

from tickgraph._labels import get_login_name
from tickgraph._table_reader import TableReader
from tickgraph.errors import ClusterUnavailableError, InvalidInputError, RunFailedError, TickgraphError

INITIAL_SOCKET_TIMEOUT_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 2.0
# Replaces the retry timeout while a coordinator answers probes, but has not yet answered the request.
SLOW_REQUEST_TIMEOUT_SECONDS = 1800.0
RETRY_DELAY_SECONDS = 0.2
RETRYABLE_STATUSES = frozenset({408, 502, 503, 504})
INVALID_INPUT_STATUSES = frozenset({400, 401, 403, 404, 409, 413})


class Session:
    """Repeats a request on one coordinator after another. Uses no proxy and follows no redirect. Thread-safe."""

    def __init__(self, cluster_path: Path, retry_timeout_seconds: float) -> None:
        self._retry_timeout_seconds = retry_timeout_seconds
        self._preferred_index = 0
        self._vertex_counts_by_graph_id: dict[str, int] = {}
        self.command_options = (f"--cluster={cluster_path}", f"--retry-timeout={math.ceil(retry_timeout_seconds)}")
        self.table_reader = TableReader(self.command_options)
        try:
            cluster = json.loads(cluster_path.read_bytes())
            self._urls = [_parse_secure_url(url) for url in cluster["api_urls"]]
            self._headers = {"Authorization": "Bearer " + cluster["token"], "Content-Type": "application/json"}
            self._tls_context = ssl.create_default_context(cadata=cluster.get("ca_certificate"))
        except KeyError as error:
            raise InvalidInputError(f"The cluster file {cluster_path} has no key {error}") from None
        except (OSError, ValueError, TypeError) as error:
            raise InvalidInputError(f"Cannot read the cluster file {cluster_path}: {error}") from None
        if not self._urls:
            raise InvalidInputError(f"The cluster file {cluster_path} has no entry in api_urls")

    def send_request(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        parameters: dict[str, str] | None = None,
        is_fenced: bool = False,
        deadline: float = math.inf,
    ) -> Any:
        """Returns the parsed response to an idempotent request.

        With is_fenced, each attempt carries the commit-log sequence, so an abandoned one cannot undo a later change.
        Once time.monotonic() has passed deadline, no coordinator is tried a second time.
        """
        start_time = time.monotonic()
        failures_by_url: dict[str, str] = {}
        while True:
            # The timeout grows because the cause may be a slow request rather than a stopped coordinator.
            now = time.monotonic()
            growth_seconds = min((now - start_time) / 2, max(0, deadline - now) / len(self._urls))
            socket_timeout_seconds = INITIAL_SOCKET_TIMEOUT_SECONDS + growth_seconds
            timed_out_urls = []
            for index in range(self._preferred_index, self._preferred_index + len(self._urls)):
                url = self._urls[index % len(self._urls)]
                try:
                    with closing(self._create_connection(url, socket_timeout_seconds)) as connection:
                        values = ({} if method == "GET" else {"user": get_login_name()}) | (parameters or {})
                        if is_fenced:
                            values["sequence"] = self._exchange_json(connection, "GET", "/health/ready")["sequence"]
                        query = f"?{urlencode(values, quote_via=quote)}" if values else ""
                        response = self._exchange_json(connection, method, f"/api/v1/{path}{query}", body)
                except (OSError, http.client.HTTPException) as error:
                    failures_by_url[url.geturl()] = str(error)
                    if isinstance(error, TimeoutError):
                        timed_out_urls.append(url)
                else:
                    self._preferred_index = index % len(self._urls)
                    return response
            elapsed_seconds = time.monotonic() - start_time
            if time.monotonic() >= deadline or (
                elapsed_seconds >= self._retry_timeout_seconds
                and (elapsed_seconds >= SLOW_REQUEST_TIMEOUT_SECONDS or not any(map(self._is_live, timed_out_urls)))
            ):
                raise ClusterUnavailableError(
                    f"No coordinator completed {method} {path} within {elapsed_seconds:.0f} s:"
                    + "".join(f"\n  {address}: {failure}" for address, failure in failures_by_url.items())
                )
            time.sleep(RETRY_DELAY_SECONDS)

    def count_vertices(self, graph_id: str) -> int:
        if graph_id not in self._vertex_counts_by_graph_id:
            self._vertex_counts_by_graph_id[graph_id] = self.send_request("GET", f"graphs/{graph_id}")["vertex_count"]
        return self._vertex_counts_by_graph_id[graph_id]

    def _is_live(self, url: SplitResult) -> bool:
        try:
            with closing(self._create_connection(url, PROBE_TIMEOUT_SECONDS)) as connection:
                self._exchange_json(connection, "GET", "/health/live")
        except (OSError, http.client.HTTPException):
            return False
        return True

    def _create_connection(self, url: SplitResult, timeout_seconds: float) -> http.client.HTTPConnection:
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=timeout_seconds, context=self._tls_context)
        return http.client.HTTPConnection(url.netloc, timeout=timeout_seconds)

    def _exchange_json(
        self, connection: http.client.HTTPConnection, method: str, path: str, body: object = None
    ) -> Any:
        connection.request(method, path, None if body is None else json.dumps(body), self._headers)
        response = connection.getresponse()
        content = response.read()
        try:
            parsed = json.loads(content) if response.status != http.client.NO_CONTENT else {}
        except ValueError:
            raise ConnectionError(f"HTTP status {response.status} with a body that is not JSON") from None
        if response.status < http.client.MULTIPLE_CHOICES:
            return parsed
        message = parsed.get("error", f"HTTP status {response.status}")
        if response.status in RETRYABLE_STATUSES:
            raise ConnectionError(message)
        if response.status == http.client.PRECONDITION_FAILED:
            raise RunFailedError(message)
        raise InvalidInputError(message) if response.status in INVALID_INPUT_STATUSES else TickgraphError(message)


def _parse_secure_url(text: str) -> SplitResult:
    """Refuses a URL that would send the token unencrypted to another machine."""
    url = urlsplit(text)
    if url.hostname and (url.scheme == "https" or (url.scheme == "http" and _is_loopback(url.hostname))):
        return url
    raise ValueError(f"expected https://HOST:PORT, or http://HOST:PORT for a loopback address, found {text!r}")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
