# Start-up time and memory of the processes

## Problem

Four coordinators and three workers should start in well under 20 s on two cores, and an idle worker should stay under
150 MB. Start-up is CPU-bound: a coordinator loads 7,500 classes and a worker 4,200.

All figures are from a shared machine at load average 30 to 120, where identical settings gave 13 s and 32 s. Only
options that ran at the same time, on separate pairs of cores, are comparable.

## Options

| Option | `cluster start` | Its control | Verdict |
|---|---|---|---|
| Class-data archive for all processes | 18, 24 s | 32, 32 s | Not used. Creating it costs 17 s of CPU and 61 MB after every build, more than a first start saves |
| C1 only, all processes | 13, 14, 17 s | 24, 26, 29 s | Rejected; see below |
| C2 invocation thresholds times 20, all processes | 15, 16, 21 s | The same | Promising |
| The same for coordinators only, protocol and cryptography exempt | 24 to 27 s | C1 only: 15 to 17 s | Little gain: loops still triggered 1 s of C2 per process |
| Also the C2 loop threshold times 20 and C1 thresholds times 5 | 21 s (flags on all processes) | 24 s; C1 only: 19 s | Chosen for coordinators: their compiler time fell from 2.4 s to 0.9 s |

With the chosen options, six starts took 17.5 to 21.7 s at a load average near 100. An idle machine was not measured.
Workers keep the default thresholds, because the effect of others on the tick loop's warm-up is unknown.

Coordinators first ran with C1 only, on the guess that they compute little. But every uploaded graph passes through a
coordinator's SHA-256 and TLS, whose intrinsics exist only in C2:

| MB per CPU second, first 210 MB | SHA-256 | AES-GCM |
|---|---|---|
| Defaults | 1,240 | 322 |
| C1 only | 108 | 33 |
| C2 thresholds times 10 | 886 | 52 |
| Times 20, cryptography exempt | 1,114 | 304 |

## Idle processes

| | Resident | CPU, 15 to 25 s after start |
|---|---|---|
| Worker | 123 to 142 MB, of which 25 MB are shared files | 1% of a core |
| Coordinator | 183 to 190 MB | 8% of a core, with default thresholds and still compiling |

## A worker after a run

A full collection and `malloc_trim` left a worker at over 200 MB. Native memory tracking showed 66 MB of resident heap for
20 MB of objects, because `MinHeapFreeRatio=60` also applies to that collection. The compute threads' thread-local
buffers held about 6 MB of those objects and two huge pages.

Three workers with two compute threads each, on four cores of a busy machine; `endemic` on 5 million people in 24
shards. Each row is one run. Rows marked * had native memory tracking on, which itself takes at least 2 MB.

| Variant | Ticks | Seconds idle | Resident MB of each worker | Verdict |
|---|--:|--:|---|---|
| Collection and `malloc_trim` * | 1,500 | 43 | 203, 211, 221 | |
| Also end the compute threads, set both free ratios to 0 during the collection, minimum heap 20 MiB | 1,500 | 15 | 153, 155, 160 | Chosen |
| The same processes | | 105 | 147, 152, 154 | |
| Chosen variant, after seven runs | 300 | 35 | 154, 155, 162 | |
| Chosen variant * | 300 | 15 | 141, 152, 154 | Control for the last two rows |
| Also trim Netty's thread cache * | 1,500 | 75 | 153, 160, 169 | No gain |
| That, with Netty chunks of 1 MiB * | 300 | 15 | 141, 147, 156 | 2 MB less allocated; not worth a change to the transport |
| Chosen variant with `jdk.nio.maxCachedBufferSize=0` * | 300 | 15 | 150, 154, 156 | 8 MB less allocated, but no less resident, and every read or write would allocate |

The parts of the chosen variant were not run separately. By the memory map, the heap fell from 66 to 20 MB and the two
huge pages went. The guess that Netty held most of the 12 MB of direct memory was wrong: 8 MB are the JDK's per-thread I/O
buffers. What remains is about 40 MB from `malloc`, 26 of shared files, 26 of class metadata, 20 of heap, 14 of the JDK's
class archive and 13 of compiled code, so most samples still miss 150 MB by up to 8%.

A run of 300 ticks took 19.3, 15.0 and 12.9 s directly after another, and, alternating with those, 18.5, 15.5 and 13.0 s
after the memory had been released.

## One definition of the options

A worker's heap limit depends on `--memory`, so a static options file is not enough. `bin/tickgraph` runs the command
once to print `JvmOptions`, then executes the JVM with them. A parent JVM that stays alive would cost memory and have
another pid than the process that signals are meant for.
