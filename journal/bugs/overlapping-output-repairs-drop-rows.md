# Overlapping repairs deleted output rows

**Found by** the independent test of client histories, by a model.

**Symptom:** after two output parts were lost 2 s apart during a stall of the coordinator's disk, `results` exited with 0 and 676
of 1,086 lines.

**Cause:** the leader proposed a second, longer repair before it saw the first. Delivered last, the shorter one removed every part
that overlapped its range, with the rows outside it. Nothing checked that the parts cover the ticks.

**Fix:** from format version 4, a run has one repair at a time, and a repair that would split a part is neither started nor
delivered. `OutputCoverage` finds gaps and overlaps, also stored ones; `/outputs` withholds such a run, and the leader recomputes
the ticks. Requiring a part for every tick would have recomputed each stored epidemic that died out, since ticks without rows have
no part. Such ticks occur only at the end of a scenario, and there the `lastOutputTick` of a snapshot tells them from a gap. A
repair now extends its parts over its ticks without rows, so that it leaves no gap in the middle.

**Test:** `OutputCoverageTest`, `StoredDataRoutesTest.withholdsOutputsWithAGap`, and a new invariant of the simulation.

**Cost:** a gap without rows that an earlier release's repair left is recomputed once, or reported if the run cannot be
recomputed. A gap after the last part of a run without a later snapshot needed [a second fix](gap-after-last-output-part.md).
