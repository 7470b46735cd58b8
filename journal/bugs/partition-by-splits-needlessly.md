# `--partition-by` split a value needlessly

**Found by** the independent test of the importer, by a model.

**Symptom.** One of four counties was split, although two pairs of whole counties met the limits.

**Cause.** The rebalancer moves one group at a time, and this packing needs an exchange.

**Fix.** Before splitting, `GroupPacker` searches assignments of whole groups, largest first, for up to 1,024 groups and 10
million steps. Beyond that the problem, bin packing, is left to the single moves, which rarely fail with many small groups.

**Test.** `PartitioningTest.keepsValuesWholeIfOnlyAnExchangeMeetsTheLimits`.

**Cost.** Such a graph gets another `graph_id` when imported again. Its `content_hash` and results stay.
