"""Runs a fit file and reads its posterior."""

import dataclasses
from pathlib import Path

import pandas as pd

from tickgraph._labels import Labels, Priority
from tickgraph._launcher import PathArgument
from tickgraph._study import run_study
from tickgraph._tables import read_result_file
from tickgraph.cluster import Cluster


@dataclasses.dataclass(frozen=True)
class CalibrationResults:
    """The output directory of a completed calibration."""

    directory: Path

    @property
    def report_path(self) -> Path:
        return self.directory / "report.html"

    def read_posterior(self) -> pd.DataFrame:
        """Returns a row per sample, with its seed and a column per key."""
        return read_result_file(self.directory / "calibration.json", "posterior.csv")

    def read_marginals(self) -> pd.DataFrame:
        """Returns a row per key, with its mean, standard deviation and quantiles."""
        return read_result_file(self.directory / "calibration.json", "marginals.csv")

    def read_fit(self) -> pd.DataFrame:
        """Returns a row per observed value, with the quantiles of the posterior's runs."""
        return read_result_file(self.directory / "calibration.json", "fit.csv")


def run_calibration(
    fit_file: PathArgument,
    graph_directory: PathArgument,
    output_directory: PathArgument,
    *,
    cluster: Cluster | None = None,
    shows_progress: bool = True,
    name: str = "",
    owner: str | None = None,
    priority: Priority = "normal",
) -> CalibrationResults:
    """Executes the generations that output_directory lacks, on cluster or else on this machine."""
    labels = Labels(name, owner, priority)
    return CalibrationResults(
        run_study("calibrate", fit_file, graph_directory, output_directory, cluster, labels, shows_progress)
    )
