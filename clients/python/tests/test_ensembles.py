"""Calibration, forecasts and the tables of a sweep."""

import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from cluster_fixtures import ENDEMIC_SCENARIO, REPOSITORY, run_tickgraph
from tickgraph import Cluster, InvalidInputError, run_calibration, run_sweep

EXAMPLE_DIRECTORY = REPOSITORY / "examples" / "forecast"


def test_forecast_recovers_a_simulated_epidemic(cluster: Cluster, tmp_path: Path) -> None:
    graph_directory = tmp_path / "graph"
    run_tickgraph(
        "graph", "generate", "--people=10000", "--profile=regional", "--shards=3", "--output", graph_directory
    )
    study = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "forecast")
    (study / "truth.toml").write_text("scenario = 'scenario.toml'\nset = { seed = 77 }")
    sweep = run_sweep(study / "truth.toml", graph_directory, study / "truth", cluster=cluster)
    truth = sweep.read_table("weekly")
    (run_id,) = sweep.read_run_ids()["run_id"]
    assert cluster.get_run(run_id).read_ticks()["new_H"].sum() == truth["new_H"].sum()
    observed = truth[truth["tick"] < 35].rename(columns={"new_H": "admissions"})
    observed.to_csv(study / "admissions.csv")

    fit = run_calibration(study / "fit.toml", graph_directory, study / "fit")
    projection = run_sweep(study / "projection.toml", graph_directory, study / "round")

    probability = fit.read_marginals().set_index("key").loc["model.transmissions.0.probability"]
    assert probability["median"] == pytest.approx(0.011, rel=0.1)
    assert fit.read_posterior()["seed"].tolist() == projection.read_runs().query("scenario == 'open'")["seed"].tolist()
    assert fit.read_fit()["observed"].sum() == observed["admissions"].sum()
    assert projection.read_group_summary()["region"].nunique() == truth["region"].nunique()
    medians = projection.read_hub_table().query(
        "scenario_id == 'open' and location == 'all' and output_type == 'quantile' and output_type_id == 0.5"
    )
    assert medians["horizon"].tolist() == [1, 2, 3, 4]
    assert medians["value"].sum() == pytest.approx(truth.query("tick >= 35")["new_H"].sum(), rel=0.25)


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
