# State exports, graph exports and a sweep's merged tables

## Problem

Release 0.2.0 formatted every exported row as a string on one thread. A Parquet file was that CSV file, converted by
DuckDB on one thread. A sweep's merge read its runs' tables one character at a time, at under 40 MB/s.

## Decisions

- `export` and `graph export` give rows of 64-bit values to the parallel [table writer](result-files.md). There is no
  temporary CSV file, so no path goes through DuckDB's glob syntax, which failed for `\` with `[`.
- A capture is decoded by column into batches of 512 values. A heap of the shards passes on whole ranges of ids.
- A state with text ids is sorted in parallel by `TextSorter`. Until commit 92f349f5, one thread appended it to DuckDB.
- A sweep's merge finds row ends with `String.indexOf` and copies bytes; a second thread hashes and writes. It splits
  fields only if runs have different columns. Tables are merged, and their inputs verified, in parallel.

## Measurements on idle machines

`benchmarks/driver/result_times.py`, with the cluster and the client on one virtual machine of 8 cores (AMD EPYC). Seconds
of the whole command. The builds alternated, with a new seed for each round. The graph of 1 million people has 15 million
edges, and that of 50 million has 150 million, since the default 750 million do not fit on that disk as CSV.

| Case | 0.2.0 | Now |
|---|---|---|
| `export`, 1 million, CSV | 2.7, 2.5, 2.4 | 2.0, 1.7, 1.9 |
| The same, Parquet | 3.2, 3.1, 2.5 | 2.1, 1.8, 2.1 |
| `export`, 50 million, CSV | 14.1 | 5.3, 4.9, 5.1 |
| The same, Parquet | 33.0 | 4.3, 3.4, 3.2 |
| `export`, 4 million text ids, CSV | 12.6 | 4.5, 4.3, 4.2 |
| The same, Parquet | 16.1 | 4.5, 4.6, 4.4 |
| `graph export`, 1 million, CSV | 5.9, 5.7, 4.6 | 2.8, 2.5, 2.5 |
| The same, Parquet | 14.6, 9.3, 9.1 | 2.8, 2.8, 3.3 |
| `graph export`, 50 million, CSV | 58.4 | 23.0, 21.5, 17.0 |
| The same, Parquet | 128.0 | 10.6, 7.8, 8.8 |
| `graph export`, 4 million text ids, CSV | 12.9 | 3.4, 4.0, 3.9 |
| The same, Parquet | 16.3 | 3.2, 4.4, 3.8 |
| Repeating a finished sweep: 4 runs of 1 million, 0.59 GB merged | 12.6, 12.6, 10.2 | 3.2, 3.4, 3.2 |
| 4 runs of 50 million with a small epidemic, 0.56 GB merged | 12.5 | 2.9, 2.2, 2.4 |
| 2 runs of 50 million with a large one, 71 million rows, 2.4 GB merged (one seed) | | 6.5, 6.2, 6.6 |

The worst gap was `graph export` as CSV, at twice the CPU time of Parquet. `Double.toString` of the weights and its copies
had a third of the samples. A value with at most 8 decimals is now written by the integer encoder, with the same bytes. For
1 million people on 4 shared cores, alternately, that took 3.3, 2.7 and 3.0 s to 2.4, 2.4 and 2.3 s, and the CPU time from
9.8, 8.0 and 8.7 s to 6.4, 6.5 and 6.3 s. The table above precedes this change. Longer fractions gain nothing.

## Earlier measurements, before commit 92f349f5

Seconds of the whole command on 3 cores, alternately, with the cluster's two processes on the same cores. **The machine
was overloaded (load average 25 to 72 on 32 cores)**: the old CSV export of 50 million took 9.3 s at a quieter time. CSV
files had equal hashes, and the Parquet files equal values and types; for the last graph only the CSV sizes were compared.

The roofline is the command's fixed cost (JVM, libraries, HTTP: about 2 s, or 1 s without a cluster), plus the CSV bytes
at the disk's 1.5 GB/s. It ignores encoding, which is the limit on 3 cores.

| Case | Output as CSV | 0.2.0 | Now | Roofline |
|---|--:|---|---|--:|
| `export`, 1 million, CSV | 17 MB | 5.1, 4.5, 4.2 | 3.4, 3.9, 3.7 | 2.0 |
| The same, Parquet | | 4.6, 4.9, 5.2 | 5.2, 5.2, 5.8 | 2.0 |
| `export`, 50 million, CSV | 945 MB | 17.7, 15.0, 16.9 | 8.7, 7.0, 8.0 | 2.6 |
| The same, Parquet | | 35.9, 31.8, 35.0 | 11.3, 10.5, 13.8 | 2.2 |
| `export`, 4 million interleaved ids, CSV (once) | 83 MB | 6.3 | 5.9 | 2.1 |
| `export`, 4 million text ids, CSV (once) | 83 MB | 23.9 | 19.2 | 2.1 |
| `graph export`, 1 million people, 15 million edges, CSV | 339 MB | 5.1, 5.0, 5.6 | 3.2, 3.0, 3.4 | 1.2 |
| The same, Parquet | | 11.9, 13.1, 13.6 | 4.7, 5.3, 6.5 | 1.0 |
| `graph export`, 50 million people and edges, CSV (once) | 1,317 MB | 9.8 | 6.3 | 1.9 |
| The same, Parquet (once) | | 20.1 | 6.6 | 1.4 |
| Repeating a finished sweep of 4 runs of 1 million | 1,199 MB | 39.4, 36.9, 31.9 | 13.5, 11.5, 9.8 | 1.8 |

The merge is now 3.6 of the sweep's 17.5 CPU seconds. Most of the rest copies the graph into one shard, although no
run is left. A small Parquet export is about 0.5 s slower than before, which I attribute to loading and compiling the
Java writer.

## What each step gained

Single runs of the CSV export of 50 million people, minutes apart, in user CPU and wall seconds:

| Step | CPU | Wall |
|---|--:|--:|
| 0.2.0 | 8.9 | 9.3 |
| The table writer, with rows decoded and merged one value at a time | 16.1 | 8.8 |
| Batches, ranges of ids, and a branch for one-digit numbers in the CSV encoder (not measured apart) | 10.0 | 5.6 |

I expected the parallel writer alone to be enough. It was not: a state's values are mostly single digits, which
`StringBuilder` formats cheaply, and the one thread that decodes them remained the limit.

With text ids, each id is looked up twice, for the sort key and for the file. Interpolation instead of bisection took
the lookups from 26% of 24 CPU seconds to 19% of 21. DuckDB compressed the keys on the appending thread, which is now
turned off (not measured apart). That left this export the furthest from its roofline, hence the parallel sort.
Id files that store each id's rank
in text order would remove the sort.
