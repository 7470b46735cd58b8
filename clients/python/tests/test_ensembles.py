"""Calibration, forecasts and the tables of a sweep."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from cluster_fixtures import ENDEMIC_SCENARIO, REPOSITORY, TIMEOUT_SECONDS, LocalCluster, run_tickgraph
from tickgraph import Cluster, InvalidInputError, run_sweep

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


def test_ensemble_is_advanced_and_resampled(graph_directory: Path, tmp_path: Path) -> None:
    (tmp_path / "sweep.toml").write_text(
        f"scenario = '{ENDEMIC_SCENARIO}'\nreplicates = 3\nkeep_states = true\n"
        "set = { ticks = 10, 'model.seeds.0.fraction' = 0.02 }"
    )
    first = run_sweep(tmp_path / "sweep.toml", graph_directory, tmp_path / "first", shows_progress=False)
    second = first.advance(5, graph_directory, tmp_path / "second", {"model.transitions.1.dwell.mean": 5})
    samples = pd.DataFrame({"model.transmissions.0.probability": [0.02, 0.02, 0.0]})
    third = second.resample(np.array([2, 2, 0]), samples).advance(7, graph_directory, tmp_path / "third")

    earlier = second.read_ticks().pivot(index="tick", columns="replicate", values="digest")
    later = third.read_ticks().pivot(index="tick", columns="sample", values="digest")
    assert later.head(16).to_numpy().tolist() == earlier[[2, 2, 0]].to_numpy().tolist()
    assert later.loc[22].nunique() == 3
    assert third.read_ticks().query("sample == 2 and tick > 16")["new_E"].sum() == 0
    assert third.read_runs()["member"].tolist() == [2, 2, 0]
    with pytest.raises(TypeError):
        second.resample([True, False, True])
    with pytest.raises(InvalidInputError, match="must differ"):
        second.advance(1, graph_directory, second.directory)
