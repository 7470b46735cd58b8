# Both executions agreed on a value in static state

**Found by** the independent test of the engine, by a model.

**Symptom** A jar whose first vertex stored a value in a `ThreadLocal` completed with other digests than the reference engine.

**Cause** Both JVMs called the model for the same vertices in the same order.

**Fix** A replay of a jar first calls the model for the last active vertex, and discards the effects. A harmless cache stays
harmless, but a stored value then comes from another vertex, and a static counter is ahead whatever the order of shards. Refusing
writes to static fields would refuse harmless caches, and undoing them would rebuild a lazy table for every vertex.

This is a test, not a proof. It misses a value that is equal for the first and the last vertex, and state that only edge
functions, classifiers or predicates write. A difference is still lost if the only process that saw it ends first, although these
kinds recur in the next replay.

**Test** `CrossCheckTest.revealsValueThatFirstVertexStores` and `acceptsCacheThatDependsOnNoVertex`.
`revealsValueThatFirstEdgeStores` shows what remains, and is expected to fail.

**Cost** One more call per shard and tick in the second execution.
