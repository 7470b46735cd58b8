# A run that could never continue pre-empted all lower runs without end

**Found by** the independent test of sharing, by a model.

**Symptom.** Beside a high-priority run whose signals exceeded every heap, a small run was pre-empted 12 times in 120 s and
committed 2 ticks.

**Cause.** `resolveMemoryStall` suspended any lower run, and remembered nothing. Admission had the same cycle: a waiting run
pre-empted the stalled one after 60 s, which at once pre-empted it back by priority. Also, only the first stalled run was helped.

**Fix.** `StallHistory` records each stalled run's victims and whether its stall timed out. A victim is suspended once. A run
whose stall timed out goes to the end of the queue and does not use its priority, and one that stalled without competitors
suspends nothing. The record ends with a commit, the end of a competitor or a change of the workers. A separate stall resource for
the heap was rejected: it changes the stored format and covers only this cause.

**Test.** `AdmissionTest.suspendsARunOnlyOnceForAStallThatPersists`, `runsThatAlwaysStallDoNotStarveALowerPriority` and two more.
`QueueSimulationTest.completesEveryFittingRunBesideUnplaceableRuns` timed out in two of its three seeds before. Seed 3 of
`highPriorityRunPreemptsWithoutOvercommitting` was suspected of such a stall. It is only slow: in samples every 20 s, three runs
advance by about 33 ticks each, and the last ends after about 730 s. The test now also limits the time without a commit to 20 s.

**Cost.** A lower run may still be pre-empted once in vain, for about 10 s. A run that was stalled for 60 s and pre-empted may
wait behind lower ones.
