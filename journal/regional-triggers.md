# Regional triggers and any number of closures

## Problem

A trigger was three words of the globals, which every shard receives, logs and hashes in every tick. The same design for
3,000 counties with a 7-day window is about 36,000 words, or 74 MB per tick for 256 shards (calculated, not built). A
closure also needs to know whether the sender is affected, and a payload had bits for only 11 of them.

## State of a regional trigger

| Option | Outcome |
|---|---|
| One trigger and two counters per region | Rejected for the size above, and because the values of an integer attribute are unknown when the model is configured |
| Each shard evaluates its own regions | Rejected: regions need not follow shards |
| The coordinator keeps windows and latches, and sends only the active groups | Chosen. 1,500 active counties of 3,000 take 1.5 kB for each of the two ticks that a shard must know |

Shards report sparse sums per group, so groups need no discovery. A fork cannot recover a window that its parent did not
record. Counting therefore begins at `start` in every run, which keeps "added in a fork equals `start` = T+1" exact.

## The sender's side of a closure

| Option | Outcome |
|---|---|
| A wider mask | Rejected: 3,000 closures would be 375 bytes per person |
| The sender tests its own region and resends on a change | Rejected: every contagious person would be updated in every tick |
| The payload has the sender's region and its interval of each filtered attribute | Chosen. The recipient runs the ordinary filters on that profile |

The first 11 filtered closures keep their bits. The float rounding of their factors is part of the digests of 0.1.0, and
stored checkpoints contain the masks.

## Inactive interventions

The edge function looped over all closures, and each had a trigger. A closure without a threshold is a function of the
tick, so it now has no trigger, and the list for a tick is computed once per process. Runs stored by 0.1.0
still declare their triggers, since their logs hash them.

Commit 41ca181 also only counted the signals before the first closure and after the last, which made 2,500 future
closures free. It was reverted. A fork cannot apply new layer factors or contact states to counted signals, so 10 of 16
random forks in an outside check differed from 0.1.0, which was right. The differential test had missed it, because its
forks change only seeds and interventions. A scenario's first closure therefore still makes all its signals individual.

CPU ms per tick of `endemic`, engine alone: one thread, 2 million people, ticks 201 to 350, three rounds of concurrent
runs on a loaded machine.

| Future closures | CPU ms per tick |
|--:|--:|
| 0 | 17.3, 19.3, 26.1 |
| 1 | 48.4, 38.5, 44.1 |
| 2,500 | 52.3, 45.4, 46.2 |

The reverted design took 16.2, 19.4 and 20.2 with 2,500 closures, against 18.6, 19.8 and 19.9 with none, on an earlier
engine.
