# Runs deadlock on the heap for their unsealed rows (open)

**Found by** the independent test of the fixes, by a model.

**Symptom.** Three runs with 400 MB of rows per tick each, on one worker with a heap of 2 GiB, all waited for over 2 minutes with
"The heap has no room for the output rows". One run with 280 MB per tick and a heap of 1 GiB stopped too.

**Cause.** By the code: [the budget of rows](bug-known-k12-output-rows-end-worker.md) is reserved per shard, and held while other
shards wait. A refusal also discards an executor's committed, unsealed rows, and its replay cannot reserve them again, so the seal
that would free the heap never happens.

**Fix.** Not attempted. Replays and the oldest open tick need precedence. Without the budget, such runs can end the worker, which
is worse.

**Test.** `HeapDeadlockTest.oneOfThreeRunsReservesTheRowsOfAWholeTick`, expected to fail. It shows the partial reservations, not
the replay.

**Cost.** None.
