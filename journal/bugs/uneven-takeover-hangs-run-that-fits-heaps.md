# An uneven takeover hung a run that fitted into the survivors' heaps

**Found by** the independent test of the core, by a model.

**Symptom.** Three workers each had the heap for 17 executors, and a run had 30 shards. In 4 of 12 kills of one worker, the takeover gave a survivor too many
primaries, such as 20. The run stayed `RUNNING` without a commit, and after 60 s one worker had 29 or all 30.

**Cause.** As in [the hang after a restart](heap-limit-run-never-resumes-after-worker-restart.md), the planner did not know the limit, and evacuated the worker that refused its executors.

**Fix.** That bug's fix: a takeover gives no worker more primaries than its `ExecutorLimits`. The tester's script then passed all 8 kills.

**Test.** `ExecutorHeapLimitTest.dividesShardsByTheSizeOfTheHeaps` covers the rule. No test repeats this placement.

**Cost.** None beyond that fix's.
