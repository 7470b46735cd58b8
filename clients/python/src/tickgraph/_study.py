"""Starts the commands that execute many runs from one file."""

from pathlib import Path

from tickgraph._labels import Labels
from tickgraph._launcher import PathArgument, resolve_path, run_command
from tickgraph.cluster import Cluster


def run_study(
    command: str,
    study_file: PathArgument,
    graph_directory: PathArgument,
    output_directory: PathArgument,
    cluster: Cluster | None,
    labels: Labels,
    shows_progress: bool,
) -> Path:
    """Returns the absolute output_directory."""
    directory = resolve_path(output_directory)
    arguments = [
        command,
        str(resolve_path(study_file)),
        f"--graph={resolve_path(graph_directory)}",
        f"--output={directory}",
        *labels.format_options(),
    ]
    run_command(arguments + (cluster.command_options if cluster else []), shows_progress=shows_progress)
    return directory
