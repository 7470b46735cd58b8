"""Text ids that look like numbers, formulas or missing values stay text in data frames."""

from pathlib import Path

from cluster_fixtures import TIMEOUT_SECONDS, run_tickgraph
from tickgraph import Cluster

SCENARIO = """
seed = 1
ticks = 3

[model]
name = "epidemic"
states = ["S", "I"]
transmissions = [{ from = "S", to = "I", contact = "I", probability = 1 }]
seeds = [{ tick = 0, state = "I", ids = ["7"] }]
outputs = { transitions = true }
"""


def test_tables_keep_text_ids(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "edges.csv").write_text("source,target\n007,7\n7,NA\nNA,@ann\n")
    (tmp_path / "si.toml").write_text(SCENARIO)
    run_tickgraph("graph", "import", tmp_path / "edges.csv", "--ids", "text", "--output", tmp_path / "graph")

    run = cluster.submit_run(tmp_path / "si.toml", tmp_path / "graph", {"model.seeds.0.ids": ["007"]})
    transitions = run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_table("transitions")

    assert transitions["pid"].tolist() == ["007", "7", "NA", "@ann"]
    assert transitions["contact_pid"].dropna().tolist() == ["007", "7", "NA"]
    assert run.read_state(3)["id"].tolist() == ["007", "7", "@ann", "NA"]
