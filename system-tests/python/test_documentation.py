"""Executes the examples in docs/."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from cluster_fixtures import REPOSITORY, TIMEOUT_SECONDS, LocalCluster, run_tickgraph


def read_code_blocks(page_name: str, language: str) -> list[str]:
    blocks = re.findall(
        rf"^```{language}\n(.*?)^```", (REPOSITORY / "docs" / page_name).read_text(), re.DOTALL | re.MULTILINE
    )
    assert blocks, f"{page_name} has no {language} block"
    return blocks


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "examples").symlink_to(REPOSITORY / "examples")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


def test_tutorial_prints_the_documented_output() -> None:
    script = "".join(read_code_blocks("tutorial.md", "sh"))
    try:
        output = subprocess.check_output(
            ["bash", "-euo", "pipefail", "-c", script], text=True, timeout=3 * TIMEOUT_SECONDS
        )
    finally:
        run_tickgraph("cluster", "stop", "--directory", "cluster")

    for expected_output in read_code_blocks("tutorial.md", "text"):
        assert expected_output in output, f"The commands of docs/tutorial.md printed:\n{output}"
    assert "20 of 20 replicates were forked" in Path("study/report.html").read_text()


def test_python_examples_run(local_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    run_tickgraph("graph", "generate", "--people=20000", "--profile=regional", "--shards=4", "--output=graph")
    monkeypatch.setenv("TICKGRAPH_CLUSTER", str(local_cluster.directory))
    variables: dict[str, float] = {}

    exec("".join(read_code_blocks("python-client.md", "python")), variables)

    assert variables["peak_reduction"] > 0
