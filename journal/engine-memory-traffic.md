# Halving the executor's cost

The target caches described here were replaced; see `incremental-signals.md`.

The main job was bound by its executors: about 900 core-ms per tick on one large machine and 1,500 on the 2-vCPU machines
of the cluster. The goal was half of that, which would also beat the Java kernel. The result is 0.70 on an idle machine and
0.60 on a saturated one, or 1.1 times the kernel: both goals are missed. Digests and `endemic`'s batches are unchanged.

## Result

`EngineBenchmark`, 16 threads of an otherwise idle 32-vCPU AMD EPYC (Zen 5) virtual machine, 50 million people in 256
shards, versions in turn. Core-ms per tick; the kernel's are 16 times its wall time.

| Workload | Before (559e8a4) | After | Kernel |
|---|---|---|---|
| Main job, fd2932c | 961, 896, 901, 930, 772 | 761, 632, 621, 651, 585 | 671, 617, 551, 625, 516 |
| Main job, 8ded7e8 | 1,060, 820, 925 | 820, 637, 630 | |
| `endemic`, `uniform`, 8ded7e8 | 1,101, 826, 919 | 705, 653, 551 | 592, 602, 581 |

The main job's digests at ticks 300 and 3,000 equal the reference engine's. On the cluster, 6efd1f1 took 1,100 core-ms in
one run.

The takeover path, in CPU ms per shard on a loaded machine, as means of 160 restores in one run each:

| | Restore | First tick | Second tick | Later ticks | Writing a capture |
|---|--:|--:|--:|--:|--:|
| Before | 8.0 | 6.8 | 4.2 | 3.1 | 6.8 |
| After (ab7b665) | 3.2 | 6.8 | 3.2 | 2.2 | 4.4 |

## Roofline

A shard has 195,000 vertices and, per tick, 355,000 signals, 7,800 transitions, 3,900 senders that start or stop and 8,300
remote ones that do. By my count it now loads about 22,000 scattered and 50,000 sequential cache lines. In the profile
they cost 16 and 6 ns each, or 0.65 ms. A C loop increments a random byte of 256 KB in 0.5 ns, which adds 0.2 ms. The
engine takes 2.4 ms:

| Share | Work |
|--:|---|
| 24% | Loops that only prefetch or copy |
| 23% | Model updates, about 600 instructions each |
| 15% | Increments, at 0.8 ns |
| 15% | Maintaining the target caches |
| 9% | Boundary entries, encoding and decoding |
| 7% | Wake draws and timer comparisons |

The first row is the gap to C. Java has no prefetch instruction, and a load that misses blocks retirement, so misses
overlap with each other but not with computation. A native prefetch routine could hide most of them. I did not build one,
because the system must be written in Java.

## Each change by itself

Separate runs of one build on the loaded machine differed by 20% or more. So all versions were loaded into one JVM, each by
its own class loader, and executed their ticks in turn on 32 `regional` shards. Two copies of one version then differ by 1
to 6%, so the smaller steps are uncertain. Figures are thread CPU time relative to the row above.

| Commit | Change | Ratio |
|---|---|--:|
| 0485ad2 | Broadcast calls in a list; boundary entries by a counting sort in per-thread buffers | 0.84 |
| b6fc510 | Target cache filled and scanned block by block, in the graph's 24-bit encoding | 0.87 |
| 65125b8, 2db939a | Vectorized wake draws and timer scans; updates next to their scan (measured together) | 0.93 |
| c5b9575 | Digest terms buffered and vectorized | 0.93 |
| 16d98d5 | Fewer bounds checks in the cache's loops | 1.04 |
| 714ff33 | Huge pages for state and caches; larger row batches | 0.94 to 0.99 |
| 3a3a442 | A table for incoming groups with one edge, at 9 bytes per person | 0.95, 0.96 |
| aec5feb | Shorter loops over the owners of cached targets | Within the noise |

aec5feb lowered its two loops from 6.2% to 4.6% of the profile. 16d98d5 shows no gain by itself; aec5feb builds on it. The
process holds 201 bytes per person in the steady state and 222 during the first wave, topology included.

The first two rows had one cause. A shard had a dozen bit sets of 24 to 52 KB that I had counted as cached. With other
shards running in between they are cold in every tick, and a loop of 50 instructions overlaps only a few of its misses.

