# Recoveries without a fault, and false states

**Found by** round 7 of [the independent check](../independent-check.md), and the independent tests of the core and the dashboard, by models.

**Symptom.** (1) When a coordinator regained contact, the first worker to answer took over shards of healthy workers. (2) A queued load
reported `corruption`. (3) A worker's loss moved runs to another coordinator. (4) After a restart without workers, a run stayed
`RUNNING` for 5 s or more. (5) A `COMPLETED` run showed a pause reason.

**Cause.** (1) Silence counted against each worker, even if all were silent. (2) The blob store had deleted a surplus copy of the graph file.
(3) Coordinators notice a loss at different times, so one briefly reached more workers. (4) Only a plan reported shortages, and the
first plan waits for the holders. (5) The stall of the final snapshot was shown as the run's reason.

**Fix.** (1) A takeover needs a worker that answered throughout. Otherwise the primary is awaited for the length of the outage plus 0.7 s, at most
5 s. The first attempt passed in the simulation, but real processes still moved 5 to 18 of 24 shards per outage: sleeping shards were
imported from a snapshot, and on loaded cores the other workers were not yet suspect when the first timed out. Both are covered now, and
six outages of 4 s moved none. (2) A missing file that the store does not list is not reported. (3) The difference must last for 0.5 s.
(4) Holders without heartbeats pause the run after 1 s. (5) The export shows that reason instead.

**Test.** `LostContactTest`, `PlannerTest.awaitsPrimaryAfterAnOutageOfAllWorkersBeforeItImportsASnapshot`,
`FailureDetectorTest.suspectsAllSilentWorkersWhenTheFirstTimesOut`, `TopologiesTest`, `RunReassignmentTest` and `StrandedPrimaryTest`.

**Cost.** If all workers fail together and some never return, their takeover starts up to 5 s later. A run leaves a coordinator that is cut off 0.5 s later.
