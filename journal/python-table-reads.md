# Reading many tables from Python

## Problem

`Run.read_table` ran `tickgraph results --table`, so every call started a JVM and loaded DuckDB. Twenty small tables
took 50 s. The target is 2 s.

## Options

- A coordinator builds the table. Not built: it would run DuckDB and users' jars beside the commit log.
- Python decodes the output parts. Not built: sorting, Rt and counter tables would be written twice.
- One command for a list of tables. Not built: a loop over `read_table` would stay slow.
- One child process per `Cluster`, the hidden command `serve-tables`, with a line of JSON per request. Chosen: it calls
  `RunResults`, as `results` does. Python kills it after an interrupted call, so no call receives another's response.
  `wait_for_completion` starts it early. The constructor does not, since a script that polls a status needs no JVM.

## Measurements

`transitions` of 20 runs (3,000 people, 30 ticks, 7 output parts in the first run) on a local cluster of 7 processes.
**The machine was overloaded: load average 105 to 123 on 32 cores.** The variants alternated three times, and the two with
a child process returned equal table hashes.

| Variant | First table, s | First 20 tables, s | Next 20 tables, s |
|---|---|---|---|
| A JVM per call (3 tables only: 19.6, 12.7, 9.5 s) | 7.0, 4.5, 3.6 | | |
| Child process, started by the first call | 4.1, 4.1, 2.6 | 10.0, 10.3, 6.9 | 5.0, 5.0, 3.5 |
| Started 4 s earlier, one status request, overlapped download | 1.2, 1.0, 0.7 | 6.5, 5.9, 3.4 | 4.8, 4.3, 2.5 |

The early start accounts for the first column and the other two changes for the last, where the gain is within the
variation of the load. The target is missed under this load; an idle machine was not measured.

Wall-clock stack samples of one warm request, 296 ms before the last row's changes:

| Step | ms |
|---|---|
| Six sequential HTTP requests: inputs, graph, status twice, ticks, outputs | 121 |
| Opening, attaching and closing the scratch database | 52 |
| Downloading the output parts | 34 |
| Sorting and writing the CSV file | 15 |
| The two largest fsync call sites | 11 |

The guess that fsyncs and polls matter was wrong: no poll delay was among the 16 largest entries, and a temporary
directory in memory only took the median from 287 to 234 ms. The serial collector with the first compiler tier gave
267 ms against 296, too little to give up the optimizing compiler for large tables. Not tried: caching the graph
manifest, and reusing one DuckDB instance.

## Without the scratch database

Tables are now [streamed](result-files.md), and the client keeps the graph's manifest. `wait_for_completion` no longer
starts the process, because a script that reads no table paid for a JVM. The first call therefore includes the start.
The same 20 runs, on 3 cores shared with a cluster of 2 processes, at a load average of 25 to 55, alternately and
without an early start:

| Release | First table, s | First 20 tables, s | Next 20 tables, s |
|---|---|---|---|
| 0.2.0 | 2.8, 2.2, 2.2 | 6.9, 4.9, 5.1 | 3.8, 2.3, 2.5 |
| Now | 2.3, 1.3, 1.8 | 5.2, 2.8, 3.9 | 2.6, 1.3, 2.0 |

The best single run took 2.4 s for the first 20 and 1.0 s for the next, so the target is still missed with the start.
A request is five sequential HTTP steps in code that is not compiled yet. From 3.0 and 3.1 s, a class-data archive gave
2.5 and 2.7 s, and an AOT cache 2.3 and 2.5 s; they are not used, for [the same reasons](warm-up.md) as in workers. Lower
compilation thresholds were slower (3.2 against 2.7 s). Not tried: overlapping the requests, and omitting `ticks.csv`.

A large table is limited by pandas, which parses a nullable integer column through strings. Parsing it as a float takes
less than half the time but rounds ids. With pyarrow, the temporary file is Parquet instead. For 8.5 million
transitions of 1 million people, with equal hashes:

| Variant | Total, s | CPU in Python, s |
|---|---|---|
| 0.2.0 | 16.6, 19.6, 24.6 | 7.2, 7.3, 10.3 |
| Now, CSV (once) | 13.6 | 8.5 |
| Now, Parquet | 9.0, 8.5, 9.3 | 3.7, 3.3, 3.5 |

Parquet for every table made the first small one 0.9 s slower, so it is chosen only above an estimated million rows.

## On idle machines

Commit 13e8c92d omits `ticks.csv` and the manifest, overlaps the status request with the others, and loads the libraries in
parallel; their separate gains were not recorded. The cluster and the client shared a virtual machine of 8 cores. The
first two rows are from `benchmarks/driver/result_times.py`, alternately. The others read
[the large run](result-streaming.md), and include the start of Python. All include the start of the JVM.

| `read_table`, s | 0.2.0 | Now |
|---|---|---|
| 20 small tables | 4.3, 4.1, 3.8 | 2.2, 2.4, 2.3 |
| 1 million people, 4.5 million transitions | 12.2, 11.0, 9.0 | 3.2, 3.3, 3.1 |
| 50 million people, the 57 million transitions of 30 ticks | | 13.2, 13.6, 13.0 |
| Their count table, 14 million rows | | 14.0, 14.8, 12.8 |

The target of 2 s is still missed there. On 4 cores of a shared machine, where repeated reads had warmed up the
coordinator, the first table took 0.8 to 1.1 s. JVM options for the child process, in two alternating series:

| Options | 20 small tables, s | Second series |
|---|---|---|
| None | 2.11, 1.85, 2.28 | 1.78, 1.76, 1.87, 1.58 |
| `-XX:+UseParallelGC` | 2.06, 1.77, 2.11 | |
| `-XX:TieredStopAtLevel=1` | 1.75, 1.67, 1.48 | 1.29, 1.55, 1.53, 2.70 |
| `-XX:Tier4InvocationThreshold=500000 -XX:Tier4CompileThreshold=1500000 -XX:Tier4BackEdgeThreshold=4000000` | | 1.43, 1.79, 1.53, 1.34 |

The last gains 13% and keeps the optimizing compiler, so I expected no cost for large tables. But 4.5 million transitions then took 6.6, 7.6 and
6.7 s instead of 3.9, 3.6 and 3.9 (alternately, on five cores of a shared machine). It is not used.
