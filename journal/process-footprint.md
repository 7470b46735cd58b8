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

## One definition of the options

A worker's heap limit depends on `--memory`, so a static options file is not enough. `bin/tickgraph` runs the command
once to print `JvmOptions`, then executes the JVM with them. A parent JVM that stays alive would cost memory and have
another pid than the process that signals are meant for.
