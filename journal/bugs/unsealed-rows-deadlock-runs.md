# Runs deadlocked on the heap for their unsealed rows

**Found by** the independent test of the fixes, by a model.

**Symptom.** Three runs with 400 MB of rows per tick each, on one worker with a heap of 2 GiB, all waited for over 2 minutes with
"The heap has no room for the output rows". One run with 280 MB per tick and a heap of 1 GiB stopped too.

**Cause.** [The budget of rows](known-k12-output-rows-end-worker.md) was reserved per shard, and held while other shards waited.
A refusal also discarded an executor's committed, unsealed rows. Its replay could not reserve them again, so the seal that would
have freed the heap never happened.

**Fix.** Rows are no longer reserved or refused. They count toward the run's share of the heap, and `SignalHeap` spills them as it
does signals, in files of their own, because they live longer. Freeing the heap therefore needs only the disk: no commit, no seal
and no other run. A seal reads one tick of one shard at a time, and a capture reads its rows and its outbox only when it is written.

A checkpoint still has all unsealed rows of its shard on the heap while it is written or read. `UnsealedRowLimit` therefore stops
releases while those exceed a 64th of the smallest heap, whatever the number of workers. It counts only completed ticks, whose
commit and seal need no further release. Loading a checkpoint is admitted by the size of its header.

Precedence for replays and for the oldest open tick was considered and not built. Two workers could prefer different runs, a run
would have to give up rows that it had computed, and a tick above the limit could never complete, although it did without a budget.

**Test.** `HeapLimitTest.completesRunsWhoseRowsTogetherExceedTheHeap` and `completesRunWhoseRowsOfOneTickExceedHalfOfTheHeap`,
`OverloadTest.sealsSpilledRowsAcrossTakeover`, `SignalHeapTest.keepsNoObsoleteSignalsOnDiskForUnsealedRows`, `UnsealedRowLimitTest`.

**Cost.** Rows beyond the share, about 340 MiB with the default heap, take disk space until their seal, and are written once and
read at least twice more. A run with over 32 MiB of rows per shard and tick no longer executes a tick while it seals the one before.
