# The duration of `bin/test`

## Problem

Release 0.3.0 needed 32 minutes on 32 cores. A run uses about 10,600 CPU seconds, which is 5.5 minutes of 32 cores, so
the cause was the schedule. Process samples of one run showed:

| Step | Duration | Cores used | Cause |
|---|--:|--:|---|
| Build with linters, before any test | 203 s | 3 | The modules form a chain |
| Unit tests, `graph` to `server` | 1,020 s | 0.2 to 4 | Maven tests a module after its dependencies, even with `--threads` |
| `simulation`, after those | not sampled to its end | mostly 1 | Only the seed sweeps were parallel |
| `cli`, and only then Python | 926 s before Python | 1 | Each test waits for one child process |
| System tests | 881 s | 5 | Six at a time, on the assumption of five cores each |

## Changes

All figures are from single runs on a machine that had other work, so compare CPU seconds where they are given.

| Change | Gain by itself |
|---|---|
| The tests start after a build without linters, which run concurrently in `target/lint` | The first test starts after 40 s instead of 203 s |
| Maven's own JVM uses only the C1 compiler | The lint build takes 361 CPU seconds on 4 cores instead of 623 on 32 |
| One Maven process per module, and Python beside them | `simulation` starts 17 minutes earlier, and Python 15 |
| All simulation tests run in parallel | 477 s instead of 1,281 s on 4 shared cores, for the same 674 tests and 1,170 CPU seconds |
| Six JVMs for `cli` and four for `server`, on 32 cores | Not measured alone. The longest class bounds them: 303 of 926 s, and 111 of 488 s |
| Twelve system tests at a time | Not measured alone. Their durations add up to 4,848 s, and the longest takes 126 s |
| Three pytest processes, by file | Not measured alone |

Together: 20 min 6 s, on a machine whose other work left the run 9 of the 32 cores on average, at a load average of 100
to 200. The run's idle time was about 1% until its last minutes. No seed count, workload or limit changed. On 2 cores the
suites still run one after another, and only the simulation runs two tests at a time.

## What did not work

| Option | Outcome |
|---|---|
| Optimizing the simulator | Its profile is flat. The largest item of the harness, `DurabilityOracle`, takes 7%. A seed costs about 0.7 CPU seconds, so 3,200 seeds take little more than a minute of 32 cores |
| A class data archive for the command's JVMs | 0.45 s instead of 0.69 s per start. But the JVM prints warnings to stderr, which tests compare, and the tests would not start the JVM as users do |
| A low priority for every suite that only computes | `engine` and the linters got 0.2 cores each. `engine` has a test with a timeout of 120 s, and the linters are a serial chain. Only `simulation` has a low priority |

## Hazards of more concurrency

`ClusterCommandsTest.runOutlastsOutageBeforeItsSubmission` was the only failure under that load. With `--retry-timeout 0`, it required
the first response within 500 ms. Its outage now lasts until a timeout of 10 s has expired twice.

When a system test restarts a cluster whose processes have all stopped, the cluster's port block is unreserved while the
launcher's JVM starts. Another test may take it, and the cluster then moves to other ports. The estimate is 30 restarts of 1.5 s,
0.5 reservations a second and 352 blocks: 6% of runs, against 2.5% before. It has not been observed. `TestCluster` now follows the move, which
covers the roughly 18 restarts on fixtures. In the others, a running `tickgraph check` would keep the old addresses and fail the test.

The race is now closed. The test had to release its guard for each `cluster start`, because the launcher binds the same port. A
restart now probes only the ports that its coordinators use, and a new reservation probes the block's last port before any other.
So a test holds that port from its first start to its end.

Commit 059eba5f took 12.8 minutes and 10,700 CPU seconds on a machine on which only one fault check ran beside it. `simulation` was last, with 735 s.
