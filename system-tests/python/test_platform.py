"""The launcher under locales and file systems that differ from a developer's."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster_fixtures import REPOSITORY, TIMEOUT_SECONDS

SCENARIO_ARGUMENTS = [
    str(REPOSITORY / "examples/endemic.toml"),
    "--set=ticks=3",
    "--set=model.outputs.transitions=true",
]


def run_launcher(directory: Path, *arguments: str, **variables: str) -> subprocess.CompletedProcess[str]:
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("LC_", "LANG"))}
    return subprocess.run(
        [REPOSITORY / "bin/tickgraph", *arguments],
        cwd=directory,
        env={**environment, **variables},
        capture_output=True,
        errors="replace",
        timeout=TIMEOUT_SECONDS,
        check=False,
    )


@pytest.fixture
def memory_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.mark.parametrize("variables", [{}, {"LC_ALL": "C"}, {"LANG": "C.UTF-8", "LC_TIME": "xx_XX.UTF-8"}])
def test_paths_keep_their_accents(graph_directory: Path, tmp_path: Path, variables: dict[str, str]) -> None:
    directory = tmp_path / "données"
    directory.mkdir()

    result = run_launcher(
        directory, "reference", *SCENARIO_ARGUMENTS, f"--graph={graph_directory}", "--output=résultats", **variables
    )

    assert result.returncode == 0, result.stderr
    assert list(tmp_path.rglob("transitions.parquet")) == [directory / "résultats/transitions.parquet"]


def test_directory_in_another_encoding_is_refused(tmp_path: Path) -> None:
    directory = tmp_path / os.fsdecode("données".encode("latin-1"))
    directory.mkdir()

    result = run_launcher(directory, "graph", "generate", "--people=100", "--shards=1", "--output=graph")

    assert result.returncode == 2
    assert "is not valid in the locale's encoding, UTF-8" in result.stderr
    assert list(tmp_path.rglob("*")) == [directory]


def test_run_needs_neither_a_temporary_directory_nor_a_disk(graph_directory: Path, memory_directory: Path) -> None:
    """No library can be extracted to a directory that does not exist, so this covers a noexec one too."""
    result = run_launcher(
        memory_directory,
        "run",
        *SCENARIO_ARGUMENTS,
        f"--graph={graph_directory}",
        "--output=results",
        TICKGRAPH_JAVA_OPTIONS="-Djava.io.tmpdir=/proc/missing",
    )

    assert result.returncode == 0, result.stderr
    assert (memory_directory / "results/transitions.parquet").exists()


@pytest.mark.parametrize(
    "arguments",
    [
        ["cluster", "start", "--directory=a/b"],
        ["worker", "--config=config.json", "--data-directory=a/b"],
        ["coordinator", "--config=config.json", "--data-directory=a/b"],
    ],
)
def test_data_directory_in_memory_is_refused(memory_directory: Path, arguments: list[str]) -> None:
    result = run_launcher(memory_directory, *arguments)

    assert result.returncode == 2
    assert "a/b is on tmpfs" in result.stderr
    assert not list(memory_directory.iterdir())
