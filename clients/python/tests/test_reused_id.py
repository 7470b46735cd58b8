"""A run id that a restored cluster has given to another run."""

import dataclasses
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import pytest

from tickgraph import Cluster, Run, RunFailedError, RunStatus

SCENARIO = """
ticks = 3
[model]
name = "epidemic"
states = ["S", "I"]
transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.05 }]
seeds = [{ state = "I", count = 10 }]
outputs = { transitions = true }
"""


@pytest.mark.parametrize("key", ["request_id", "submitted_at"])
def test_wait_fails_if_the_run_id_is_reused(key: str) -> None:
    status = dict.fromkeys([field.name for field in dataclasses.fields(RunStatus)], -1) | {"submitted_at": "first"}
    session = mock.Mock()
    session.send_request.side_effect = [status, status | {key: "second", "state": "COMPLETED"}]
    run = Run.submit_request(session, "runs", {}, None, None)

    with pytest.raises(RunFailedError, match="belongs to another run"):
        run.wait_for_completion(shows_progress=False)


@pytest.mark.parametrize("key", ["request_id", "submitted_at"])
def test_no_method_reads_or_changes_the_run_that_reuses_the_id(
    key: str, cluster: Cluster, graph_directory: Path, tmp_path: Path
) -> None:
    other_run = cluster.submit_toml(SCENARIO, cluster.upload_graph(graph_directory))
    other_run.wait_for_completion(shows_progress=False)
    run = Run(cluster._session, other_run.run_id)
    run._submission = {key: "of the undone run"}

    methods: list[Callable[[], object]] = [
        run.read_ticks,
        run.read_events,
        run.pause_run,
        run.cancel_run,
        run.delete_run,
        lambda: run.fork_at_tick(1),
        lambda: run.read_state(1),
        lambda: run.read_table("transitions", file_format="csv"),
        lambda: run.download_results(tmp_path),
    ]
    for method in methods:
        with pytest.raises(RunFailedError, match="belongs to another run"):
            method()

    assert not other_run.read_table("transitions", file_format="csv").empty
    other_run.delete_run()
