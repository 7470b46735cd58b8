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
