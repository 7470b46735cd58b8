"""Runs a sweep file and reads its tables."""

import dataclasses
import operator
import os
from collections.abc import Iterable
from pathlib import Path
from typing import SupportsIndex

import pandas as pd

from tickgraph._labels import Labels, Priority
from tickgraph._launcher import PathArgument, resolve_path
from tickgraph._overrides import Overrides, format_overrides
from tickgraph._study import run_study
from tickgraph._tables import read_result_file
from tickgraph.cluster import Cluster
from tickgraph.errors import InvalidInputError

CONTINUATION_FILE_NAME = "continuation.toml"
SAMPLES_FILE_NAME = "continuation-samples.csv"
GENERATED_FILE_HEADER = "# Written by advance() of the Python client."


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

    def read_group_summary(self) -> pd.DataFrame:
        """Like read_summary(), with a row per group of the sweep's report_by."""
        return read_result_file(self.directory / "sweep.json", "summary-by-group.csv")

    def read_hub_table(self) -> pd.DataFrame:
        """Returns the hubverse quantiles and samples that the sweep's [hub] describes."""
        return read_result_file(self.directory / "sweep.json", "hub.csv")

    def resample(self, members: Iterable[SupportsIndex], samples: pd.DataFrame | None = None) -> "Ensemble":
        """Selects rows of read_runs() by position, with repetitions. Each gets a new seed, and its row of samples."""
        indexes = tuple(members)
        if any(isinstance(index, bool) for index in indexes):
            raise TypeError("members must be row positions, not a Boolean mask")
        return Ensemble(self.directory, tuple(map(operator.index, indexes)), samples)

    def advance(
        self,
        tick_count: int,
        graph_directory: PathArgument,
        output_directory: PathArgument,
        overrides: Overrides | None = None,
        *,
        executes_jar: bool = False,
        shows_progress: bool = True,
    ) -> "SweepResults":
        """Continues every run for tick_count ticks on this machine, and keeps the final states."""
        return Ensemble(self.directory).advance(
            tick_count,
            graph_directory,
            output_directory,
            overrides,
            executes_jar=executes_jar,
            shows_progress=shows_progress,
        )


@dataclasses.dataclass(frozen=True, eq=False)
class Ensemble:
    """The runs of the sweep in directory that are to be continued: members, or all."""

    directory: Path
    members: tuple[int, ...] | None = None
    samples: pd.DataFrame | None = None

    def advance(
        self,
        tick_count: int,
        graph_directory: PathArgument,
        output_directory: PathArgument,
        overrides: Overrides | None = None,
        *,
        executes_jar: bool = False,
        shows_progress: bool = True,
    ) -> SweepResults:
        """Writes a sweep file to output_directory, and runs it. Relative paths in overrides start at that directory."""
        directory = resolve_path(output_directory)
        settings: dict[str, object] = {
            "continue_from": os.path.relpath(resolve_path(self.directory).resolve(), directory.resolve()),
            "added_ticks": tick_count,
            "keep_states": True,
            "execute_jar": executes_jar,
            "set": dict(overrides or {}),
        }
        if settings["continue_from"] == os.curdir:
            raise InvalidInputError(f"output_directory must differ from the continued sweep's, {directory}")
        if self.members is not None:
            settings["members"] = self.members
        if self.samples is not None:
            settings["samples"] = SAMPLES_FILE_NAME
        text = "\n".join([GENERATED_FILE_HEADER, *format_overrides(settings), ""])
        sweep_file = directory / CONTINUATION_FILE_NAME
        _check_generated(sweep_file, directory / SAMPLES_FILE_NAME)
        directory.mkdir(parents=True, exist_ok=True)
        sweep_file.write_text(text, encoding="utf-8")
        if self.samples is not None:
            self.samples.to_csv(directory / SAMPLES_FILE_NAME, index=False)
        return run_sweep(sweep_file, graph_directory, directory, shows_progress=shows_progress)


def _check_generated(sweep_file: Path, samples_file: Path) -> None:
    """Refuses to replace a file of the user."""
    is_generated = sweep_file.exists() and sweep_file.read_bytes().startswith(GENERATED_FILE_HEADER.encode())
    for file in (sweep_file, samples_file):
        if file.exists() and not is_generated:
            raise InvalidInputError(f"advance would replace {file}. Choose another output_directory")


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
    labels = Labels(name, owner, priority)
    return SweepResults(
        run_study("sweep", sweep_file, graph_directory, output_directory, cluster, labels, shows_progress)
    )
