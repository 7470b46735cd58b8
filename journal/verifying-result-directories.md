# Verifying a results directory

## Problem

`verify` needed the live cluster, and compared no table. The manifest had a fork's lineage and each file's hash, but could not be
executed: it lacked the jar and the graph's origin, and nothing detected an edit of a table together with its hash.

## Design

`verify DIR` turns the manifest back into a lineage and a list of files, has the code of `reference` write those into a temporary
directory, and compares bytes. It parses rows only after a mismatch, to name the tick. No rejected option below was built, except
where that is said.

| Question | Chosen | Rejected |
|---|---|---|
| Comparison | Temporary files | Hashing without writing needs no disk, but a second execution to locate a difference |
| The jar | A copy in each directory, also in each run of a sweep | A `--jar` option leaves the reviewer to find it. If the cluster has lost the jar, `results` warns and writes the rest |
| Edits that recomputation cannot see, such as the owner | `run.json` has the manifest's hash and a checksum of itself | A hash of `run.json` in the manifest would make the manifest irreproducible |
| Parquet of another release | Compare values | Bytes differ, because 0.1.0 and 0.2.0 encoded with DuckDB |
| The graph's origin | `origin.json` | A key in `graph.json` was built first. Earlier builds refuse unknown keys, and the benchmarks run old and new builds on one graph |

A cluster keeps the origin of a graph's first upload. If the same `graph_id` is imported again from a renamed file, `run` and
`reference` write different, equally true values of `graph_origin`. An origin per run would have changed the commit log's format.

**The range of `ticks.csv` does not determine the tables.** During a run they end earlier: in one download at tick 89, against 153.
In a range, `rt` counts the secondary cases of later ticks, and a weekly table has a partial week only if the run ends in it.
Tables may also be downloaded one at a time, so each file has its own `last_source_tick`. It is the earliest end of the run that gives
the same rows, so that the manifest of a range does not depend on the time of the download unless the rows do.

## Measurements

`examples/realistic.toml`, 200 ticks with transitions in CSV and Parquet, on 4 cores of a 32-core machine with a load average near 50.
Seconds for the whole command, in alternating runs.

| People | Transitions | `reference` | `verify` |
|--:|--:|---|---|
| 10,000 | 88,000 | 3.6, 3.8, 3.7 | 3.8, 4.0, 3.8 |
| 1,000,000 | 8.4 million | 28.8, 29.4, 36.0 | 37.1, 35.1, 38.5 |

With the last row of the larger table deleted, `verify` took 43.6 s. Beyond `reference`, it hashes and compares the files, and sorts the
transitions a second time for `rt`. These shares were not profiled.

The costs elsewhere are below the noise:

| Command | Added work | Before | After |
|---|---|---|---|
| Import of 15 million edges, 461 MB | Hashing the input | 20.0, 22.1, 22.2 | 23.6, 20.3, 21.2 |
| Local sweep, 200 runs of 50 ticks on 10,000 people | A synced `run.json` per run | 11.2, 8.2, 9.6 | 8.4, 9.0, 9.3 |