Graphs that I did not tune on, by the same method, after relative to before: `uniform` 0.59; one shard of ten times the
size 0.59; 100,000 people in 8 shards 0.77 and in 256 shards 0.91; a `wavefront` outbreak 0.85, with no gain in wall time in
a new JVM; `heavy` 0.76; `hub` 0.65 combined and 0.87 uncombined.

## Rejected

- **The Vector API.** In a microbenchmark a shard's wake draws took 30 us with it and 45 us in auto-vectorized loops, and
  its timer comparisons 4 and 19 us. That is about 1% of a tick, for an incubator module, a JVM flag and very slow code
  until C2 has compiled it.
- **Forced inlining** of the whole update by a compiler directive: 0.96 and 1.00 on `endemic`, 0.98 on `realistic`, 0.96
  on `dense`. It needs a directive file that names each model's packages.
- **Sorting each batch of updates by state**, to make their branches predictable: updates fell from 21% to 17% of the
  profile, but sorting them, and their broadcasts back, cost as much.
- **Leaving the target cache to the hardware prefetcher**: 1.03 to 1.05. Touching it in 4 or 8 streams: no change.
- **Other increment loops**: 4 loads per chunk instead of 8 took 0.78 ns, loading one chunk ahead 0.75, and 64 or 2,048
  padding counters 0.80, against 0.80. Omitting the overflow check did not lower the loop's share.
- **Keeping C2 from inlining the phases into each other** did not lower its compile time (6.9 s either way).

Estimated, not built:

- 16-bit targets in blocked order would save 0.15 ns per increment and a third of the stream, but need an insertion and a
  deletion per target instead of per chunk.
- Caching only the targets that can be woken needs a row lookup whenever a person becomes susceptible, which costs what it
  saves, and the other neighbours would no longer be signalled.
- `prepareNextTick` still has a third of the time. Delivering last tick's remote broadcasts there and retracting those that
  stop would move about 6% and add 3%. Scanning timers there would move 6%, but the updates would load half of the column
  again. The rest needs the inbox or changes state that a capture may still read.

## Wrong guesses

- That C2 vectorizes any plain loop over arrays. The wake draw as one loop took 320 us per shard, more than the scalar code
  that it replaced, and 45 us as two loops. The timer comparison took 124 us on native memory and 19 us after copying to
  an array. The digest loop of captures, whose comment said that it was vectorized, became much faster when split too.
  Only the disassembly shows this.
- That huge pages would gain 10%, as a bump allocator did in a first trial. The real pool gains about 3%.
- That speculative store bypass was disabled, since compaction loops took 2 ns per element. A C probe showed that it is not.

## Release 0.2.0 against 0.1.0

Figures are the engine's CPU
milliseconds per tick, as the median and range of three runs alternated with release 0.1.0, on 16 threads of an otherwise
idle 32-vCPU AMD EPYC virtual machine. They include a verification of the checksums in every fourth tick. Graphs have 25
million people in 128 shards unless stated.

| Workload | CPU ms per tick | Release 0.1.0 | Ratio | Share in `prepareNextTick` |
|---|--:|--:|--:|--:|
| `endemic` | 282 (251-310) | 350 (292-381) | 0.81 | 69% |
| `endemic`, imported with random 63-bit ids | 341 (334-359) | 359 (346-394) | 0.95 | 69% |
| `endemic` with the transition list | 533 (511-582) | 788 (662-883) | 0.68 | 40% |
| `endemic`, weighted | 590 (554-698) | 805 (721-956) | 0.73 | 44% |
| `realistic` | 958 (876-1,090) | 1,139 (1,029-1,465) | 0.84 | 46% |
| A jar with a draw per edge and three sums | 2,036 (1,902-2,101) | 3,265 (2,988-4,051) | 0.62 | 62% |
| `dense`, ticks 9 to 20 | 4,406 (4,212-4,497) | 3,690 (3,688-3,748) | 1.19 | 43% |
| `heavy` | 351 (340-363) | 321 (312-395) | 1.10 | 16% |
| `hub`, 6 million people | 73 (67-76) | 80 (74-88) | 0.91 | 20% |
| The same, uncombined | 203 (202-223) | 249 (212-272) | 0.82 | 1% |
| `wavefront` | 39 (38-40) | 41 (39-45) | 0.95 | 67% |
| `endemic`, 1 million people in 16 shards | 13.7 (13.0-14.0) | 15.7 (15.5-17.8) | 0.87 | 69% |
| The same in 256 shards | 21.3 (21.0-23.8) | 23.3 (21.2-27.5) | 0.91 | 43% |
