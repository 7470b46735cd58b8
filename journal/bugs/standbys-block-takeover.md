# A run stayed paused after one killed worker, because another run's standbys did not yield

**Found by** the checks `standbys-block-takeover` and `standbys-block-run-on-sibling-workers`.

**Symptom.** The only worker with room for the shard was outside the run's pool and full of standbys. The run was still `PAUSED` after 130 s.

**Cause.** Standbys yielded only on the workers of the stalled run's pool, although a run that lacks memory polls every worker.

A second cause appeared in the simulation. The stall ends with the plan, but the worker reserves the memory only once it has copied the shard. During a slow copy
the standbys returned, and the run paused again.

**Fix.** `MemoryDemand` makes standbys yield on every machine that could hold a shard of the stalled run beside the primaries. They stay away until the
heartbeats show the memory of all its primaries.

**Rejected.** Yielding in the pool first and elsewhere later would keep more standbys. But after 5 s the stalled run pre-empts other runs, which costs more.

**Test.** `StandbyYieldTest.givesMemoryToTakeoverOutsideThePool`. Its slow copy fails with only the first half of the fix.

**Cost.** One shard without memory stops the optional standbys of other runs on all such machines, for the time of its takeover.
