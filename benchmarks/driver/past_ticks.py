"""Times the commands that recompute a past tick of a completed run."""

import subprocess
import time
from pathlib import Path
from typing import Any

from cluster_api import call_api, read_cluster, watch_run
from measure import CLI_POLL_SECONDS


def measure_export(launcher: Path, cluster_path: Path, run_id: str, tick: int, output_path: Path) -> float:
    """Returns the seconds until the CSV file is complete."""
    start_time = time.monotonic()
    subprocess.check_call(
        [launcher, "export", run_id, f"--tick={tick}", f"--output={output_path}", f"--cluster={cluster_path}"]
    )
    seconds = time.monotonic() - start_time
    output_path.unlink()
    return seconds


def measure_fork(launcher: Path, cluster_path: Path, run_id: str, tick: int) -> float:
    """Returns the seconds until the fork has committed a tick of its own."""
    cluster = read_cluster(cluster_path)
    start_time = time.monotonic()
    fork_id = subprocess.check_output(
        [launcher, "fork", run_id, f"--tick={tick}", f"--cluster={cluster_path}"], text=True
    ).strip()
    for answer_time, status in watch_run(cluster, fork_id, CLI_POLL_SECONDS):
        if status["committed_tick"] > tick:
            call_api(cluster, "POST", f"runs/{fork_id}/cancel")
            call_api(cluster, "DELETE", f"runs/{fork_id}")
            return answer_time - start_time
    raise RuntimeError(f"Fork {fork_id} ended without committing tick {tick + 1}")


def measure_past_ticks(
    launcher: Path, cluster_path: Path, run_id: str, ticks: list[int], output_directory: Path
) -> dict[str, Any]:
    """Exports and forks the ticks in turn, latest first, so that none starts from another's snapshot."""
    ordered_ticks = sorted(ticks, reverse=True)
    export_seconds, fork_seconds = {}, {}
    for index, tick in enumerate(ordered_ticks):
        if index % 2 == 0:
            output_path = output_directory / "state.csv"
            export_seconds[tick] = round(measure_export(launcher, cluster_path, run_id, tick, output_path), 1)
        else:
            fork_seconds[tick] = round(measure_fork(launcher, cluster_path, run_id, tick), 1)
    return {"export_seconds_by_tick": export_seconds, "fork_seconds_by_tick": fork_seconds}
