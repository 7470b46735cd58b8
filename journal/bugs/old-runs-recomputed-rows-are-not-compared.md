# Without a standby, the recomputed rows of an earlier release's run were not compared

**Found by** the fix for [recomputed rows](recomputation-stores-miscalculated-rows.md).

**Symptom.** If all copies of an output part of such a run, or of its fork, were lost, and the repair miscalculated only rows,
those rows were stored. A recomputed snapshot could likewise hold wrong signals of its last tick.

**Cause.** Earlier releases kept no hash of a tick's rows, and a recomputation executed once. Only its digests and counters were
compared. The first fix gave a built-in model's repair standbys, which left out jars, one machine, and clusters without spare memory.

**Fix.** `RecomputationCheck` gives a jar's repair, and any on one machine, the [second execution of a jar](../jar-replay.md), which needs no other machine and no
spare memory. Otherwise a built-in model first gets standbys, because they tolerate a machine that keeps miscalculating. If a tick lacked one, the result
is dropped and the repair repeated with a replay. Two whole recomputations with a comparison of their parts were not built: the parts' ranges depend on timing.

A snapshot is recomputed in the same way, unless its ticks had `verify = "sampled"`. A new fork's jar with that setting is also repaired by one execution, as it was
computed: a replay would cross-check it, and so could withhold its rows for good.

**Test.** `RecomputedRowsTest.repeatsRepairWithMiscalculatedRowsOfAnEarlierRelease` and `repeatsRepairOfAnEarlierReleaseThatLackedStandbys`, and
`JarRecomputationTest.replaysRecomputationThatNoHashVerifies`.

**Cost.** Those recomputations take twice the CPU time, or three times if a standby was missing, and a jar's takes a second JVM. The lost rows of an old jar
that two JVMs do not agree on are not replaced.
