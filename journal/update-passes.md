# The passes of a block update

After [the block API](block-api.md), `endemic` took 0.75 of the CPU time of 0.2.0 against a goal of 0.5, and `heavy` 1.10.
Updates were the largest gap to [the prototype](sampling.md). This entry covers timers, columns, checksums and the model's
loops. **No change here gains more on `endemic` than two equal builds differ, and the goal is missed.**

## Method

Separate processes differed by up to 30%, so the builds ran in one JVM, each in its own class loader on one copy of the graph,
and alternated every 4 ticks (20 for short ticks). The figure is the CPU time of the Java threads, with a verification in every
fourth tick; 0.1.0 has none. The final digests were equal in every run. Each class loader gets its own compiled code, so a
noise of about 2% remains. Graphs have 12.5 million people in 64 shards unless stated.

## Each change by itself

`endemic` on 16 threads of an idle 32-vCPU machine, in six runs. Each row is a build with all changes but one, relative to the
build with all of them. That build took 0.73 (0.71-0.76) of 0.2.0.

| Without | Commit | Median | Range | Kept |
|---|---|--:|---|---|
| Nothing: a second copy of the build | | 1.010 | 0.985-1.059 | |
| Vectorized sums of checksums | 29b14586 | 1.016 | 0.997-1.033 | Yes |
| One word per write in the undo log | d00464a8 | 1.020 | 0.976-1.026 | Yes |
| Shortcuts for empty and complete selections | df20eaab | 1.020 | 1.003-1.037 | Yes |
| Blocks of 1,024 rows instead of 512 | a65314d8 | 1.004 | 0.989-1.018 | Yes |
| Early vertices outside the active set | 71e8f0e8 | 1.024 | 0.992-1.047 | Yes |
| Vectorized encoding of toggles | c1c2943b | 1.011 | 0.978-1.037 | Yes |
| Fewer writes to a set's summary | 213ed38b | 1.003 | 0.987-1.019 | Yes |
| Lookups and counters by vectorized comparisons | af961eb2 | 1.012 | 1.000-1.029 | Yes |
| Counted infections in integers | ad6da900 | 1.019 | 0.997-1.040 | No |
| One pending difference per column, instead of adding to page checksums | abcd9245 | 1.002 | 0.967-1.039 | No |
| Unchecked loads that join the matches of timers | 844c5bbe | 1.024 | 0.988-1.051 | No |
| Streaming a column up to 128 bytes per row, instead of 96 | c38f87cc | 1.019 | 0.974-1.039 | No |
| The same, instead of 256 | 08a05190 | 1.023 | 1.007-1.030 | No |

The kept changes add no state between ticks. The pending difference looked like 2% in a profile, but it lets two flips cancel
anywhere in a column instead of in one page. Streaming was meant to leave the columns in the cache for the early updates; a worker
runs those as a separate task. The bulk writes of 64-bit columns (63ce2617) were not measured alone.

The following runs used 4 threads of a shared machine, and 3.1 million vertices in 16 shards for `heavy` and the jar.

| Change | Commit | Workload | With over without | Kept |
|---|---|---|---|---|
| Verifying a wide field's pages right after a dense write | 5ac68702 | `heavy` | 0.96, 0.98, 0.96 | Yes |
| `Arrays.mismatch` for the rare changes of a cached column | 5b3dd2bb | The jar | 0.96, 1.01, 0.96 | Yes, as a6b45755 |
| Clearing a sparse region word by word | 9594ccc2 | 0.01% active | 1.00, 0.99, 0.99 | No |

## What C2 vectorizes

JDK 25 on Zen 5, the best of 40 rounds, in ns for 1,024 `long` rows in the cache:

| Loop | AVX-512 | `-XX:UseAVX=2` |
|---|--:|--:|
| Copy | 60 | 75 |
| Lookup in a table | 407 | 409 |
| Lookup in the bytes of one word, by a shift | 407 | 559 |
| Setting the rows that equal one index | 107 | 217 |
| Histogram in one word, by a shift | 291 | 359 |
| Counting the rows that equal one index | 52 | 141 |

