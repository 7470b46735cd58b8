# Speed of a local cluster

## Problem

Four workers on 16 cores should come within 1.5 times of the Java kernel on `endemic`, and within 1.3 times of the disk
floor on `dense`. Neither holds, and none of the changes below was kept. The final figures and the method are in
docs/performance.md. CPU times come from `/proc/PID/task/*/stat`, and pauses from `-Xlog:gc`.

## `endemic`: the executors dominate

CPU-ms per tick at 50 million people, in the median run (68.7 ms per tick, so 1,100 CPU-ms are available):

| Kernel | Compute threads | Coordinators, with the driver's polling | Event loops | Checkpoint and disk threads | Log threads |
|--:|--:|--:|--:|--:|--:|
| 573 | 904 | 57 | 51 | 45 | 9 |

The cores are saturated, and the compute threads alone need 56 ms per tick, 1.6 times the kernel. The guess that the
exchange and the log were the largest terms was wrong: removing all cluster-side work would still miss the target.

At 5 million people the barrier costs 1 ms, and the division of shards among threads matters more. With an earlier
engine, 16, 32 and 64 shards took 11.0, 10.8 and 8.9 ms in the second half of one run each (in that order on one cluster,
so JIT warm-up favours the last).

## `dense`: roofline at 50 million people

| Term | Basis | Seconds per tick |
|---|---|--:|
| Kernel, `pull` | Ten times the 15.8 ms measured at 5 million; 263 ms on another machine | 0.16 to 0.26 |
| Disk, direct I/O | 120 million cut signals x 8 bytes x 3 replicas = 2.9 GB; four `dd` processes reach 1.9 GB/s | 1.5 |
| Disk, page cache | The same at 0.46 GB/s | 6.3 |
| Event loops, as built | 7.7 CPU-s on 4 threads, loopback TCP included | 1.9 |
| Executors, as built | 18 CPU-s on 16 cores | 1.1 |

## Attempts

### Direct I/O for log records of 1 MiB or more

The commit "Write large log records with direct I/O", which the next commit reverts. Alternating runs of `dense`, 5
million people, 32 shards, 50 ticks, each on a new cluster; all final digests agreed.

| | ms per tick | Wall time (s) | Workers' system CPU-ms per tick | False takeovers |
|---|---|---|---|---|
| Page cache | timeout, 269, 219 | timeout, 18.2, 16.7 | 832, 426 | 0, 0 |
| Direct | 225, 253, 272 | 19.3, 17.0, 19.4 | 410, 378, 395 | 0, 1, 1 |

`dd` had suggested a fourfold gain; there was none at this size, hence the revert. **It may be the wrong decision.** The
only run at 50 million that finished used direct I/O: 12 ticks in 72.5 s, 4.6 s per tick after the warm-up, three times
the floor. All four direct runs finished, while four of eight page-cache runs hit their timeouts (two of them with the
flags of the last attempt below). The timeouts were short (35 to 40 s at 5 million, 90 and 135 s at 50 million, set-up
included) and those runs were not examined, so a stall is not excluded.

That run at 50 million also shows the next problem: 33 GB resident, GC pauses of up to 953 ms, 232 takeovers without a
fault and 285 migrations. Pauses of that length exceed the failure detector's minimum timeout, and each takeover adds a
replay to a saturated machine.

### JVM flags

Single runs, not alternated.

| Flags | Workload | Without | With |
|---|---|---|---|
| `-Xms2g -XX:+UseTransparentHugePages` | `endemic`, 5 million, 16 shards | 11.8 ms; longest pause 44 ms; 3.4 GB | 10.8 ms; 11 ms; 4.9 GB |
| The same | `dense`, 5 million | 185 ms; longest pause 56 ms | 210 ms; 29 ms |
| `-XX:G1HeapRegionSize=1m -XX:+UseTransparentHugePages`, so that G1 copies no large frame | `dense`, 5 and 50 million | See above | Both timed out; longest pause 350 ms at 50 million |

A large initial heap shortens pauses, but conflicts with a small idle worker.

## Not tried

- Each cut byte is copied on the heap into an outbox, a frame, a decoded frame, an inbox, a log record and two replicas'
  records, and `FrameReader` copies messages above 2 MiB once more. Pooled native buffers would remove that allocation.
- One event loop per worker encodes and checksums all frames. For `dense` it is slower than the disk.
