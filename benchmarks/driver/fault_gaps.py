#!/usr/bin/env python3
"""Prints the commit gap at each fault of main_job.py's trials, from the output directories of all machines."""

import argparse
import itertools
import json
import statistics
from pathlib import Path

# A gap belongs to a fault if it overlaps this interval after it.
WINDOW_SECONDS = 2


def summarize_trial(root: Path, commits_path: Path) -> dict[str, object]:
    commit_times = [float(line.split()[0]) for line in commits_path.read_text().splitlines()]
    gaps_by_kind: dict[str, list[float]] = {}
    for path in root.rglob(f"{commits_path.parent.name}/faults.txt"):
        for time_text, action, name in map(str.split, path.read_text().splitlines()):
            gaps = [
                round(end - start, 2)
                for start, end in itertools.pairwise(commit_times)
                if start - WINDOW_SECONDS < float(time_text) < end
            ]
            if gaps:
                kind = "coordinator" if name.startswith("coordinator-") else action
                gaps_by_kind.setdefault(kind, []).append(max(gaps))
    return {
        kind: {"count": len(gaps), "median_seconds": round(statistics.median(gaps), 2), "max_seconds": max(gaps)}
        for kind, gaps in sorted(gaps_by_kind.items())
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains a copy of each machine's output directory")
    root = parser.parse_args().directory
    for path in sorted(root.rglob("commits.txt")):
        print(json.dumps({"trial": path.parent.name, **summarize_trial(root, path)}))


if __name__ == "__main__":
    main()
