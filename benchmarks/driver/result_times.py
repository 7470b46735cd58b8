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


class Benchmark:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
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

    def generate_graph(self, people_count: int, shard_count: int) -> Path:
        graph = self.directory / f"graph-{people_count}"
        if not graph.exists():
            options = [f"--people={people_count}", f"--shards={shard_count}", "--profile=regional", "--weighted"]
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

    def time_tables(self, seed: int) -> None:
        """An odd seed times the run with --output first. An untimed run warms up the cluster."""
        run = ["run", SCENARIO, f"--graph={self.generate_graph(5_000_000, 32)}", f"--set=seed={seed}"]
        output = f"--output={self.output_directory}"
        self.run_command(*run, "--set=ticks=100")
        for options in [[], [output]][:: -1 if seed % 2 else 1]:
            run_id = self.time_command("run --output" if options else "run", *run, *options)
        self.time_command("results", "results", run_id, output)

    def time_exports(self, seed: int) -> None:
        endemic = SCENARIO.with_name("endemic.toml")
        for name, scenario, graph in [
            ("integer", SCENARIO, self.generate_graph(1_000_000, 16)),
            ("text", endemic, self.import_text_graph()),
        ]:
            run_id = self.run_command("run", scenario, f"--graph={graph}", f"--set=seed={seed}", "--set=ticks=100")
            for file_format in ("csv", "parquet"):
                file = self.output_directory / f"state.{file_format}"
                self.time_command(f"export {name} {file_format}", "export", run_id, "--tick=100", f"--output={file}")
                options = [f"--format={file_format}", f"--output={self.output_directory}"]
                self.time_command(f"graph export {name} {file_format}", "graph", "export", graph, *options)
            if scenario == SCENARIO:
                self.time_reads("read_table large", [int(run_id)])

    def time_small_reads(self, seed: int) -> None:
        import tickgraph  # The group 'tables' does not need pandas.

        cluster = tickgraph.Cluster()
        graph_id = cluster.upload_graph(self.generate_graph(3000, 8))
        runs = [
            cluster.submit_toml(SCENARIO.read_text(), graph_id, {"ticks": 30, "seed": seed + index})
            for index in range(SMALL_RUN_COUNT)
        ]
        self.time_reads("read_table small", [run.wait_for_completion(shows_progress=False).run_id for run in runs])

    def time_reads(self, name: str, run_ids: list[int]) -> None:
        """Records the wall seconds, with the start of the child process, and the number of rows."""
        import tickgraph

        start_time = time.monotonic()
        cluster = tickgraph.Cluster()
        row_count = sum(len(cluster.get_run(run_id).read_table("transitions")) for run_id in run_ids)
        self.figures[name] = [round(time.monotonic() - start_time, 2), row_count]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("group", choices=["tables", "exports", "small_reads"])
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.directory.resolve())
    cluster_directory = benchmark.directory / "cluster"
    os.environ["TICKGRAPH_LAUNCHER"] = str(arguments.launcher.resolve())
    options = ["--coordinators=1", "--machines=1", "--worker-memory=8G"]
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
