"""The launcher under locales and file systems that differ from a developer's."""

import os
import re
import shutil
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

# As on Lustre without the mount option flock.
LOCKLESS_FCNTL_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>

static int forward_call(const char *name, int descriptor, int command, void *argument) {
    if (command == F_SETLK || command == F_SETLKW) {
        errno = ENOSYS;
        return -1;
    }
    return ((int (*)(int, int, ...)) dlsym(RTLD_NEXT, name))(descriptor, command, argument);
}

int wrap_fcntl(int descriptor, int command, void *argument) __asm__("fcntl");
int wrap_fcntl(int descriptor, int command, void *argument) {
    return forward_call("fcntl", descriptor, command, argument);
}

int wrap_fcntl64(int descriptor, int command, void *argument) __asm__("fcntl64");
int wrap_fcntl64(int descriptor, int command, void *argument) {
    return forward_call("fcntl64", descriptor, command, argument);
}
"""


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


@pytest.mark.parametrize(
    ("mount_commands", "expected_error"),
    [
        ("mount --bind disk data && mount -t tmpfs none data", "data/worker is on tmpfs"),
        ("mount -t tmpfs none data && mount --bind disk data", "config.json"),
    ],
)
def test_only_the_visible_mount_decides_durability(tmp_path: Path, mount_commands: str, expected_error: str) -> None:
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("requires a mount namespace")
    (tmp_path / "disk").mkdir()
    (tmp_path / "data").mkdir()
    script = f'{mount_commands} && exec "$0" worker --config=config.json --data-directory=data/worker'

    result = subprocess.run(
        [*unshare, "sh", "-c", script, REPOSITORY / "bin/tickgraph"],
        cwd=tmp_path,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=False,
    )

    assert expected_error in result.stderr


@pytest.mark.skipif(shutil.which("cc") is None, reason="requires a C compiler")
@pytest.mark.parametrize(
    "arguments",
    [
        ["graph", "generate", "--people=100", "--shards=1", "--output=lockless"],
        ["reference", *SCENARIO_ARGUMENTS, "--graph=input", "--output=lockless"],
        ["run", *SCENARIO_ARGUMENTS, "--graph=input", "--output=lockless"],
        ["cluster", "start", "--directory=lockless"],
    ],
)
def test_error_names_the_file_that_cannot_be_locked(
    graph_directory: Path, tmp_path: Path, arguments: list[str]
) -> None:
    library = tmp_path / "fcntl.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"],
        input=LOCKLESS_FCNTL_SOURCE,
        text=True,
        check=True,
    )
    (tmp_path / "input").symlink_to(graph_directory)

    result = run_launcher(tmp_path, *arguments, LD_PRELOAD=str(library))

    assert result.returncode == 1
    assert re.search("Cannot lock .*lockless/.*: Function not implemented.*mount option flock", result.stderr)
