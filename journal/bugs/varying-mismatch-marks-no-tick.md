# Replays that differed in varying ticks never failed the run

**Found by** the script `varying-mismatch-marks-no-tick`, with a jar in which only every second execution of a tick differs.

**Symptom.** With `verify = "sampled"`, all 4,000 ticks were committed and served, with 4,096 `corruption` events and no suspect tick.

**Cause.** `ShardFaults` counted a second difference only in the same tick, and forgot the first once a replay had passed it. It also
counted per worker and shard, so audits that rotate could each find a first difference.

**Fix.** [`FaultPolicy`](../verification-policy.md) takes any earlier disagreement of the shard on that worker as the first. For a jar,
`FaultHandler` also counts the differences of all workers and shards, and marks the earlier tick. It does not for a built-in model:
there a repeated replay that succeeds has outvoted the faulty one.

**Test.** `VaryingDifferenceTest`, and `FaultHandlerTest.marksEarlierTickAfterDifferencesOfAJarOnTwoWorkers`.

**Cost.** Two transient errors in one worker's replays of one shard now fail a run, unless two machines have agreed on the second's tick.
