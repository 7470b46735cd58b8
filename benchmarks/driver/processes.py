"""Starts and kills the processes of a cluster: those of one real machine, or all those of a local cluster."""

import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster_api import read_cluster
from faults import send_signal


class MachineProcesses:
    """The coordinator or the workers of this machine."""

    def __init__(self, commands_by_name: dict[str, list[str]], data_directory: Path, log_directory: Path) -> None:
        self._commands_by_name = commands_by_name
        self._data_directory = data_directory
        self._log_directory = log_directory
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_processes(self) -> None:
        for name, command in self._commands_by_name.items():
            with (self._log_directory / f"{name}.log").open("ab") as log_file:
                self._processes[name] = subprocess.Popen(
                    [*command, f"--name={name}", f"--data-directory={self._data_directory / name}"],
                    stdout=log_file,
                    stderr=log_file,
                    cwd=self._log_directory,
                )

    def kill_processes(self, erases_disk: bool) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()
        if erases_disk:
            shutil.rmtree(self._data_directory, ignore_errors=True)

    def find_pid(self, name: str) -> int | None:
        return self._processes[name].pid if name in self._processes else None

    def kill_machine(self, name: str, erases_disk: bool) -> Callable[[], object]:
        self.kill_processes(erases_disk)
        return self.start_processes


class LocalClusterProcesses:
    """The processes that 'cluster start' created."""

    def __init__(self, launcher: Path, cluster_path: Path) -> None:
        self._launcher = launcher
        self._cluster_path = cluster_path

    def find_pid(self, name: str) -> int | None:
        return self._read_processes().get(name, {}).get("pid")

    def kill_machine(self, name: str, erases_disk: bool) -> Callable[[], object]:
        processes = self._read_processes()
        command = [str(self._launcher), "cluster", "start", "--directory", str(self._cluster_path.parent)]
        for process in processes.values():
            if process["machine"] == processes[name]["machine"]:
                send_signal(process["pid"], signal.SIGKILL)
                command += ["--process", process["name"]]
                if erases_disk:
                    shutil.rmtree(process["data_directory"], ignore_errors=True)
        return lambda: subprocess.check_output(command)

    def _read_processes(self) -> dict[str, dict[str, Any]]:
        return {process["name"]: process for process in read_cluster(self._cluster_path)["processes"]}
