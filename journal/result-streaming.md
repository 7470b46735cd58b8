# Streaming result tables

**Problem.** `realistic` on 5 million people ran 365 ticks in 40 s, and `results` then took 107 s. On 50 million it was
unfinished after 10 minutes. [The first design](result-files.md) appended every row to a database on one thread, sorted
the whole table, wrote CSV and parsed that again for Parquet.

**Design.** Output already arrives grouped by tick, so only the rows within a tick need sorting.

1. Workers store one part per table. A record keeps the format of a tick's output, with no rows in the other tables, so
   one decoder reads old and new parts, and positions hash the same bytes.
2. The client downloads the parts of some ticks, two batches ahead. Parts are ordered by shard, so a batch is
   decompressed to mapped files, not to the heap: 32 workers seal 512 MB at a time, and up to 3 GB.
3. Each tick is decoded and sorted by one task. The sort is skipped if the ids already ascend, as in generated graphs.
4. One thread appends the ticks in order, and keeps the counters and `rt`, at 6 bytes per person.
5. Blocks of 2^21 values are encoded in parallel. A block is a Parquet row group, so the bytes depend only on the rows.
   Files are hashed and synced while they are written.

`run --output` runs the same loop every second. After a failure or a suspect tick it starts again once the run has ended.

## Options

| Question | Chosen | Rejected without being built |
|---|---|---|
| Parquet writer | parquet-java 1.18.2. Its page store and file writer need no Hadoop if the codec is supplied, here aircompressor's Snappy, which needs no native library | Its `ParquetWriter`, which encodes on one thread. Hardwood 1.0.1 has no writer. DuckDB needs a copy through its appender |
| Reading one table | A part per table | A filter on coordinators, which would still fetch and decompress everything. Range requests, whose content the hash does not verify |
| `--from`, `--to` | Exactly the rows of the whole files | Ending the run at `--to`, which would download less for `rt` but understate its last weeks |
| Size estimate | Write 1 MB of the largest batch, and scale | Bytes per value, which cannot know labels or compression |

The estimates were 2.2 GB for 2.13 GB of files, 568 MB for 507 MB of Parquet, and 303 MB for a count table of 321 MB.

## Measurements

Other jobs shared the cores, at load averages of 30 to 85 on 32 cores. 0.2.0 therefore took 1.3 to 2 times its 107 s.

| 5 million people, 365 ticks, 73 million transitions, 8 cores | 0.2.0 | Streaming |
|---|---|---|
| All files of a run stored by 0.2.0, first series | 140 s | 10.4, 10.1 s |
| The same later, alternating | 208 s; over 210 s | 17.2, 18.8 s |
| The same with a part per table | | 16.0, 17.7 s |
| The count table | 33.5, 41.6 s; 287 MB downloaded | 6.4, 6.1 s; 66 MB |
| `run`, alternating with the next row | | 27.8, 24.6, 27.7 s |
| `run --output`, with the cluster on the same cores | | 30.5, 33.0, 34.6 s |
| Both with the cluster on 5 cores and the client on 3 | | 27.3 and 34.9 s |

The CSV files equal those of 0.2.0. DuckDB finds the same values and types in the Parquet files.

12.5 million people and 600 ticks, as Parquet on 4 cores, took 46 and 44 s, and the count table alone 4.9 s.

| As Parquet with `-Xmx512m` | 365 ticks | 3,650 ticks |
|---|--:|--:|
| Files | 0.5 GB | 4.8 GB |
| Peak resident memory | 848 MB | 924 MB |
| Largest heap after a collection, by quarter of the collections | 213, 216, 181, 159 MB | 323, 313, 284, 308 MB |

What still grows is the list of parts, 24 bytes per tick for `rt`, and the Parquet footer, with an entry per row group.

## Pages from arrays, and tables in parallel

For Parquet alone, the library's column writers took 39% of the time, the appending thread 24% (`rt` 15%), and
decompression and decoding 10% each. Commit 92f349f5 therefore encodes pages from arrays; the library still writes page
headers, statistics, indexes and the footer. Commit e5202eab appends each table on its own thread. Their separate gains
were not recorded. `benchmarks/driver/result_times.py tables`, with the cluster and the client on one idle virtual
machine of 8 cores (AMD EPYC), alternately:

| 5 million people, 365 ticks | `results`, s | Its CPU time, s | `run`, s | `run --output`, s | Ratio |
|---|---|---|---|---|---|
| With both commits | 8.6, 6.8, 7.6 | 41, 32, 35 | 18.4, 17.8, 20.1 | 23.1, 21.4, 24.6 | 1.25, 1.20, 1.22 |
| Also with the writer at nice 10, polling every 0.5 s | 8.2, 8.0, 6.3 | 37, 35, 29 | 17.1, 18.5, 17.1 | 23.7, 22.5, 20.6 | 1.38, 1.22, 1.20 |

The second build also has later changes to the engine. The lower priority was meant to move the files' work to cores that
wait at a barrier. It gained nothing, so the commit "Write a local run's results at a lower priority" was reverted.

On the same machine 0.2.0 took 115.8 s for `results`, and 111.0 s for `run --output` against a run of 22.5 s (once). With
the cluster on 4 cores and the client on the other 4, `run` took 25.4, 24.6 and 22.9 s, and `run --output` after each
25.8, 26.2 and 22.9 s: ratios of 1.02, 1.07 and 1.00.

The large case ran on a second such machine, with the client on 4 cores and the cluster on the other 4, **over loopback**.
To fit the disk, the graph had a mean degree of 6, and the transmission probabilities were raised to 0.26 and 0.13. That
gives 1,183 million transitions in 3.6 GB of parts, as against 1,179 million and 3.7 GB for `realistic`.

| 50 million people, 600 ticks | Seconds | CPU time, s | Downloaded | Files |
|---|---|---|--:|--:|
| All tables as Parquet, with `-Xmx4g` | 78.3, 71.1, 66.9 | 278, 253, 236 | 3.6 GB | 7.5 GB |
| The count table as CSV | 5.5, 6.3, 4.2 | 16, 18, 13 | 188 MB | 634 MB |

| 5 million people as Parquet, peak resident MB | 365 ticks, 73 million transitions | 3,650 ticks, 697 million |
|---|---|---|
| `-Xmx512m` | 835, 867, 843 | 899, 893, 895 |
| The default heap (once) | 1,470 | 1,481 |

## What is left

`run --output` misses its goal of 1.15 if the client shares the workers' cores. The run has become twice as fast, and 35 s
of CPU time on 8 busy cores are the 4 s that it adds. The goal needs about 20 s. The profile has no dominant entry: CSV
digits 25% of the Java samples, Snappy 14%, decoding 11%, `rt` 9%, SHA-256 5%. On 4 shared cores, G1 took 31.3 and 29.8 s
of CPU time, the parallel collector 33.9 and 28.2 s, and G1 with huge pages 29.4 and 29.5 s, so the options are unchanged.

At first a tick's rows had to fit in the heap, whereas the database could spill them. [They now spill too](bugs/results-need-heap-for-a-tick.md).

**Wrong guesses.** The library's fallback from a dictionary was expected to be free, but filling dictionaries with ids
took 8% of the time. Columns with many distinct numbers now skip it, which also made the transitions 5% smaller. The
suffix that DuckDB gave to column names that differ only in case had become a documented behaviour, and the first
version of the writer lacked it.
