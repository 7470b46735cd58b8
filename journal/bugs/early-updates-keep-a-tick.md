# Early updates kept a whole tick's rows on the heap

**Found by** `HeapLimitTest.survivesRunWhoseRowsOfOneTickExceedTheHeap`, which failed once on a loaded machine.

**Symptom.** A jar with 520 MB of rows per tick exhausted its process's heap of 384 MiB, and its run failed. With one slow shard in tick 0, the process
ran out of heap in the updates of tick 1; that run completed after a restart of the process.

**Cause.** While a tick waits, each idle shard executes its early updates, and keeps their rows until the tick is released. With a long enough wait, those are the rows
of all shards. The first guess was the machine's 32 cores, but the test's worker has two compute threads on any machine.

**Fix.** Early updates are rolled back if their row buffers exceed the shard's part of a sixteenth of the heap, and a failed attempt releases its buffers.

**Test.** `EarlyUpdateTest.keepsNoRowsBeyondTheShardsPartOfTheHeap`. The system test is unchanged.

**Cost.** Such a shard repeats the updates with the tick, and attempts them less often. The time was not measured.
