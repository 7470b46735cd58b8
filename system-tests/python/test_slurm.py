"""The command lines that the Slurm job gives its processes, with stubs for Slurm, the resolver and tickgraph."""

import os
import subprocess
from pathlib import Path

from cluster_fixtures import REPOSITORY, TIMEOUT_SECONDS

STUBS = {
    "scontrol": "printf 'node%s\\n' 1 2 3 4",
    "scancel": "true",
    "stat": "echo ext4",
    "srun": 'while [[ $1 == --* ]]; do shift; done; exec "$@"',
    "getent": 'if [[ $2 == node2 ]]; then echo "127.0.1.1 STREAM $2"; else echo "192.0.2.1 STREAM $2"; fi',
    "tickgraph": 'if [[ $1 == status ]]; then printf "worker machine live\\n%.0s" 1 2 3 4; else echo "$@"; fi',
}


# A coordinator runs until `scancel`. `bootstrap` fails if node2 is a coordinator, and so does the first `status`.
FAILING_STUBS = STUBS | {
    "scontrol": "printf 'node%s\\n' 1 2 3 4 5",
    "scancel": "rm -f running",
    "srun": "if [[ $* == *--nodelist=node2* ]]; then echo $$ >failed; exit 1; fi; " + STUBS["srun"],
    "tickgraph": """case "$1 $2" in
        "cluster init") echo "$@" >init; touch running ;;
        "cluster bootstrap")
            grep -q node2 init || exit 0
            until [[ -s failed && ! -e /proc/$(cat failed) ]]; do sleep 0.05; done
            exit 1 ;;
        "status ") mkdir status 2>/dev/null && exit 1; printf "worker machine live\\n%.0s" 1 2 3 4 ;;
        coordinator*) while [[ -e running ]]; do sleep 0.05; done ;;
        run*) touch completed ;;
    esac""",
}


def run_job(tmp_path: Path, stubs: dict[str, str]) -> None:
    stub_directory = tmp_path / "bin"
    stub_directory.mkdir()
    for name, body in stubs.items():
        (stub_directory / name).write_text(f"#!/usr/bin/env bash\n{body}\n")
        (stub_directory / name).chmod(0o755)
    environment = os.environ | {
        "PATH": f"{stub_directory}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "1",
        "SLURM_JOB_NODELIST": "node[1-4]",
        "TICKGRAPH_SCRATCH": str(tmp_path),
    }

    subprocess.run(
        ["bash", REPOSITORY / "deploy/slurm/run-scenario.sbatch", "scenario.toml", "graph", "results"],
        cwd=tmp_path,
        env=environment,
        check=True,
        timeout=TIMEOUT_SECONDS,
    )


def test_job_survives_the_loss_of_a_coordinator_node_before_bootstrap_and_a_failed_status(tmp_path: Path) -> None:
    run_job(tmp_path, FAILING_STUBS)

    assert (tmp_path / "completed").exists()
    assert (tmp_path / "init").read_text().split()[-4:] == [f"--coordinators=node{index}" for index in (1, 3, 4, 5)]


def test_job_binds_all_interfaces_only_where_the_node_name_is_loopback(tmp_path: Path) -> None:
    run_job(tmp_path, STUBS)

    commands = {path.stem: path.read_text() for path in (tmp_path / "results/logs").iterdir()}
    assert len(commands) == 8
    assert all("--data-directory" in command for command in commands.values())
    assert {name for name, command in commands.items() if "--bind 0.0.0.0" in command} == {
        "coordinator-node2",
        "worker-node2",
    }
