# Jars, inactive closures, `dense` and `heavy` after the block engine

Four workloads missed their goals: a per-vertex jar took 1.10 of 0.2.0, an inactive closure 1.64 of `endemic`, and `dense` and
`heavy` 1.12 and 1.11 of 0.1.0. **The jar is fixed, `dense` equals 0.1.0 within the noise, the closure still costs 1.23, and `heavy`
is not improved.** [The table](#release-030-against-its-predecessors) has the figures of 7c7ed797.

## Method

12.5 million people in 64 shards, on 16 threads of an idle 32-vCPU Zen 4 machine. Each build ran in its own JVM, and the JVMs
executed 4 or 8 ticks in turn, with equal digests. A ratio is the median over one run, of the CPU time of the Java threads; each
row has three runs. Figures marked *profile* are from one profile with 6.25 million people on 4 threads of a shared Zen 5 machine.
They only locate a cost.

## The jar

The compiler directive named the package of the program's class. For a jar that class is the wrapper `ScopedProgram`, so the
directive never named the jar's own package, in 0.2.0 either. C2 inlined `update` only if it happened to compile the loop first.
The compilation log showed a loop of 928 bytes instead of 7,000, with "already compiled into a big method". This explains why
[earlier runs](update-passes.md) varied between 0.93 and 1.11.

| Change | Commit | With over without | Over 0.2.0 |
|---|---|---|---|
| None | e1c7778c | | 1.01, 1.03, 1.07 |
| The directive names the jar's package | 76a70771 | 0.89, 0.90, 0.93 | 0.90, 0.93, 1.00 |
| First payload words and source keys gathered per block, with parallel edges corrected afterwards | f128f04b | 0.97, 0.96, 0.96 | 0.87, 0.90, 0.96 |

The same wrapper hid that a jar's program was a `BlockProgram`, so such a jar got blocks of one row (53edf671; not timed). Its
wrapper opens no scope for identity hash codes, since a sequence per block would depend on the block's other rows. Hashing a new
object by identity therefore fails in both engines.

| Rejected | Profile, ms per tick |
|---|---|
| Blocks of 256 rows, or padding between the cached columns against 4 KiB aliasing | The update loop took 113 and 107, against 124. It varied from 74 to 146 with the inlining |
| Source keys by row, with the call for parallel edges still inside the loop | 66 against 38; 29 without the call |
| One loop over the three sums of a target, instead of one per sum | 49 against 30 |

## The inactive closure

A scenario with a closure sends a payload in every tick, and the bytes of stored batches rule out
[sending the counted type instead](pull-by-column.md). So the receiver now does less with them:

- While all payloads have one level and nothing is pulled, the list of signals on cut edges is dropped, and a start or stop takes
  the path of a counted signal through `GroupTargets`. A pull builds the list again from the repeating groups. The list is
  dropped after 6 idle ticks, which is an estimate of what building it costs, and a restored shard starts with it.
- The payloads of incoming groups are stored as their exclusive or with the first one, in an array that is allocated at the first difference.

| Change | Commit | With over without | Over `endemic` |
|---|---|---|---|
| None | 8245c7f4 | | 1.50, 1.58, 1.51 |
| No list while nothing is pulled | f0dec7a6 | 0.93, 0.92, 0.93 | 1.41, 1.44, 1.41 |
| Wakes without a sort or a branch; started payloads copied from their calls (together; no state) | 348b2f08 | 0.97, 0.98, 0.93 | 1.37, 1.41, 1.30 |
| No stored payloads while all are equal | ae7f1937 | 0.91, 0.92, 0.98 | 1.25, 1.30, 1.28 |

What remains is spread over about ten steps, none above 3% of a tick in the profile. Most are at the sender, whose payload column
is part of every capture: it is compared at a start, read at a stop and verified. The model also encodes payloads, and a wake is
drawn twice, against its level and exactly.

## `dense`

Before any change it took 1.02, 0.94 and 1.02 of 0.1.0 by this method, so most of the 1.12 was noise. So is the 0.88 of the table.

| Change | Commit | With over without | Profile, ms per tick |
|---|---|---|---|
| Prefetching the sums of cut edges, with the fused clearing below | 2d3d7d09 | 1.00, 0.95, 0.98 | 171 to 89. A shorter loop without the prefetch took 138 |
| Payloads copied to and from batches without a check per element | 8245c7f4 | 1.06, 0.99, 1.00 | Encoding 86 to 51; storing 34 to 23 |

Neither gain exceeds the noise; they add no state. The result is 1.08, 0.89 and 1.00 of 0.1.0. Gathering the neighbours' payloads is 42% of a
tick in both versions: 2.3 ns per edge, with 1.5 MB of payloads per shard against a second-level cache of 1 MB.

## `heavy`

It takes 1.15, 1.20, 1.11, 1.02, 1.16 and 1.01 of 0.1.0 by this method, and 1.11, 1.15 and 1.13 before these changes. On 4 threads of the
Zen 5 machine it took 0.74, so the loss appears only on the other processor, with 16 threads. In a profile there, verification takes 21.5 of 179 ms, and 0.1.0
has none: 8.0 for the sums, 6.9 for the two written columns and 6.7 in `verifyState`, mostly for payload pages with about two senders each.

| Variant | With over without | Decision |
|---|---|---|
| Verifying and clearing the sums in blocks (2d3d7d09) | 0.94, 1.02, 1.01 | Removed after the table was measured |
| Blocks of 256 rows | 1.00, 0.99, 1.00 | No |
| No prefetch of the sums of cut edges; a prefetch for local edges too | 1.01, 0.97, 1.01; 1.02, 1.00, 0.99 | No |
| Streaming the sums of a block instead of prefetching each | 1.11, 0.97, 0.96 | No |
| Scattered reads of the columns, verified only in `verifyState` | 1.17, 1.10, 1.15 | No |
| Verifying a page instead of prefetching it, and not again after the write | 0.98, 0.95, 0.97 | No: a flip between the verification and the read could be committed |

## `realistic`

I guessed that a conditional store delays the loads after it, and selected pulled signals through bit masks instead (706a87ca, reverted).
In the profile, matching local rows took 7.2 ms instead of 6.7, and the two scans of the signals on cut edges 15.9 instead of 3.4. In C, a
store whose address depends on a load costs only 0.14 ns more than one whose address does not. `endemic` and `realistic` remain at about 0.8 of
0.2.0, for the reasons in [edge-visits.md](edge-visits.md) and [pull-by-column.md](pull-by-column.md).

## Release 0.3.0 against its predecessors

From `benchmarks/engine-workloads` (`prepare DIRECTORY 12500000 47713`), with `per_tick`.
Figures are the engine's CPU milliseconds per tick, as the median and range of three runs alternated with the releases, on 16
threads of an otherwise idle 32-vCPU AMD EPYC virtual machine. All digests are equal. The figures include a verification of the
checksums in every fourth tick, except in 0.1.0, which has none. Graphs have 12.5 million people in 64 shards unless stated.

| Workload | CPU ms per tick | Release 0.2.0 | Ratio | Release 0.1.0 | Ratio |
|---|--:|--:|--:|--:|--:|
| `endemic` | 111 (107-114) | 134 (130-160) | 0.82 | | |
| `endemic`, imported with random 63-bit ids | 163 (153-168) | 184 (180-198) | 0.88 | | |
| `endemic` with the transition list | 248 (217-256) | 307 (299-315) | 0.81 | | |
| `endemic` with a closure that is not active | 136 (127-141) | 308 (295-336) | 0.44 | | |
| `endemic`, weighted | 264 (258-309) | 294 (274-321) | 0.90 | 430 (417-449) | 0.61 |
| The same: ms per shard for a restore and its first tick | 15.7 (13.9-15.9) | 24.1 (18.9-25.4) | 0.65 | 18.3 (17.4-18.3) | 0.86 |
| `realistic` | 376 (314-391) | 482 (456-520) | 0.78 | | |
| `covid`, ticks 101 to 670 | 467 (416-502) | 616 (496-636) | 0.76 | | |
| A jar with a draw per edge and three sums | 934 (829-1,035) | 1,007 (970-1,104) | 0.93 | | |
| `dense`, ticks 9 to 20 | 1,825 (1,767-2,337) | 1,978 (1,918-2,143) | 0.92 | 2,076 (1,773-2,178) | 0.88 |
| `heavy` | 198 (153-198) | 214 (191-220) | 0.92 | 156 (139-177) | 1.27 |
| `hub`, 6 million people | 72 (72-87) | 77 (75-80) | 0.93 | | |
| The same, uncombined | 218 (218-263) | 216 (208-247) | 1.01 | 264 (248-275) | 0.83 |
| `wavefront`, with its first seed only | 10.4 (10.0-12.8) | 10.8 (10.5-11.8) | 0.96 | 10.0 (9.8-10.5) | 1.04 |
| `endemic`, 1 million people in 16 shards | 10.4 (10.2-11.2) | 12.4 (12.3-12.7) | 0.84 | | |
| The same in 256 shards | 23.1 (22.4-25.5) | 22.3 (22.0-22.6) | 1.04 | 24.4 (23.3-26.1) | 0.94 |
