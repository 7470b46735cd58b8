# A block that depends on other rows completed with wrong results

**Found by** the independent test of the engine, by a model.

**Symptom** A `BlockProgram` that did not reset a variable between rows completed with other digests than the reference engine.

**Cause** Both executions used the same blocks.

**Fix** A replay of a jar passes one row per block, as the reference engine does, so the run fails before the first differing tick
is committed. Another block length would be cheaper, but a sparse tick fits one block of any length. This needs the [net
encoding](block-skips-zero-additions.md), so it starts with scenario version 4. A local sweep's second execution does the
same.

**Test** `CrossCheckTest.revealsDependenceOnOtherRows` and `CrossCheckSimulationTest`. The differential tests cross-check every
eleventh tick.

**Cost** The second execution of a `BlockProgram` loses the speed of blocks, and commits wait for it. With
`endemic` on 1.5 million people and one thread of a loaded machine, a tick took 178, 112 and 87 ms instead of 18, 24 and 28 ms,
alternating, with equal digests.
