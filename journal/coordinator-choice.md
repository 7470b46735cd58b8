# Which coordinator drives a run

## Problem

Every release and report passes through one coordinator, so its host's delays are added to every tick, and no choice of workers avoids them. A run
got the coordinator with the fewest runs. In one trace, that one lost 36% of a core to its host and used 32% for its event loop, while two others lost nothing.
In many ticks all reports arrived after 21 ms, instead of from 5 ms on.

Fourteen traced runs on five standard clusters, by the stolen part of the time for which the run's coordinator was runnable:

| Stolen during the run | Runs | Mean transit of a release and its report, ms |
|---|--:|---|
| Up to 11% | 10 | 4.6 to 8.8 |
| 13 to 26% | 4 | 9.9, 10.4, 12.0, 14.7 |

An earlier probe had found that a coordinator which loses 5 to 10% does not matter, and I had taken that for all noise.

## Options

| Option | Verdict |
|---|---|
| Timer lateness, as for [workers](primary-machines.md) | A coordinator's own loop is often busy, with graph copies or uncompiled code |
| **Stolen time over 20 s, in the heartbeat** | Chosen. It decides between coordinators with equal run counts, if they differ by over 5 points |
| **Moving a large run after 15 s with an excess of 20 points** | Added, although a move stops commits for seconds and the new coordinator is cold |

I first rejected moves. But hosts change within a run: in the third one after the choice was built, the chosen coordinator lost half of its time, and transit took
31 ms. Noise lasts long enough to act on it. In the samples of all coordinators on four clusters, one was 25 points above the best in 19% of the windows of 20 s. In the
following minute it lost 36% on average and the best one 10%; the order had reversed in 14 of 150 cases.

Each of two whole main jobs moved once, and lost 0.7 and 1.4 s by it. Neither gain was measured by itself, since no two runs meet the same hosts' load.
