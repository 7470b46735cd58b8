# The common pool changed a jar's results

**Found by** the independent test of the engine, by a model.

**Symptom** A jar that summed with `ConcurrentHashMap.reduceValues` completed with other digests than the reference engine.

**Cause** Bulk operations split by the size of the common pool, which was equal in both JVMs of a worker.

**Fix** Their threshold is rewritten to `Long.MAX_VALUE`, which means sequential execution. A search for other ways to the pool
found more: `parallelPrefix` of integers is now sequential and a pool's parallelism is 1, while `Executor.execute` on a
`ForkJoinPool`, the timeouts of `CompletableFuture`, `SubmissionPublisher` and `mapConcurrent` are refused.

**Test** Eight expressions in `ModelDeterminismTest`.

**Cost** At first this applied to stored runs too, which [made them suspect](stored-jar-meets-new-call-rules.md).
