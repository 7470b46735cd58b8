"""Fits the transmission probability to weekly cases, then forecasts four weeks by region.

Usage, with $TICKGRAPH_CLUSTER set: python forecast.py observed.csv graph forecast.csv

observed.csv has the columns date, the last day of each consecutive week, and cases. The epidemic starts with its first
week. The graph needs the attribute region.
"""

import argparse
from pathlib import Path

import pandas as pd
from scipy.optimize import minimize_scalar

from tickgraph import Cluster, Run

SCENARIO_PATH = Path(__file__).with_name("scenario.toml")
PROBABILITY_BOUNDS = (0.001, 0.05)
BEST_RUN_COUNT = 3
HORIZON_WEEKS = 4
QUANTILE_LEVELS = [0.025, 0.1, 0.25, 0.5, 0.75, 0.9, 0.975]
WEEK = pd.Timedelta(weeks=1)


def fit_probability(cluster: Cluster, graph_id: str, observed: pd.DataFrame) -> list[tuple[float, Run]]:
    """Returns each probability that the optimizer tried with its run, best first."""
    start_date = observed["date"].iloc[0] - pd.Timedelta(days=6)
    trials: list[tuple[float, float, Run]] = []

    def compute_loss(probability: float) -> float:
        overrides = {
            "ticks": 7 * len(observed) - 1,
            "model.start_date": start_date,
            "model.transmissions.0.probability": probability,
        }
        run = cluster.submit_toml(SCENARIO_PATH.read_text(encoding="utf-8"), graph_id, overrides)
        ticks = run.wait_for_completion(shows_progress=False).read_ticks()
        weekly_cases = ticks.groupby(ticks["tick"] // 7)["new_I"].sum().to_numpy()
        # Square roots give Poisson counts about equal variances.
        loss = float(((weekly_cases**0.5 - observed["cases"].to_numpy() ** 0.5) ** 2).sum())
        trials.append((loss, probability, run))
        return loss

    minimize_scalar(compute_loss, bounds=PROBABILITY_BOUNDS, method="bounded", options={"xatol": 2e-4})
    return [(probability, run) for _, probability, run in sorted(trials, key=lambda trial: trial[0])]


def compute_forecast(runs: list[Run], observed: pd.DataFrame, fork_count: int) -> pd.DataFrame:
    """Continues each run with fork_count new seeds, and returns quantiles in the hubverse layout."""
    fork_tick = 7 * len(observed) - 1
    forks = [
        run.fork_at_tick(fork_tick, {"seed": seed, "ticks": fork_tick + 7 * HORIZON_WEEKS})
        for seed, run in enumerate(runs * fork_count, start=1000)
    ]
    tables = [fork.wait_for_completion(shows_progress=False).read_table("weekly_counts_by_region") for fork in forks]
    cases = pd.concat(
        [table[table["tick"] > fork_tick].set_index(["region", "date"])["new_I"] for table in tables], axis="columns"
    )
    quantiles = pd.concat(
        cases.quantile(level, axis="columns").rename("value").reset_index().assign(level=level)
        for level in QUANTILE_LEVELS
    ).sort_values(["region", "date", "level"], ignore_index=True)
    reference_date = observed["date"].iloc[-1]
    return pd.DataFrame(
        {
            "reference_date": reference_date,
            "target": "wk inc case",
            "horizon": (pd.to_datetime(quantiles["date"]) - reference_date) // WEEK,
            "target_end_date": quantiles["date"],
            "location": quantiles["region"],
            "output_type": "quantile",
            "output_type_id": quantiles["level"],
            "value": quantiles["value"],
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("observed_file", type=Path)
    parser.add_argument("graph_directory", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--fork-count", type=int, default=20, help="forks of each of the best runs")
    arguments = parser.parse_args()
    observed = pd.read_csv(arguments.observed_file, parse_dates=["date"]).sort_values("date")
    if observed.empty or observed["date"].diff().iloc[1:].ne(WEEK).any() or not observed["cases"].ge(0).all():
        parser.error(f"{arguments.observed_file}: expected consecutive weeks, each with a non-negative number of cases")

    cluster = Cluster()
    trials = fit_probability(cluster, cluster.upload_graph(arguments.graph_directory), observed)
    print(f"probability={trials[0][0]}")
    best_runs = [run for _, run in trials[:BEST_RUN_COUNT]]
    compute_forecast(best_runs, observed, arguments.fork_count).to_csv(arguments.output_file, index=False)


if __name__ == "__main__":
    main()
