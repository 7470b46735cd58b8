# The terms of a setup round ended the worker

**Found by** the independent test of the engine, by a model.

**Symptom.** A census of 5 million groups on 64 shards ended a worker with a 2 GiB heap in `SetupTerm.mergeTerms`.

**Cause.** Each shard's term has a word per group. The worker kept all terms until the last arrived, and cached them for repeated
requests. The coordinator kept one per report, and its repetitions asked for one report per shard.

**Fix.** The plan tells the size of a term in advance. `SetupRunner` merges terms as they arrive, computes at most 32 MiB of large
ones at a time, and caches none of them. The coordinator merges large terms on arrival, repeats a request per worker, and asks for
128 MiB at a time. A single term above an eighth of the heap stops the shard on that worker with that reason. The script's run now
completes. A limit on terms times shards at submission was simpler, but would have refused runs that complete on many workers.

**Test.** `HeapLimitTest.completesRunWhoseSetupTermsExceedTheHeapTogether`, `JobsTest`.

**Cost.** Rounds with terms of many megabytes have less parallelism.
