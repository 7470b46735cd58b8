# Tasks and model processes that do not return

## Problem

A review of 0.2.0 and a comparison with 0.1.0 found runs that stop for good, or keep less than they computed:

| Fault | Effect in 0.2.0 |
|---|---|
| A model blocks in tick 30 | Ticks 26 to 29 were never committed. A primary verifies its state ten times a second, and a blocked executor cannot |
| `SIGSTOP` of one model process | No commit and no takeover until `SIGCONT`, because the worker still answers polls |
| One worker cannot create a socket, or start a JVM | It counted as a crash of the model, and the second failed the run |
| A task waits for heap that a callback of its group frees | Deadlock; see [tick tasks](tick-tasks.md) |

`UserModelTest` had shown the first. It was changed to start its loop from a fork at tick 29, which hid the regression.

None of the rejected options below was built or measured.

## The ticks before a blocked one

| Option | Verdict |
|---|---|
| Verify after every tick, as 0.1.0 did | Every run pays in every tick for a defect of a few |
| Commit the records unverified | A bit flip could then be committed |
| Kill the process, and verify every tick of the next attempt | A tick that is merely long loses its work, and all shards of the worker reload |
| Reproduce the records on a second executor | Chosen. It destroys nothing, and a replay that matches is as strong as a verification |

`BlockedTaskMonitor` acts once no task of a worker's primaries has finished for 3 s plus four times their last tick times. It needs
memory for one more executor; without it, the last 100 ms of ticks stay uncommitted.

A second executor alone is not enough. The *early work* of tick 30 can take every thread while another shard of the worker
has yet to execute tick 29. So queued tasks that do not belong to the blocked tick are offered to the background threads too. Adding
threads for all queued tasks was rejected, because a spinning model would end with one thread per shard. By reading, the same
rule ends a remaining cycle of the heap's back-pressure, in which all threads wait for heap that a queued verification would free.

At first, replays were moved to the same threads as tick work. A tick that one shard has executed counts as unblocked, but may
block other shards. Two of those then took both background threads, and the replay of the tick before never ran. Seed 19 of
`BlockedTickTest` found this after a change of timing. Replays and verifications now move to the disk threads.

Early work also ran after the final tick, so a model that blocks in tick 30 could stop a run of 29 ticks. It no longer does.

## A paused process

The review proposed to suspect a primary whose report is overdue. That cannot tell a pause from a long tick, would carry an infinite loop to
every worker, and does nothing on one machine. Instead, the worker kills a process that has used no CPU time and left a ping
unanswered for 5 s, and this counts towards no limit of crashes. The first version pinged twice a second. It now pings only an idle
process, because in a heap that the model fills, the ping's thread could get the error that should name the model's code.

## A worker that cannot start the process

A failure before the first connection cannot be the model's, and neither can a failure to bind. Both are the impairment `EXECUTOR`: the shards
migrate, and the worker is tried again after a backoff. Reusing `MEMORY` was rejected, since it would name the wrong cause and pre-empt other
runs. The review proposed to bind in the data directory, but a socket's path is limited to about 100 bytes, so that is only the fallback.

## Setup rounds beyond an executor's memory

The review's suspicion was right. An executor remembers 1,024 selections, and throws when asked for an older one; the window held up to 8,192 ticks.
Remembering 8,192 would take an estimated 2 MB of heap per shard. The window now holds at most 1,024 ticks that had setup rounds.

## Send queues

Five dense runs on workers with a heap of 512 MiB, on a machine with a load above 100 on 32 cores, exhausted a worker's heap in three of
three trials. We first suspected the second executor. But it had not started in the trial that logged it, and 0.2.0 failed its one trial too; one
trial without the monitor passed. Two failed trials showed up to 217 MB queued for a slow peer, since each run could queue 32 MiB. That limit is now at most half
of the run's share. Two of two trials then passed. One failed trial had logged no full queue.

A second cause did remain. In a trial that stopped the two workers in turn, for 350 ms of every 400, the live heap reached 403 MB with soft
references cleared. Three heap dumps showed 125 to 171 MB in the send queue. The first guess, small frames that keep whole outboxes alive, was
wrong: about 250 of the arrays were full checkpoint chunks. Bulk data waits behind the batches, the follower repeats each request after its timeout, and
every repetition added a chunk, up to the transport's limit of a quarter of the heap per peer. Bulk data now has a limit of 24 MiB. In one further
trial, the largest of 12 samples was 222 MB and the second 136 MB. Ignoring repeated requests was not built: a download that starts again would
still add a chunk, and blobs are requested in the same way. The limits are per peer, so many slow peers can still add up.

## Tests

The simulator's tasks had unlimited threads and always returned, so it could not show these faults. It now has blocked tasks, which keep one of
two threads, and failed executor starts. `BlockedTickTest` blocks random shards in a random tick; 400 seeds passed.
