# A flipped bit in a graph copy committed wrong ticks

**Found by** the review of known bugs, by a model.

**Symptom** One flipped bit in a worker's copy of the graph served 38 and 59 wrong ticks, and then failed the run.

**Cause** The copy was verified only at checkpoints.

**Fix** A primary's records enter the log only after its state, and then its graph copy, have been verified. A mismatch discards
the uncommitted ticks, and the run continues on a new copy. The commit rule is unchanged.
This stalled ticks, and was replaced by [a rule for commits](../graph-copy-check.md); the rest of this note describes the first fix.

The copy is immutable, so `GraphVerifier` reads it while ticks continue. A check inside the executor's task would have delayed
nearly every barrier of a large cluster. It uses the log lane: model code can block all compute threads, and paced checkpoints can
occupy the disk threads. One task reads all waiting copies, at most 1 GB per second and run, and at least every 400 ms. Setup
rounds no longer wait for the log, or a model with a selection would read the graph in every tick.

The new timing exposed a race in `SingleDifferenceTest`: a recomputation of a jar whose own audit failed first was repeated, and
its difference from the committed tick was lost. That exception existed because a damaged copy could commit wrong ticks, so
version 4 drops it.

A flip together with a crash of the same worker before the next check remained. A setup term of the damaged copy then stayed in
the globals and a wrong tick was committed, or a jar's run failed on the difference from its next execution. Both results now leave
their task only after the whole copy has been verified. Two cheaper designs were not built. Verifying only ids and attributes misses
a term that derives from the state of an earlier damaged tick. Repeating the term on the next executor fails if the coordinator
crashes too, because its successor adopts the outcome from the other shards.

**Test** `MemoryCorruptionTest.commitsNoWrongTickAfterFlipInEdge`, which replaces a test that expected wrong ticks,
`usesNoSetupTermOfDamagedGraphCopy`, `completesJarAfterFlipInEdgeAndCrash` and `JarRecomputationTest`.

**Cost** By the rate limit, about a tenth of a core per run and worker, and more above 400 MB of graph per worker. Commits trail
by up to 400 ms more, which a window of 256 ticks turns into a limit on the rate of very short ticks.

Each setup round, and each tick of a jar, reads the graph once more, which matters most where ticks are sparse. On a graph of 1 million
people (172 MB), with one worker on four cores of a loaded machine, in two alternating pairs: 150 ticks of `covid.toml` took 23.7 and 26.8 s
instead of 21.8 and 21.7, and 100 ticks of the example jar 15.2 and 18.5 s instead of 17.2 and 15.7.
