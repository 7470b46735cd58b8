"""Runs a sweep file and reads its tables."""

import dataclasses
from pathlib import Path

import pandas as pd

from tickgraph._labels import Labels, Priority
from tickgraph._launcher import PathArgument, resolve_path, run_command
from tickgraph._tables import read_result_file
from tickgraph.cluster import Cluster


@dataclasses.dataclass(frozen=True)
class SweepResults:
    """The output directory of a completed sweep."""

    directory: Path

    @property
    def report_path(self) -> Path:
        return self.directory / "report.html"

    def read_ticks(self) -> pd.DataFrame:
        """Returns a row per run and tick."""
        return read_result_file(self.directory / "sweep.json", "sweep.csv")

    def read_runs(self) -> pd.DataFrame:
        """Returns a row per run, with its fork tick and its directory."""
        return read_result_file(self.directory / "sweep.json", "runs.csv")

    def read_table(self, name: str) -> pd.DataFrame:
        """Returns the rows of an output table from all runs."""
        return read_result_file(self.directory / "sweep.json", f"sweep-{name}.csv")

    def read_run_ids(self) -> pd.DataFrame:
        """Returns the rows of read_runs() that are on the cluster, with their run_id."""
        return self.read_runs().merge(pd.read_csv(self.directory / "cluster-runs.csv"), on="directory")

    def read_summary(self) -> pd.DataFrame:
        """Returns a row per scenario, counter and outcome, with quantiles and paired differences."""
        return read_result_file(self.directory / "sweep.json", "summary.csv")


def run_sweep(
    sweep_file: PathArgument,
    graph_directory: PathArgument,
    output_directory: PathArgument,
    *,
    cluster: Cluster | None = None,
    shows_progress: bool = True,
    name: str = "",
    owner: str | None = None,
    priority: Priority = "normal",
) -> SweepResults:
    """Executes the runs that output_directory lacks, on cluster or else on this machine."""
    directory = resolve_path(output_directory)
    arguments = [
        "sweep",
        str(resolve_path(sweep_file)),
        f"--graph={resolve_path(graph_directory)}",
        f"--output={directory}",
        *Labels(name, owner, priority).format_options(),
    ]
    run_command(arguments + (cluster.command_options if cluster else []), shows_progress=shows_progress)
    return SweepResults(directory)
