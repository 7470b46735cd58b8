"""Archiving and restoring through the client."""

from pathlib import Path

import pandas as pd
import pytest

from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS
from tickgraph import Cluster, InvalidInputError, Run


def test_restores_a_deleted_run(cluster: Cluster, graph_directory: Path, tmp_path: Path) -> None:
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 30}, archive_url=tmp_path / "archive")
    status = run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).get_status()
    assert status.archived_tick == 30
    assert [(archive.url, archive.interval_seconds) for archive in status.archives] == [(f"{tmp_path}/archive", 60)]
    expected_ticks = run.read_ticks()
    run.delete_run()

    restored = cluster.restore_run(tmp_path / "archive", name="again")

    status = restored.get_status()
    assert (status.state, status.name, status.restored_from) == ("COMPLETED", "again", f"{tmp_path}/archive")
    pd.testing.assert_frame_equal(restored.read_ticks(), expected_ticks)


def test_restores_an_unfinished_run_read_only(cluster: Cluster, active_run: Run, tmp_path: Path) -> None:
    with pytest.raises(InvalidInputError, match="holds no archive"):
        cluster.restore_run(tmp_path)

    archived_tick = active_run.write_archive(tmp_path).archived_tick
    status = cluster.restore_run(tmp_path, is_read_only=True).get_status()

    assert (status.state, status.committed_tick) == ("CANCELLED", archived_tick)
    assert 0 <= archived_tick <= active_run.get_status().verified_tick
