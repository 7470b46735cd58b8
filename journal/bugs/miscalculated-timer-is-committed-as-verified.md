# Miscalculated state outside the digest was committed as verified

**Found by** the independent test of the core, by a model.

**Symptom.** One bit of a model's parameters was flipped on one of three workers, such that only derived timers or wake flags came out wrong. When they took
effect, the standby's difference discarded the tick, and the next attempt committed it wrongly, within `verified_tick`. In other trials the healthy workers
were blamed, and the run failed after 21 attempts.

**Cause.** A log position covered the digest and the shard's earliest timer, but a capture holds more. The faulty executor's checkpoint was installed and copied,
so both executions of the next attempt started from its state, or one of them did.

**Fix.** `TickResult.auxiliaryHash` covers the rest of a capture and enters the position, so the difference shows in the tick that writes the value. A checkpoint or
snapshot counts only once its position is committed, and a recomputation is compared by positions too. Runs of format versions 1 to 3 get 0, which leaves their positions as they were.

| Part of a checkpoint or snapshot | Compared through |
|---|---|
| Tick, fields, outbox, unsealed rows | The position, as before |
| Derived timers; payloads of the shard's own broadcasts | The page checksums of their columns |
| Wake flags, `stayActive` requests, senders, senders of one tick, incoming groups that repeat | The checksums of their sets |
| Per-edge signals on local edges | The CRC of their records |
| Payloads of incoming groups that repeat | A new sum of a hash per payload word |

Three checksums depended on an executor's history, and would have failed valid runs:

- A derived timer's column grew with the largest value so far, and its checksum depends on the element size. It now always has 4 bytes, as the memory estimate assumed.
- An update that started and stopped a broadcast stored its payload, although a deferral may skip it. That payload is now discarded.
- Incoming payloads are stored relative to the first one, and a restore drops those of stopped broadcasts. Hence the new sum.

A capture now also checks that the hash is still that of the last tick, since it first rolls back early updates. Its encoded sets had waited on the heap without a checksum
during a paced write, and now have a CRC.

Comparing the checkpoints of two executors was rejected without being built: they are taken at different ticks, each would wait for the other, and a recomputation has only one.
Extending the digest would have changed published values.

**Test.** `AuxiliaryHashTest` and `TickHashesTest`. Against false differences, `DifferentialRun` compares the hash under restores, early work, forks, cross-checking and other block lengths,
and `EpidemicDifferentialTest` under restores after every tick and another thread count. `NetEffectsTest.ignoresPayloadsOfBroadcastsThatStopInTheSameUpdate` shows the second case above.

**Cost.** Per tick, a sum of one checksum per 512 vertices for each timer or payload column; and a hash per payload word of each incoming repeating broadcast that starts or stops.
A local `endemic` run of a million people took 43, 37 and 57 s of CPU time before, and 34, 38 and 45 s after, alternating on a loaded machine, so the noise hides any difference. One longer pair
took 87 and 97 s. Workloads with payloads were not measured. Runs of earlier versions remain without the comparison.

The checksums are linear: one or two flipped bits always change them, but many differences can cancel by chance. A jar whose deferred update would change a derived timer or a wake flag breaks
its promise, and now fails at that tick. A miscalculation in the encoder of a capture, after these checks, is found only by a replay of later records.
