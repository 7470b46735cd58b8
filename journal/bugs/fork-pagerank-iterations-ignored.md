# A fork ignored pagerank's further iterations

**Found by** the independent test of the clients, by a model.

**Symptom.** A fork that raised `iterations` after the parent's last one completed with the parent's ranks, which looked like
convergence.

**Cause.** The last iteration sends no ranks and keeps no vertex active. A fork that lowered `iterations` below its tick, or
changed `damping` too late, was ignored likewise.

**Fix.** `PageRankModel.checkFork` refuses all three and names the remedy. Resuming was rejected: it would need a tick without an
iteration, so the fork would differ from a new run. Stored forks are not checked.

**Test.** `GraphAlgorithmTest.refusesForkWhoseOverrideCannotTakeEffect` and `forkBeforeLastIterationEqualsNewRun`.

**Cost.** None.
