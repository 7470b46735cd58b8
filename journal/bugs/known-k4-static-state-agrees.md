# Both executions agreed on a value in static state (open)

**Found by** the independent test of the engine, by a model.

**Symptom** A jar whose first vertex stored a value in a `ThreadLocal` completed with other digests than the reference engine.

**Cause** Both JVMs called the model for the same vertices in the same order.

**Fix** A replay of a jar precedes each batch of calls with dry runs for its last elements, in reverse order, and discards their
effects. A harmless cache stays harmless, but a stored value then comes from another vertex or edge, and a static counter is ahead
whatever the order of shards. Refusing writes to static fields would refuse harmless caches, and undoing them would rebuild a lazy
table for every vertex.

The first version called only the update, and only for the last vertex. It missed edge functions, wake functions and their
factors, wake scales, predicates, classifiers and group functions, and any branch that the last vertex does not take. All of
these now have dry runs. Their number per batch is 256 divided by the shard count, since many shards already execute in two
orders. A group function is called only where the dry run adds to its counter, because it need not be defined elsewhere.

What remains cannot be fixed by more executions: any finite set of orders misses a stored value on which its first calls agree.
Whether a write to the heap is a harmless cache is undecidable, and the released manual permits such caches. A difference is also
lost if the only process that saw it ends first, although these kinds recur in the next replay.

**Test** The nine `reveals` tests of stored values in `CrossCheckTest`, and `acceptsCacheThatDependsOnNoVertex`.
`revealsStoredValueThatIsEqualForFirstAndLastVertex` shows what remains, and is expected to fail.

**Cost** In the second execution, up to 256 more calls per batch with one shard, and one with 256 shards. The setup rounds of
samples and censuses evaluate their functions twice.
