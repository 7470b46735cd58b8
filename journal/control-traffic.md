# Control traffic on 1,000 machines

## Problem

Every worker sent every coordinator two heartbeats a second. Every run polled its workers 25 times a second, and committed
14 times a second with a frontier of 14 KB. For 2,000 workers and 31 runs, that is 4,000 heartbeats per coordinator, and
430 commits or 6 MB per second from the leader to each of the others. On 160 machines, a coordinator with one run of 59
workers spent 25% of a core on its event loop and over 50% on the tunnel, about 0.1 ms per packet. A profile showed
sockets, TLS and the codec; the planners, which I had suspected, were minor.

## Options

| Option | Verdict |
|---|---|
| Aggregate heartbeats and reports in a tree | Not built. A paused inner node would silence its subtree, and a run has fewer than 100 workers |
| Heartbeats to the leader only, which broadcasts the directory | Not built. A coordinator must know which workers it reaches itself |
| Frontiers as differences | Not built. It saves bytes, but the cost is per packet |
| **Intervals that grow with the cluster** | Chosen: about 1,000 heartbeats per coordinator, half the polls, and 125 commits per second in all |

Failure detection uses the run's polls, so slow heartbeats delay only the choice of workers and the status display.
Layouts and events wait for the next commit; during migrations they had been a further entry per planning round.

Three more changes came from reading the code. The list of live workers is cached, where each lookup of a blob's holders
had rebuilt it. A generation polls at most as many machines as the graph has shards. A reader backs off from a busy blob
source, where it had asked again every 25 ms.

**None of these was measured by itself**, because there was one experiment at this size. The simulation of 120 runs on 2,000
workers took 119 s before and 73 s after the cache, the commit interval and the new selector, on a shared machine.

## Result

[The measurements](measurements-0.1.0-clusters.md#1000-machines) have the figures. Tick rates and CPU met their targets. Status latency missed 100 ms at the 99th
percentile in three of five intervals without faults (62, 102, 103, 102 and 51 ms) and under faults (116 ms).

A request that needs no quorum took 4 to 11 ms, and one that does 39 to 92 ms. TCP measured 8 to 20 ms for most round trips
from the leader, whose machine lost 12% of its time to the host, and a linearizable read needs two or three of them. The
51 ms came after another machine had become leader. A leader that hosts no run, or fewer commits, would probably lower the
latency; neither was tried. Leases would remove a round trip but make a promise depend on clocks.

## Idle workers

A worker that had generated two shards kept 160 MiB. A full collection brought it to 131 MiB and `malloc_trim` to 118, so
a worker without runs now does both. After runs it stayed at 194 to 232 MiB. In the larger sample, 62 MiB were heap (21 in
use), 32 shared files and 20 compiled code, and most of the rest was allocated by the C library. A smaller heap alone would
not reach 150 MB; [process-footprint.md](process-footprint.md#a-worker-after-a-run) has the later work.

The JVM option `ActiveProcessorCount=2` made a one-core machine report two cores and start two compute threads. It no
longer exceeds the machine's count.
