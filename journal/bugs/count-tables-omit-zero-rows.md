# Count tables omitted leading rows of zeros

**Found by** an independent test, by a model.

**Symptom** A plain mean over replicates doubled the admissions of two regions, since replicates without a case had no rows there.

**Cause** The writer of a table sees only deltas, so it learned of a group from its first count.

**Fix** In tick 0 and in a fork's first tick, both engines register the group of every vertex. The registration is one more position
in the encoded deltas, so the writer needs no version and stored runs keep their files. The writer applies a table's first
registration only, so that an unchanged fork equals its parent. It also adds every label of a computed column, such as an age band,
which a person can enter later.

| Rejected | Why |
|---|---|
| Fill in the rows in a second pass | A group without any count in one replicate would still have none, and an unfinished table would be no prefix |
| All combinations of the attributes' labels | Integer attributes have no list of values, and state times county is mostly empty |
| Read the groups from the graph | The client has no graph, and cannot evaluate computed columns |

**Test** `ZeroRowsTest`; `ShardedResultFilesTest` and `ReferenceEquivalenceTest` compare the engines.

**Cost** One lookup per vertex and table in tick 0; not measured.

## Groups that form later

Registration misses a computed integer that no vertex has at first, such as the age 101 under demography, and the labels of columns
with over 256 combinations. No run can know these groups of the other runs, so the sweep completes them when it merges its tables.
`CounterGroups` collects the union over all runs with the same group columns. A CSV file that has them all from its first tick is copied as before,
and any other gets its rows of zeros. Parquet is read if there is no CSV, since users would otherwise concatenate the runs' files.

A fork at a threshold had two more biases. A table that it added began at another tick in each run; those counts are unknown and not 0, so
the sweep is refused. A table that it removed remained for just the runs below the threshold, and is now omitted.

| Rejected | Why |
|---|---|
| Complete the groups in the Python client | Readers of the CSV file would keep the bias |
| Complete each run's own files | They are reused and verified independently of the other runs |
| Declare the range of a computed integer | Existing jars declare none, and a wrong range is the same bug |
| Empty counters before a fork that adds the table | pandas skips them in a mean |

48 replicates of 730 ticks, 20,000 people of `regional` under demography, by region and age, gave 3.2 million rows. The times are those of repeating the
finished sweep, alternately on four cores at a load average of 215. No tick costs more, and `sweep.csv` was identical.

| | Pairs of tick and group that a run lacks | Largest mean of `S`, relative to the right one | Seconds |
|---|--:|--:|---|
| 0.3.0 | 240 of 67,616 | 16 | 3.6, 3.1, 3.1 |
| Completed | 0 of 67,983 | 1 | 7.6, 6.6, 6.8 |

**Test** `MergedCounterTablesTest`.

**Open** The files of single runs still lack those rows: `filesOfSingleRunsHaveEqualGroups` is expected to fail.

## Registrations and hashes

- A local sweep's `ResultHashes` ignored registrations, so a miscalculated one could add or drop rows of zeros undetected. It now hashes their
  set, which does not depend on the sharding (`ResultHashesTest`). A cluster compares a checksum of the encoded output, which includes them.
- The simulation hashed the encoded output, and so reported wrong rows for an unchanged fork, which registers its groups again. It hashes the
  decoded rows instead (`OutputHashTest`).
