# `results` needs heap for the rows of a whole tick (open)

**Found by** the work on [streaming result tables](result-streaming.md), by a model.

**Symptom.** `results` with a heap of 96 MiB ends on a tick of 6.4 million rows, which the cluster had stored. It names the heap's limit and how to raise it, and nothing is lost.

**Cause.** A tick's encoded and decoded rows are on the heap while they are sorted by vertex id, at 8 bytes per value and twice that if they are out of order.

**Fix.** None was tried. It needs an external merge of the shards' rows, and tables that accept a tick in parts, whereas `ResultTable.appendTick` takes all of its rows.

**Test.** `HeapLimitTest.writesResultsWhoseRowsOfOneTickExceedTheClientsHeap`, expected to fail.

**Cost.** None.