A 64-bit shift by each row's own distance is as slow as a scalar loop, so the packed histogram of
[the model's counters](epidemic-columns.md) was not vectorized as its comment said. A loop that only sums stays scalar too, at
0.5 ns per word against 0.12 (29b14586); `CheckedState.sumRange` therefore inverts a bit of each word.

## Other workloads

c24bb29c, which lacks `Arrays.mismatch`, on 4 threads of the shared machine:

| Workload | Relative to | Three runs |
|---|---|---|
| `heavy` | 0.1.0 | 1.00, 0.98, 0.99 |
| `wavefront`, ticks 101 to 488; 0.1.0 without the later seeds, which it cannot parse | 0.1.0 | 0.59, 0.59, 0.57 |
| `endemic`, 1 million people in 256 shards | 0.1.0 | 0.93, 0.92, 0.88 |
| 0.01% of the people cycling through E, I and R, almost without infections | 0.1.0 | **1.16, 1.16, 1.16** |
| The jar with a draw per edge | 0.2.0 | 0.99, 0.99, **1.11** |
| `endemic`, both with `-XX:UseAVX=2` | 0.2.0 | 0.75, 0.77, 0.74 |
| `realistic`, likewise | 0.2.0 | 0.79, 0.76, 0.79 |
| `heavy`, likewise | 0.2.0 | 0.91, 0.95, 0.94 |

After a6b45755, the jar took 1.04, 0.93, 1.04 of 0.2.0, and `dense` with 3.1 million vertices 0.86, 0.98, 0.91 of 0.1.0.

The sparsest ticks are still slower than in 0.1.0: verification was 23% of the profile with 0.01%. The mean of `wavefront` hides
that too. In one run of an earlier build, its tick 196 took 0.97 CPU ms against 0.52, and a tick after the outbreak 0.04 against 0.01.

## Memory

Resident bytes per person after 300 ticks of the engine alone, in one process with a fixed heap of 500 MiB; one run each.

| Workload | Graph | Heap (live) | Columns, signals and the JVM itself | Total |
|---|--:|--:|--:|--:|
| `endemic` | 144 | 42 (11) | 40 | 226 |
| `realistic` | 180 | 42 (19) | 46 | 268 |
| `covid` | 180 | 42 (15) | 87 | 309 |

The target of 250 bytes was [first measured](measurements-0.1.0-one-machine.md) for `endemic` as the peak anonymous resident memory
of the workers, JVMs included. That is now 238 bytes, in one run of 300 ticks with 37.5 million people on three local workers. It
excludes the coordinators and the page cache. The weighted workloads exceed 250, and nothing was tried to reduce them.

## Against the prototype

`endemic` at c24bb29c, in CPU ms per tick on 4 threads of the shared machine: medians of three alternating runs with equal digests.
The engine's phases are sampled, and the prototype's are timed.

| Phase | Engine | Prototype |
|---|--:|--:|
| Timers, and listing the active vertices | 4.2 | 2.4 |
| Updates | 15.9 | 7.1 |
| Digest | 0.7 | 0.6 |
| Verification | 1.7 | 0.7 |
| Wake draws | 5.3 | 4.5 |
| Local edges and encoding | 29.0 | 25.2 |
| Decoding and remote edges | 11.1 | 2.2 |
| Whole tick, with the runner | 71.2 | 44.2 |

The first four rows differ by 12 ms, so with the prototype's updates a tick would still take about 60 ms. Their profile is flat,
and the gap comes from the structure:

- **A tick has two passes.** The 348,000 early updates take 24 ns each, and the roughly 120,000 that wait for the inbox over 60 ns.
  The second pass finds the state and timer columns outside the cache. One pass would put all updates on the critical path.
- **An infection is drawn twice**, by the engine as a wake and by the model exactly. The model's draw takes about 2 ms.
- **Each operation is general.** A write also validates and logs the old value, and wake flags and broadcasts are each compared
  with their sets for every row. The prototype writes two fields in one loop and knows which transitions start a broadcast.
