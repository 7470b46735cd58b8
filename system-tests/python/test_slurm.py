"""The command lines that the Slurm job gives its processes, with stubs for Slurm, the resolver and tickgraph."""

import os
import subprocess
from pathlib import Path

import pytest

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


# Slurm has not noticed that node2 is frozen: its steps hang until `scancel`, or until `timeout` kills their `srun`.
FROZEN_NODE_STUBS = FAILING_STUBS | {
    "srun": "if [[ $* == *--nodelist=node2* ]]; then while [[ -e running ]]; do sleep 0.05; done; exit 1; fi; "
    + STUBS["srun"],
    "timeout": 'if [[ $* == *--nodelist=node2* ]]; then exit 137; fi; shift 2; exec "$@"',
    "tickgraph": """case "$1 $2" in
        "cluster init") echo "$@" >init; touch running ;;
        "cluster bootstrap") ! grep -q node2 init ;;
        "status ") printf "worker machine live\\n%.0s" 1 2 3 4 ;;
        coordinator*) while [[ -e running ]]; do sleep 0.05; done ;;
        run*) touch completed ;;
    esac""",
}


# Logs the commands that concern the run. `restore` needs an archive, and the first job reaches its limit in `wait`.
REQUEUE_STUBS = STUBS | {
    "scontrol": 'if [[ $1 == requeue ]]; then echo "$@" >>commands; else printf "node%s\\n" 1 2 3 4; fi',
    "tickgraph": """[[ $1 =~ ^(run|restore|wait|archive|results)$ ]] && echo "$@" >>commands
    case $1 in
        status) printf "worker machine live\\n%.0s" 1 2 3 4 ;;
        run) echo 7 ;;
        restore) [[ -e archived ]] && echo 1 ;;
        archive) touch archived ;;
        wait) [[ $SLURM_RESTART_COUNT != 0 ]] || { kill -USR1 $PPID; exec sleep 600; } ;;
    esac""",
}


def run_job(tmp_path: Path, stubs: dict[str, str], **slurm_variables: str) -> None:
    stub_directory = tmp_path / "bin"
    stub_directory.mkdir(exist_ok=True)
    for name, body in stubs.items():
        (stub_directory / name).write_text(f"#!/usr/bin/env bash\n{body}\n")
        (stub_directory / name).chmod(0o755)
    environment = os.environ | {
        "PATH": f"{stub_directory}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "1",
        "SLURM_JOB_NODELIST": "node[1-4]",
        "TICKGRAPH_SCRATCH": str(tmp_path),
        **slurm_variables,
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


def test_job_starts_again_without_a_frozen_node_that_slurm_has_not_set_down(tmp_path: Path) -> None:
    run_job(tmp_path, FROZEN_NODE_STUBS)

    assert (tmp_path / "completed").exists()
    assert (tmp_path / "init").read_text().split()[-4:] == [f"--coordinators=node{index}" for index in (1, 3, 4, 5)]


@pytest.mark.parametrize(
    ("slurm_variables", "expected_job_id"),
    [({}, "1"), ({"SLURM_ARRAY_JOB_ID": "1", "SLURM_ARRAY_TASK_ID": "0"}, "1_0")],
)
def test_job_signals_only_its_own_steps(tmp_path: Path, slurm_variables: dict[str, str], expected_job_id: str) -> None:
    # For scancel(1), an array's job id without a task id selects all tasks.
    run_job(tmp_path, FAILING_STUBS | {"scancel": 'echo "$@" >>signals; rm -f running'}, **slurm_variables)

    assert (tmp_path / "signals").read_text().splitlines() == [f"--signal=TERM {expected_job_id}"] * 2


def test_job_binds_all_interfaces_only_where_the_node_name_is_loopback(tmp_path: Path) -> None:
    run_job(tmp_path, STUBS)

    commands = {path.stem: path.read_text() for path in (tmp_path / "results/logs").iterdir()}
    assert len(commands) == 8
    assert all("--data-directory" in command for command in commands.values())
    assert {name for name, command in commands.items() if "--bind 0.0.0.0" in command} == {
        "coordinator-node2",
        "worker-node2",
    }


def test_job_archives_before_its_time_limit_and_continues_when_requeued(tmp_path: Path) -> None:
    with pytest.raises(subprocess.CalledProcessError):
        run_job(tmp_path, REQUEUE_STUBS, SLURM_RESTART_COUNT="0")
    run_job(tmp_path, REQUEUE_STUBS, SLURM_RESTART_COUNT="1")

    assert (tmp_path / "commands").read_text().replace("results/archives/job-1", "URL").splitlines() == [
        "run scenario.toml --graph graph --archive URL --detach",
        "wait 7",
        "archive 7 --to URL",
        "requeue 1",
        "restore URL --archive URL",
        "wait 1",
        "results 1 --output results",
    ]


def test_requeued_job_without_an_archive_starts_the_run(tmp_path: Path) -> None:
    run_job(tmp_path, REQUEUE_STUBS, SLURM_RESTART_COUNT="1")

    commands = [line.split()[0] for line in (tmp_path / "commands").read_text().splitlines()]
    assert commands == ["restore", "run", "wait", "results"]
