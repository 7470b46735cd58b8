"""Calibration, forecasts and the tables of a sweep."""

import os
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest

from cluster_fixtures import REPOSITORY, TIMEOUT_SECONDS, LocalCluster, run_tickgraph
from tickgraph import Cluster, run_sweep

EXAMPLE_DIRECTORY = REPOSITORY / "examples" / "forecast"


def test_forecast_recovers_a_simulated_epidemic(local_cluster: LocalCluster, cluster: Cluster, tmp_path: Path) -> None:
    graph_directory = tmp_path / "graph"
    run_tickgraph(
        "graph", "generate", "--people=10000", "--profile=regional", "--shards=3", "--output", graph_directory
    )
    (tmp_path / "samples.csv").write_text("model.transmissions.0.probability\n0.011\n")
    (tmp_path / "sweep.toml").write_text(
        f"scenario = '{EXAMPLE_DIRECTORY / 'scenario.toml'}'\nsamples = 'samples.csv'\n"
        "set = { seed = 77, ticks = 62, 'model.start_date' = 2024-01-07 }"
    )
    sweep = run_sweep(tmp_path / "sweep.toml", graph_directory, tmp_path / "truth", cluster=cluster)
    truth = sweep.read_table("weekly_counts_by_region")
    (run_id,) = sweep.read_run_ids()["run_id"]
    assert cluster.get_run(run_id).read_ticks()["new_I"].sum() == truth["new_I"].sum()
    weekly_cases = truth.groupby("date")["new_I"].sum().rename("cases")
    weekly_cases.iloc[:5].to_csv(tmp_path / "observed.csv")

    output = subprocess.check_output(
        [sys.executable, EXAMPLE_DIRECTORY / "forecast.py", "observed.csv", "graph", "forecast.csv", "--fork-count=2"],
        cwd=tmp_path,
        env={
            **os.environ,
            "PYTHONPATH": str(REPOSITORY / "clients" / "python" / "src"),
            "TICKGRAPH_CLUSTER": str(local_cluster.directory / "cluster.json"),
        },
        text=True,
        timeout=TIMEOUT_SECONDS,
    )

    assert float(output.removeprefix("probability=")) == pytest.approx(0.011, rel=0.1)
    forecast = pd.read_csv(tmp_path / "forecast.csv")
    assert forecast.iloc[0, :7].tolist() == ["2024-02-10", "wk inc case", 1, "2024-02-17", 0, "quantile", 0.025]
    assert len(forecast) == truth["region"].nunique() * 4 * 7
    totals = forecast.groupby("output_type_id")["value"].sum().tolist()
    assert totals == sorted(set(totals))
    assert totals[3] == pytest.approx(weekly_cases.iloc[5:].sum(), rel=0.25)
