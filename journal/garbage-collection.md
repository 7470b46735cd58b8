# Garbage collection on workers

## Problem

Any worker's pause delays every worker's barrier. On 2-core machines, checkpoint chunks of 512 KiB were humongous objects
in G1's 1 MiB regions, and started several marking cycles per second. On a local cluster with 50 million people, pauses
reached 46 to 122 ms against a target of 20.

## Options

`endemic`, 50 million people, 4 workers on 16 cores of a busy machine; one cold run of 400 or 500 ticks each, loading
included. The builds differ slightly between rows.

| Flags beside a pause goal of 10 ms | Pauses | Total ms | Longest ms | Peak resident GB |
|---|--:|--:|--:|--:|
| None (the upload had already grown the heap) | 99 | 999 | 24 | 12.3 |
| Tenuring threshold 1 | 233 | 2,714 | 61 | 13.2 |
| Young generation up to 128 MB, 2 GC threads, threshold 2 | 187 | 1,612 | 30 | 14.0 |
| Up to 128 MB, transparent huge pages, threshold 2 | 246 | 2,643 | 77 | 12.1 |
| Up to 96 MB, goal 50 ms, threshold 2 | 321 | 2,380 | 32 | 11.5 |
| Up to 256 MB, goal 50 ms, threshold 2 | 226 | 2,034 | 31 | 11.7 |
| Up to 256 MB, goal 15 ms, threshold 2, 65% of the heap kept free | 152 | 1,381 | 27 | 11.8 |
| The same with 1 GC thread | 214 | 2,858 | 44 | 12.3 |
| **2 MiB regions, young generation from 30% up to 256 MB, threshold 2, 60% free, 1% GC time** | 113 | 1,211 | 33 | 12.1 |

ZGC gave 81 ms per tick against 60 to 68, and a needless takeover of 64 shards.

## Findings

- A heap just above twice its live data starts a marking cycle after every third collection. Keeping 60% free ends that.
- No row meets 20 ms. About 9 MB survive a collection, and copying them took 6 ms of thread time in one collection and
  42 ms in the one before. Collections of a 10 MB heap at start-up also took up to 30 ms, so the excess is probably waiting
  for a CPU or for fresh pages, which this virtual machine gets from its host.
- Loading 64 shards adds about 100 MB of long-lived bit sets, which the first collections copy.
- A scheduler slice of 4 ms on the compute threads, meant to let waking threads preempt them, made ticks 1 ms longer in
  alternating windows of one run (57.8 to 59.2 ms against 57.0 to 57.8).

The last row was chosen because similar flags ended the marking cycles on the 2-core machines. Regions of 4 MiB did too,
but took an idle worker to 153 MB.

## A heap that a busy worker really gets

Those flags allowed a young generation of 256 MB, but on the 2-core machines the heap stayed at 114 to 128 MB: each remark
shrank it to fit 35 MB of live data. A worker paused about 0.6 times a second for 7 to 22 ms, which is 20 pauses a second
for the barrier.

A worker now grows its heap when it gets a run, with a fixed young generation, and only the release of an idle worker
shrinks it. It collects every 5 to 8 s and starts no marking cycle. In a trace of 2,490 ticks, 412 contained a pause
(7 ms on average) and took 35.5 ms against 31.2, so collection now costs 2%. The change was not timed by itself.

Transparent huge pages for the heap, on half of the workers of one run, lengthened the mean pause from 10.4 to 16.7 ms.
