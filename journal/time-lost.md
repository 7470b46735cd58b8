# The time lost in a fault

## Problem

The dashboard computed a takeover's cost in the browser, from the last 4,096 tick times. Only the run's coordinator has
those, in memory. Another coordinator's page, or a reload some seconds later, showed a dash, which read as no loss. A
user's pause was no event, and a coordinator's failure had the time at which the page first noticed it.

## Options

| Option | Result |
|---|---|
| Forward `/tick-times` to the run's coordinator | Not built. The times still expire, and end with the coordinator |
| The run's coordinator measures the delay and proposes it | Not built. An interruption can outlast any number of epochs (a pause, then a failover), so the start must be in the commit log anyway |
| Each commit carries a `Pace`, and the state machine computes the delay | Chosen. One rule covers takeovers, failovers, pauses, pre-emption and discarded ticks, and adds no command |

A `Pace` has the last tick of the commit, the wall-clock time of its barrier and the recent time per tick. While events
are pending, `DelayMeter` keeps the last pace before them. The first commit with a later tick gives the delay: the elapsed
time minus the time that its ticks would have taken.

- The next commit is not enough. After a resumption it may consist of ticks that passed the barrier before the pause, so
  the rule also compares the barrier's time with that of the events.
- Events of one interruption cannot be separated: two workers fail, and the run then pauses for lack of machines. All
  get the whole delay and the same `recoveryTick`, and the page says that they share it.
- Entries of format versions 1 and 2 have no pace, and their pauses add no event. Replaying them therefore gives the
  state that their release stored in a snapshot.
- The first version took the median of 21 ticks as the time per tick. The mean is above the median, and a commit of
  many ticks counts the difference as lost: an election came out at 307 ms over 75 ticks, which could not be told
  from that bias. It is now the mean of 64 ticks without those above five times the median.

## Accuracy

`examples/endemic.toml` on 20,000 people in 12 shards, with four coordinators and four workers on three cores. The
longest tick is from `/tick-times`; the stored delay also includes slow ticks after it in the same commit.

| Fault | Stored delay, ms | Longest tick, ms | Mean tick before, ms |
|---|---|---|---|
| SIGSTOP of a worker | 284, 351, 238, 310 | 315, 402, 208, 296 | 31, 26, 16, 4 |
| SIGKILL of a worker | 371, 283, 800 | 342, 261, 699 | 3, 2, 5 |
| A user's pause of 2 s | 2,059, 2,001, 2,031 | | |

## Coordinators

A failover is recorded by the command that reassigns the run, and an election by each run's coordinator. An event for
every missing heartbeat was rejected without being built: a coordinator with neither role delays nothing, and a
coordinator that was itself paused would report all others.

## Overrides

The run list had the same defect: it derived overrides by comparing a scenario with that of the oldest run on the
graph, which may be unrelated or get deleted. A resolved scenario does not say which keys the user set, so the client now
sends the file's name and the `--set` arguments. They are labels and not part of the scenario, whose hash they would change.
