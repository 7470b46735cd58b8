#!/usr/bin/env python3
"""Times the commands that deliver results, on a local cluster of two processes, and prints a line of JSON.

The graphs are created in --directory by the first call, and reused by later ones, also with another --launcher. The
groups 'exports' and 'small_reads' need the Python client of that build on PYTHONPATH, with pyarrow.
"""

import argparse
import json
import os
import random
import resource
import shutil
import subprocess
import time
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[2] / "examples/realistic.toml"
TEXT_ID_COUNT = 4_000_000
SMALL_RUN_COUNT = 20
# The default graph options and tick count of each group.
DEFAULTS_BY_GROUP = {
    "tables": ("--people=5000000 --shards=32", 365),
    "exports": ("--people=1000000 --shards=16", 100),
    "text_exports": ("", 100),
    "sweep": ("--people=1000000 --shards=16", 100),
    "small_reads": ("--people=3000 --shards=8", 30),
}


class Benchmark:
    def __init__(self, directory: Path, graph_options: str, tick_count: int) -> None:
        self.directory = directory
        self.graph_options = graph_options
        self.tick_count = tick_count
        self.output_directory = directory / "output"
        self.figures: dict[str, list[float]] = {}

    def run_command(self, *arguments: object) -> str:
        command = [os.environ["TICKGRAPH_LAUNCHER"], *map(str, arguments)]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            raise RuntimeError(f"{command} failed: {process.stderr}")
        return process.stdout.strip()

    def time_command(self, name: str, *arguments: object) -> str:
        """Records the wall seconds and the client's CPU seconds, and deletes the output."""
        start_cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        start_time = time.monotonic()
        output = self.run_command(*arguments)
        cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_seconds
        self.figures[name] = [round(time.monotonic() - start_time, 2), round(cpu_seconds, 1)]
        shutil.rmtree(self.output_directory, ignore_errors=True)
        return output

    def generate_graph(self) -> Path:
        graph = self.directory / f"graph{self.graph_options.replace(' ', '')}"
        if not graph.exists():
            options = [*self.graph_options.split(), "--profile=regional", "--weighted"]
            self.run_command("graph", "generate", *options, f"--output={graph}")
        return graph

    def import_text_graph(self) -> Path:
        graph = self.directory / "graph-text"
        if not graph.exists():
            generator = random.Random(1)
            with (self.directory / "edges.csv").open("w") as file:
                file.write("source,target\n")
                for source in range(TEXT_ID_COUNT):
                    file.write(f"P{source:09},P{(source + generator.randint(1, 50)) % TEXT_ID_COUNT:09}\n")
            self.run_command("graph", "import", file.name, "--shards=16", f"--output={graph}")
        return graph

    def create_run_command(self, scenario: Path, graph: Path, seed: int) -> list[object]:
        return ["run", scenario, f"--graph={graph}", f"--set=seed={seed}", f"--set=ticks={self.tick_count}"]

    def time_tables(self, seed: int) -> None:
        """An odd seed times the run with --output first. An untimed run warms up the cluster."""
        run = self.create_run_command(SCENARIO, self.generate_graph(), seed)
        output = f"--output={self.output_directory}"
        self.run_command(*run, "--set=ticks=100")
        for options in [[], [output]][:: -1 if seed % 2 else 1]:
            run_id = self.time_command("run --output" if options else "run", *run, *options)
        self.time_command("results", "results", run_id, output)

    def time_exports(self, seed: int) -> None:
        self.time_reads([self.time_export_commands(SCENARIO, self.generate_graph(), seed)])

    def time_text_exports(self, seed: int) -> None:
        self.time_export_commands(SCENARIO.with_name("endemic.toml"), self.import_text_graph(), seed)

    def time_export_commands(self, scenario: Path, graph: Path, seed: int) -> int:
        """Returns the id of the exported run."""
        run_id = self.run_command(*self.create_run_command(scenario, graph, seed))
        for file_format in ("csv", "parquet"):
            options = [f"--tick={self.tick_count}", f"--output={self.output_directory}/state.{file_format}"]
            self.time_command(f"export {file_format}", "export", run_id, *options)
            options = [f"--format={file_format}", f"--output={self.output_directory}"]
            self.time_command(f"graph export {file_format}", "graph", "export", graph, *options)
        return int(run_id)

    def time_sweep(self, seed: int) -> None:
        """The repetition of a finished sweep only verifies and merges the files of its runs."""
        sweep_file = self.directory / "sweep.toml"
        overrides = f"seed = {seed}, ticks = {self.tick_count}"
        sweep_file.write_text(f"scenario = {json.dumps(str(SCENARIO))}\nreplicates = 4\nset = {{ {overrides} }}\n")
        sweep = ["sweep", sweep_file, f"--graph={self.generate_graph()}", f"--output={self.output_directory}"]
        self.run_command(*sweep)
        self.figures["merged bytes"] = [sum(file.stat().st_size for file in self.output_directory.glob("*.csv"))]
        self.time_command("sweep merge", *sweep)

    def time_small_reads(self, seed: int) -> None:
        import tickgraph  # The other groups do not need pandas.

        cluster = tickgraph.Cluster()
        graph_id = cluster.upload_graph(self.generate_graph())
        runs = [
            cluster.submit_toml(SCENARIO.read_text(), graph_id, {"ticks": self.tick_count, "seed": seed + index})
            for index in range(SMALL_RUN_COUNT)
        ]
        self.time_reads([run.wait_for_completion(shows_progress=False).run_id for run in runs])

    def time_reads(self, run_ids: list[int]) -> None:
        """Records the wall seconds, with the start of the child process, and the number of rows."""
        import tickgraph

        start_time = time.monotonic()
        cluster = tickgraph.Cluster()
        row_count = sum(len(cluster.get_run(run_id).read_table("transitions")) for run_id in run_ids)
        self.figures["read_table"] = [round(time.monotonic() - start_time, 2), row_count]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("group", choices=DEFAULTS_BY_GROUP)
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--worker-memory", default="8G")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--graph-options", help="for 'graph generate'; the default depends on the group")
    parser.add_argument("--ticks", type=int, help="the default depends on the group")
    arguments = parser.parse_args()
    graph_options, tick_count = DEFAULTS_BY_GROUP[arguments.group]
    benchmark = Benchmark(
        arguments.directory.resolve(), arguments.graph_options or graph_options, arguments.ticks or tick_count
    )
    cluster_directory = benchmark.directory / "cluster"
    os.environ["TICKGRAPH_LAUNCHER"] = str(arguments.launcher.resolve())
    options = ["--coordinators=1", "--machines=1", f"--worker-memory={arguments.worker_memory}"]
    benchmark.run_command("cluster", "start", f"--directory={cluster_directory}", *options)
    os.environ["TICKGRAPH_CLUSTER"] = str(cluster_directory / "cluster.json")
    try:
        getattr(benchmark, f"time_{arguments.group}")(arguments.seed)
    finally:
        benchmark.run_command("cluster", "stop", f"--directory={cluster_directory}")
        shutil.rmtree(cluster_directory)
    print(json.dumps(benchmark.figures))


if __name__ == "__main__":
    main()
