"""The archive that bin/build-release creates, unpacked outside the checkout."""

import os
import re
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest

from cluster_fixtures import REPOSITORY, TIMEOUT_SECONDS


def run_program(directory: Path, *command: str | Path) -> str:
    return subprocess.check_output(command, cwd=directory, text=True, timeout=2 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def release_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    archives = list(REPOSITORY.glob("cli/target/tickgraph-*.tar.gz"))
    assert len(archives) == 1, f"Expected one archive, found {archives}. Run bin/build-release."
    directory = tmp_path_factory.mktemp("path with spaces")
    run_program(directory, "tar", "-xzf", archives[0])
    return directory / archives[0].name.removesuffix(".tar.gz")


def test_demo_runs_through_a_symbolic_link(release_directory: Path, tmp_path: Path) -> None:
    (tmp_path / "tickgraph").symlink_to(release_directory / "bin" / "tickgraph")

    assert "matches the reference engine" in run_program(
        tmp_path, "env", "-u", "TICKGRAPH_NO_BUILD", "./tickgraph", "demo"
    )


def test_versions_agree(release_directory: Path) -> None:
    version = release_directory.name.removeprefix("tickgraph-")

    assert run_program(release_directory, "bin/tickgraph", "--version") == f"tickgraph {version}\n"
    assert f"\n## {version}\n" in (release_directory / "CHANGELOG.md").read_text()
    assert f'version = "{version}"' in (release_directory / "clients/python/pyproject.toml").read_text()
    assert "Apache License" in (release_directory / "LICENSE").read_text()


def test_model_compiles_against_the_api_artifact_alone(release_directory: Path) -> None:
    (pom_path,) = release_directory.glob("maven-repository/io/tickgraph/tickgraph-api/*/*.pom")
    pom = ElementTree.parse(pom_path)
    assert pom.find("{*}parent") is None
    assert {dependency.findtext("{*}scope") for dependency in pom.iterfind(".//{*}dependency")} <= {"provided"}

    project = release_directory / "examples" / "custom-model"
    jdk_tools = Path(os.environ["JAVA_HOME"], "bin")
    run_program(
        project,
        jdk_tools / "javac",
        "-cp",
        pom_path.with_suffix(".jar"),
        "-d",
        "target/classes",
        *project.rglob("*.java"),
    )
    run_program(
        project,
        jdk_tools / "jar",
        "-cf",
        "target/adoption.jar",
        "-C",
        "target/classes",
        ".",
        "-C",
        "src/main/resources",
        ".",
    )
    launcher = release_directory / "bin" / "tickgraph"
    run_program(
        project, launcher, "graph", "generate", "--people=20000", "--profile=regional", "--shards=4", "--output=graph"
    )
    (project / "sweep.toml").write_text("scenario = 'scenario.toml'\nreplicates = 2")
    run_program(project, launcher, "sweep", "sweep.toml", "--graph=graph", "--output=results")

    assert re.search("baseline,adopters,final,[1-9]", (project / "results" / "summary.csv").read_text())
