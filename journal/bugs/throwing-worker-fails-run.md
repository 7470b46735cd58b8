# A machine that caused model exceptions or wrong signal totals failed a valid run

**Found by** a review of the fix for [a miscalculating worker](miscalculating-worker-fails-run.md), by a model.

**Symptom.** In the simulation, one of three machines threw a model exception in every tick, and a built-in run failed at its second attempt. If it
miscounted the applied signals instead, the run failed after 21. No wrong tick was committed.

**Cause.** The second attempt after an exception used the same primary. The barrier found wrong totals, which name no shard, before a standby had replayed the
tick, so the discard had no machines and identified none.

**Fix.** A discard after an exception stores the machine. With two other machines, it is avoided like a drained one until that tick is committed, and for the rest
of the run if it throws again later. An exception of the model recurs on the next machine, and still fails the run at the second attempt.

Counting exceptions as differences was rejected. A model's own exception would then name healthy machines, and the run could pause for their standbys instead of failing.

Wrong totals stop releases and commits at once, but are reported only after 2 s. A log position covers both counts, so the standby of the faulty shard
reports a difference first, with its two machines.

**Test.** `MiscalculatingWorkerTest.completesRunBesideMachineThatThrows`, `completesRunBesideMachineWithWrongSignalTotals` and
`failsRunWhoseModelThrowsOnEveryMachine`. Without the fix, 6 of the first two tests' 12 cases failed.

**Cost.** An avoided machine loses its replicas, so a run on three machines may keep two copies. It remains the last resort, so the run still fails if the others
are down or lack memory, as it does on two machines. A standby that takes over 2 s for a tick identifies nobody by wrong totals. A jar's first exception fails its run, as documented.
