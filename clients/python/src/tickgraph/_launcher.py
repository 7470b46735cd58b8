"""Runs the tickgraph command for the operations that involve its file formats."""

import errno
import os
import re
import shutil
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path
from typing import IO

from tickgraph.errors import ClusterUnavailableError, InvalidInputError, RunFailedError, TickgraphError

PathArgument = str | os.PathLike[str]

INVALID_INPUT_EXIT_STATUS = 2
# The command has no exit status of its own for an outage.
OUTAGE_MESSAGE_PREFIX = "No coordinator completed the request"
REUSED_ID_MESSAGE = re.compile(r"The id \d+ now belongs to another run")
MISSING_ROWS_MESSAGE = re.compile(r"(?:the output tables end at|rt lacks the secondary cases after) tick -?\d+")
LOST_ROWS_MESSAGE = re.compile(r"An earlier release may have lost the output rows .* cannot be recomputed now")


def run_command(arguments: list[str], *, shows_progress: bool = False) -> str:
    """Returns stdout. The cluster is only ever the one in arguments, never that of $TICKGRAPH_CLUSTER."""
    error_lines = []
    # A pipe for stdout could fill while this function waits for stderr.
    with (
        tempfile.TemporaryFile("w+", errors="replace") as output_file,
        _start_process(arguments, output_file) as process,
    ):
        try:
            for line in process.stderr or ():
                error_lines.append(line)
                if shows_progress:
                    sys.stderr.write(line)
            process.wait()
        finally:
            process.terminate()
        if process.returncode != 0:
            raise create_command_error(arguments[0], process.returncode, "".join(error_lines))
        warn_about_missing_rows("".join(error_lines))
        output_file.seek(0)
        return output_file.read().strip()


def _start_process(arguments: list[str], output_file: IO[str]) -> "subprocess.Popen[str]":
    try:
        return subprocess.Popen(
            [find_launcher(), *arguments],
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.PIPE,
            env=create_environment(),
            text=True,
            errors="replace",
        )
    except OSError as error:
        if error.errno != errno.E2BIG:
            raise
        longest = max(arguments, key=len)
        raise InvalidInputError(
            f"The argument {longest[:60]}... has {len(longest)} characters, too many for a command line."
            " Put the value into the scenario file, or use submit_toml."
        ) from None


def warn_about_missing_rows(error_output: str) -> None:
    if messages := MISSING_ROWS_MESSAGE.findall(error_output):
        warnings.warn(f"The run's last rows are not stored yet: {'; '.join(messages)}", stacklevel=2)
    if match := LOST_ROWS_MESSAGE.search(error_output):
        warnings.warn(match[0], stacklevel=2)


def find_launcher() -> str:
    launcher = shutil.which(os.environ.get("TICKGRAPH_LAUNCHER") or "tickgraph")
    if launcher is None:
        raise TickgraphError("Found no tickgraph command. Add its directory to PATH, or set TICKGRAPH_LAUNCHER.")
    return launcher


def create_environment() -> dict[str, str]:
    return {**os.environ, "TICKGRAPH_CLUSTER": ""}


def create_command_error(command_name: str, exit_status: int, error_output: str) -> TickgraphError:
    message = ("\n" + error_output).split("\nerror: ", 1)[-1].strip()
    if message.startswith(OUTAGE_MESSAGE_PREFIX):
        return ClusterUnavailableError(message)
    if REUSED_ID_MESSAGE.match(message):
        return RunFailedError(message)
    error_type = InvalidInputError if exit_status == INVALID_INPUT_EXIT_STATUS else TickgraphError
    return error_type(message or f"tickgraph {command_name} exited with status {exit_status}")


def resolve_path(path: PathArgument) -> Path:
    """Returns an absolute path, which survives a change of directory and is never parsed as an option."""
    return Path(path).expanduser().absolute()


def resolve_url(url: PathArgument) -> str:
    """Like resolve_path, for an archive's URL."""
    return url if isinstance(url, str) and "://" in url else str(resolve_path(url))
