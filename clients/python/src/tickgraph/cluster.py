"""The entry point for work on a cluster."""

import os
import uuid
from collections.abc import Sequence
from typing import Any, Literal
from urllib.parse import quote

from tickgraph._labels import Labels, Priority
from tickgraph._launcher import PathArgument, resolve_path, resolve_url, run_command
from tickgraph._overrides import Overrides, format_overrides
from tickgraph._session import Session
from tickgraph.errors import InvalidInputError
from tickgraph.run import Run, RunStatus


class Cluster:
    """A cluster, given by its cluster.json or that file's directory. The default is $TICKGRAPH_CLUSTER.

    A submission is retried with one request id, so it never starts two runs. Pass your own request_id to extend that
    to a repeated call, such as a notebook cell that is executed again.
    """

    def __init__(self, path: PathArgument | None = None, *, retry_timeout_seconds: int = 30) -> None:
        path = path or os.environ.get("TICKGRAPH_CLUSTER")
        if not path:
            raise InvalidInputError("Pass the path of cluster.json, or set TICKGRAPH_CLUSTER")
        cluster_path = resolve_path(path)
        self._session = Session(
            cluster_path / "cluster.json" if cluster_path.is_dir() else cluster_path, retry_timeout_seconds
        )

    @property
    def command_options(self) -> list[str]:
        """The options that direct a tickgraph command to this cluster."""
        return list(self._session.command_options)

    def get_status(self) -> dict[str, Any]:
        """Returns the leader, coordinators and workers."""
        return dict(self._session.send_request("GET", "cluster"))

    def list_runs(self) -> list[RunStatus]:
        return [RunStatus.from_json(run) for run in self._session.send_request("GET", "runs")]

    def list_audit_entries(self) -> list[dict[str, Any]]:
        """Returns who paused, resumed, reprioritized, cancelled or deleted runs, oldest first."""
        return list(self._session.send_request("GET", "audit-log"))

    def create_token(
        self,
        user: str,
        output_file: PathArgument,
        *,
        role: Literal["reader", "user", "admin"] = "user",
        grants: Sequence[Literal["high-priority", "jars"]] = (),
        archive_prefixes: Sequence[PathArgument] = (),
    ) -> str:
        """Writes a cluster file with a new token for user to output_file, and returns the token's id."""
        # The characters of one path would each be a prefix, among them "/".
        if isinstance(archive_prefixes, str | os.PathLike):
            raise InvalidInputError(f"archive_prefixes must be a list, found {archive_prefixes!r}")
        return run_command(
            [
                "token",
                "create",
                f"--output={resolve_path(output_file)}",
                f"--role={role}",
                *(f"--grant={grant}" for grant in grants),
                *(f"--archive-prefix={resolve_url(prefix)}" for prefix in archive_prefixes),
                *self.command_options,
                "--",
                user,
            ]
        )

    def list_tokens(self) -> list[dict[str, Any]]:
        """Describes the caller's tokens or, for an administrator, all. The tokens themselves are not stored."""
        return list(self._session.send_request("GET", "tokens"))

    def revoke_token(self, token_id: str) -> None:
        self._session.send_request("DELETE", f"tokens/{quote(token_id, safe='')}", is_fenced=True)

    def get_run(self, run_id: int) -> Run:
        run = Run(self._session, int(run_id))
        run.get_status()
        return run

    def upload_graph(self, graph_directory: PathArgument) -> str:
        """Returns the graph id."""
        return run_command(["graph", "upload", str(resolve_path(graph_directory)), *self.command_options])

    def submit_run(
        self,
        scenario_file: PathArgument,
        graph_directory: PathArgument,
        overrides: Overrides | None = None,
        *,
        request_id: str | None = None,
        name: str = "",
        owner: str | None = None,
        priority: Priority = "normal",
        archive_url: PathArgument | None = None,
        archive_interval_seconds: int | None = None,
    ) -> Run:
        """Validates the scenario, uploads what the cluster lacks and queues the run.

        With archive_url, a directory or s3://BUCKET/PREFIX, the run is archived while it continues, and at its end.
        """
        request_id = str(request_id or uuid.uuid4())
        run_id = run_command(
            [
                "run",
                str(resolve_path(scenario_file)),
                f"--graph={resolve_path(graph_directory)}",
                f"--request-id={request_id}",
                "--detach",
                *Labels(name, owner, priority).format_options(),
                *_format_archive_options(archive_url, archive_interval_seconds),
                *(f"--set={override}" for override in format_overrides(overrides)),
                *self.command_options,
            ]
        )
        return Run(self._session, int(run_id), request_id)

    def restore_run(
        self,
        url: PathArgument,
        *,
        is_read_only: bool = False,
        request_id: str | None = None,
        name: str = "",
        owner: str | None = None,
        priority: Priority = "normal",
        archive_url: PathArgument | None = None,
        archive_interval_seconds: int | None = None,
    ) -> Run:
        """Creates a run from the archive at url. An unfinished run continues, unless is_read_only."""
        request_id = str(request_id or uuid.uuid4())
        run_id = run_command(
            [
                "restore",
                resolve_url(url),
                f"--request-id={request_id}",
                *(["--read-only"] if is_read_only else []),
                *Labels(name, owner, priority).format_options(),
                *_format_archive_options(archive_url, archive_interval_seconds),
                *self.command_options,
            ]
        )
        return Run(self._session, int(run_id), request_id)

    def submit_toml(
        self,
        scenario_toml: str,
        graph_id: str,
        overrides: Overrides | None = None,
        *,
        request_id: str | None = None,
        name: str = "",
        owner: str | None = None,
        priority: Priority = "normal",
    ) -> Run:
        """Queues a scenario that refers to no file on an uploaded graph. Does not need the tickgraph command."""
        return Run.submit_request(
            self._session,
            "runs",
            {"scenario_toml": scenario_toml, "graph_id": graph_id, **Labels(name, owner, priority).to_json()},
            overrides,
            request_id,
        )


def _format_archive_options(url: PathArgument | None, interval_seconds: int | None) -> list[str]:
    values_by_option = {"--archive": None if url is None else resolve_url(url), "--archive-interval": interval_seconds}
    return [f"{option}={value}" for option, value in values_by_option.items() if value is not None]
