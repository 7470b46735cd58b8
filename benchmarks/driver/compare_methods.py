#!/usr/bin/env python3
"""Runs a scenario with both transmission methods for many seeds, and compares the distributions of each counter.

It prints how many statistics it compared, and those with the largest z scores of the means and of the variances.
"""

import argparse
import csv
import json
import math
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from measure import DEFAULT_LAUNCHER

METHODS = ("per_tick", "event")
KEY_COLUMNS = {"scenario", "replicate", "seed", "tick", "digest", "date"}
PERIOD_COUNT = 4


def run_sweep(arguments: argparse.Namespace, directory: Path) -> Path:
    lines = [
        f"scenario = {json.dumps(str(arguments.scenario.resolve()))}",
        f"replicates = {arguments.seeds}",
        "[set]",
        'verify = "sampled"',
        *arguments.set,
    ]
    for method in METHODS:
        lines += ["[[scenarios]]", f'name = "{method}"', f'set."model.transmission_method" = "{method}"']
    sweep_path = directory / "methods.toml"
    sweep_path.write_text("\n".join(lines) + "\n")
    output = directory / "output"
    subprocess.run(
        [arguments.launcher, "sweep", sweep_path, "--graph", arguments.graph, "--output", output],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    return output / "sweep.csv"


def read_statistics(path: Path) -> dict[str, dict[str, list[float]]]:
    """Returns, by statistic and method, a value per seed: each counter's peak, and its sum in each part of the run."""
    series: dict[tuple[str, str, str], list[int]] = defaultdict(list)
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            for counter in row.keys() - KEY_COLUMNS:
                series[counter, row["scenario"], row["replicate"]].append(int(row[counter]))
    values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for (counter, method, _), counts in sorted(series.items()):
        values[f"peak of {counter}"][method].append(max(counts))
        for period in range(PERIOD_COUNT):
            part = counts[len(counts) * period // PERIOD_COUNT : len(counts) * (period + 1) // PERIOD_COUNT]
            values[f"{counter} in quarter {period + 1}"][method].append(sum(part))
    return values


def compute_z_score(first: list[float], second: list[float]) -> float:
    """Pairs the runs by seed, since both methods seed the same people."""
    differences = [right - left for left, right in zip(first, second, strict=True)]
    error = statistics.stdev(differences) / math.sqrt(len(differences))
    return statistics.fmean(differences) / error if error else 0


def compute_squared_deviations(values: list[float]) -> list[float]:
    mean = statistics.fmean(values)
    return [(value - mean) ** 2 for value in values]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--graph", type=Path, required=True)
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="of the sweep's table 'set'")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        values = read_statistics(run_sweep(arguments, Path(directory)))
    pairs = {
        name: [by_method[method] for method in METHODS]
        for name, by_method in values.items()
        if any(len(set(column)) > 1 for column in by_method.values())
    }
    for subject, scores in (
        ("means", {name: compute_z_score(*pair) for name, pair in pairs.items()}),
        ("variances", {name: compute_z_score(*map(compute_squared_deviations, pair)) for name, pair in pairs.items()}),
    ):
        name = max(scores, key=lambda key: abs(scores[key]))
        root_mean_square = math.sqrt(statistics.fmean(score**2 for score in scores.values()))
        print(
            f"{len(scores)} {subject}: root mean square z={root_mean_square:.2f}, largest z={scores[name]:.2f} ({name})"
        )


if __name__ == "__main__":
    main()
