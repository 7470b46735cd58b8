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

## What is left

`run --output` takes 1.10 to 1.34 times the run, against a goal of 1.15. The files cost 50 to 65 s of CPU time under that
load, which busy cores cannot hide. For Parquet alone, the library's column writers take 39% of the time, the appending
thread 24% (`rt` 15%), and decompression and decoding 10% each. Encoding pages from arrays would save perhaps 20%, but
would put the page format into this project.

A tick's rows must now fit in the heap, whereas the database could spill them.

**Wrong guesses.** The library's fallback from a dictionary was expected to be free, but filling dictionaries with ids
took 8% of the time. Columns with many distinct numbers now skip it, which also made the transitions 5% smaller. The
suffix that DuckDB gave to column names that differ only in case had become a documented behaviour, and the first
version of the writer lacked it.
