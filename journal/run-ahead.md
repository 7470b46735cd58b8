# Run-ahead

Not built. With run-ahead, a worker sends the frames of tick T+1 after that tick's timer updates, before its inbox is
complete, so two ticks share one stall and one round trip.

## Which scenarios allow it

Each tick was repeated from a capture with an empty inbox, on 4 of 16 shards of a million people.

| Scenario | Ticks of a shard | Those whose batches depend on the inbox |
|---|--:|--:|
| `endemic` | 600 | 0 |
| `realistic` | 596 | 0 |
| `covid` | 596 | 49 |
| `realistic` with tracing | 596 | 549 |
| SIRS | 600 | 599 |

`realistic` still cannot use it, because its thresholds read the previous tick's counters. A model would have to declare that
it reads none and that signals change no broadcast. The coordinator would need two open ticks, and workers an early report:
an estimated 1,200 lines in the most delicate part of the protocol.

## Expected gain

A replay of 12,346 traced ticks of the main job on 0.2.0, with the executors' time scaled. It is about 3 ms optimistic.

| Executor time | Barrier, ms per tick | Run-ahead | Gain |
|--:|--:|--:|--:|
| 1.0 | 23.3 | 22.3 | 4% |
| 0.6 | 15.4 | 13.5 | 12% |
| 0.45 | 13.5 | 10.3 | 24% |

The guess that it hides the slowest worker was wrong: that worker stays slow for several ticks. The threshold for building
it is a gain of 15% in a replay.
