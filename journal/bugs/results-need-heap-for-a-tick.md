# `results` needed heap for the rows of a whole tick

**Found by** the work on [streaming result tables](../result-streaming.md), by a model.

**Symptom.** `results` with a heap of 96 MiB ended on a tick of 6.4 million rows, which the cluster had stored. It named the heap's limit, and nothing was lost.

**Cause.** A tick's encoded and decoded rows were on the heap while they were sorted by vertex id, at 8 bytes per value and twice that if they were out of order.

**Fix.** Beyond an eighth of the heap, a tick's rows go to a temporary file as sorted segments, which `RowSpool` merges in stable order. Tables read the rows in batches;
`rt` reads them twice, since it must count all secondary cases of a tick before it records that tick's cases. The encoded outputs of a large tick are copied from their
mapped files one shard at a time. `TextSorter` could not be reused: it needs the row count in advance, and a uniform sample in its first rows.

**Test.** `HeapLimitTest.writesResultsWhoseRowsOfOneTickExceedTheClientsHeap` compares the bytes with those from a large heap. `RowSpoolTest` covers text ids and the order of a
vertex's rows, and `ShardedResultFilesTest` compares spilled transitions, counts and `rt` with the reference's files.

**Cost.** A spilled tick needs 8 bytes of disk per value, which the size estimate omits, and is merged on one thread per table. The heap must still hold one shard's encoded
output of one tick, which a worker limits to an eighth of its own heap.
