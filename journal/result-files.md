# Result files

[Streaming](result-streaming.md) has since replaced this design.

**Problem.** The reference and the cluster must write identical bytes, although the cluster's output arrives in parts,
in any order, split by shard. A transition list can exceed memory.

**Design.** Both pass their rows to the same writer. It appends them to a temporary DuckDB database, which sorts them on
disk into the canonical CSV. Parquet is converted from that CSV on one thread, so its bytes are a function of the CSV.
Counter tables travel as deltas, because a sleeping shard reports nothing; the writer carries gauges forward.

Rejected without being built:

- Parquet straight from the parallel sort. Its row groups might depend on thread count
  and spilling.
- Sorting each tick in Java. It avoids the database, but one tick can hold a row for every person.

## Measurements

Synthetic transition rows, 4 DuckDB threads, on a machine with a load average of 20 to 80.

| Appending 10 million rows | Seconds |
|---|--:|
| Database file with its write-ahead log | 25.3, 18.1 |
| Database file without the log (chosen) | 13.5, 10.4, 11.9 |
| In-memory database that spills | 12.2, 9.6 |
| Without the log, in one transaction | 15.2 |

Sorting them and writing CSV, Parquet and Rt took another 10 to 14 s. The in-memory database was about 8% faster to fill
but slower to read, and used 200 MB more. 50 million rows with 2 threads took 75 s plus 141 s, at a peak of 1.5 GB of
resident memory. Appending is single-threaded and is the first thing to improve.

**Failure.** In one transaction, the Rt query had not finished after 9 minutes. DuckDB runs an ASOF join as a nested loop
when it expects few rows, and apparently did not count the uncommitted ones. With `asof_loop_join_threshold = 0` the same
case finished in 20 s. The setting stays, so that no estimate can make the query quadratic.

## Rt

Seeds, progression and vaccination all have `contact_pid = -1`. Ignoring seeds would credit an imported case's infections
to that person's earlier episode. Taking seed states from the scenario would count seeded immunity as cases. The query
instead infers the susceptible and infected states from the recorded transmissions. On 14.7 million transitions of
`examples/realistic.toml`, its counts equal those of a separate Python script that is told which state means infection.

## Reading one table

The Python client's `read_table` wrote every table in both formats. With `results --table`, `rt` of a million people
(4.6 million transitions) takes 7.3 s, against 8.9 s for all files; at 100,000 people both take 3.3 s (single runs, 16
cores). The guess that the unused files dominate was wrong. The rest was not profiled.
