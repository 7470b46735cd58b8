# Signals that exceed a worker's heap

Placement allowed each run signals of a twelfth of the heap per tick, separately and only after a tick had shown its traffic.
Five dense runs (300,000 people, 64 shards, 90% of the edges cut) on two heaps of 512 MiB each passed that rule, and together
ended both workers. So did one sudden large tick.

## Options

| Option | Result |
|---|---|
| Sum the rule over all runs in the coordinators | Not built. It learns a tick's size too late, and can only pause |
| Reserve the declared worst case at admission | Not built. An epidemic sends on a few percent of its edges |
| Back-pressure alone | Not built. Nothing of tick T is consumed before all of T exists, so a large tick would deadlock |
| Keep batches in mapped files | Not built. Every reader of batches would change, including the engine's hot loops |
| Spill whole outboxes and frames, with back-pressure while the disk catches up | Chosen |

## Decisions

- **Scans instead of reference counts.** An outbox is shared by its executor, local inboxes, pending transfers and captures, and
  a missed release would throttle a run for good. Only allocations are counted; after each eighth of the share, a scan of the
  holders corrects the sum and deletes unused files.
- **Admission when a thread takes the task.** A release queues all shards before any size is known, so a check on the event
  loop admits the whole tick. Tick 0 is assumed to send on every edge. A jar's result is admitted again once its size is known.
- **A refused task frees its executor.** In the first draft it waited with the executor busy. That would block the verification
  that lets records leave the heap, and the checkpoint that frees the disk.
- **Receivers drop.** One socket carries all runs, so not reading it would stall the others. Lost frames and records were
  already fetched again.

## Measurements

Single runs on two workers with 2 threads each, on a busy machine. The dense runs' first seed has the reference engine's digest.

| Workload | Heap | Result | Temporary files at most |
|---|--:|---|--:|
| The five runs above, 20 ticks | 512 MiB | 52 s | 1.7 GB |
| One dense run, a million people, 256 shards, 176 MiB per tick, 6 ticks | 3 GiB | 18 s | 13 MB |
| The same | 128 MiB | 38 s; the earlier rule paused it | 1.0 GB |
| A jar that sends 96 bytes on each of 9 million edges in one tick | 256 MiB | 18 s | 1.3 GB |

## What failed

The five runs later failed twice, at a load average near 100 and after the young generation had been fixed at 256 MiB. The causes
are inferred from logs and code, and the changes were measured only together. The table above precedes them.

| Failure | Changes |
|---|---|
| `OutOfMemoryError` in the disk threads, with 152 MB queued for the peer | Evicted records were read back for followers without a bound; 8 MiB may now be in progress. Large frames wait while a queue holds 32 MiB. The budget excludes the young generation, and a run's minimum is halved while the others exceed the budget |
| All five paused. Another trial used 3.5 of the 4 GB of disk | The log of a spilling run leaves free the sum of all runs' largest spills |

A run with any spill file was also charged the whole send queues, which all runs share. It is now charged at most what it spilled.

## Limits

One shard's inbox or outbox is a single array, so the rule of a twelfth remains for it. A worker refuses one above an eighth of
its heap before a follower can receive it. Output rows [were added later](bugs/unsealed-rows-deadlock-runs.md).
