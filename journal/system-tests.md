# Testing from outside, with real processes

## Problem

The simulation replaces Ratis, Netty, the file system, the HTTP API and the launcher, so it cannot find a defect in any
of them. Tests with real processes can, but their timing differs tenfold between an idle machine and a busy one.

## How a fault is made to hit a run

| Option | Outcome |
|---|---|
| A run of a fixed length, with the fault at a fixed tick | Written first for outputs and forks, and dropped. Small runs commit 130 to over 800 ticks a second depending on the load, and one commit may hold 8,192 ticks. A run long enough for a fast machine took 235 s on a busy one |
| Pause the run, inject the fault, resume | Not built: no tick would be in flight, which is the interesting case |
| A run of a million ticks; wait for further commits after each fault; cancel; run the reference for the committed ticks | Chosen. It depends on no speed |

"Further commits" means five separate increases of the committed tick, since one commit may have been in flight.

A former leader is isolated without a firewall: stop it, let the others commit, stop all the others, and resume it with
a request already in its socket. Connection resets and a partial partition use a TCP proxy in front of every worker. A
proxy in front of only one saw no connection at all, because two processes share one connection and that worker had opened it.

## The checker

A general linearizability search is unnecessary for one value that only grows: a response must not be below the highest
value that any client had received before the request was sent. That takes one pass and memory per commit, so the live
and the offline check are the same code.

P5 was the hard one. "PAUSED at tick 5, later PAUSED at tick 9" is legal if the run resumed between two polls, so the
checker reads the `resume` events and decides at the end of the history. Whether a pause is justified cannot be seen from
outside; the user states it with `--pause-timeout`.

## Failures of other systems

Tests are in `system-tests` unless the row names another module.

| Report | What went wrong there | Test here |
|---|---|---|
| SPARK-23207 | A retried task got its input in a different order | `WorkerFailureTest.survivesLossOfSenderAndReceiver`, with uncombined signals and a hub; `UserModelTest.failsOnlyRunWhoseModelReadsClock` shows that replays are compared |
| SPARK-24552 | A superseded attempt was still able to commit | `WorkerFailureTest.ignoresStaleExecutorsOfResumedWorker`, `CoordinatorFailureTest.ignoresResumedRunCoordinator` |
| SPARK-39195 | Output was written twice after a crash | `ArtifactTest.writesEachOutputRowOnceUnderFaults` |
| SPARK-22184 | A checkpoint was deleted while still in use | `WorkerFailureTest.survivesCrashesDuringAndAfterRecovery`; `ArtifactTest.forkUnderFaultsMatchesRunWithSameChangeFromTickZero` deletes a fork's parent |
| FLINK-22502 | Recovery silently used an older checkpoint | `DamagedFileTest.refusesAndRepairsDamagedReplicas`: the run pauses at the committed tick |
| FLINK-20441 | An option selected a wrong recovery point | Does not apply: there is no such option. `WorkerFailureTest.workerWithOldDiskCatchesUpBeforeItServes` shows that a disk does not select it either |
| FLINK-26079 | Restored state was lost at the next failure | `WorkerFailureTest.survivesCrashesDuringAndAfterRecovery` |
| Giraph 54a1a8de | The order of a directory listing selected the checkpoint | Does not apply: a replica has one checkpoint file per shard, and log records are ordered by their hash chain |
| GIRAPH-1077 | Jobs hung after a connection broke | `NetworkFaultTest` |
| GIRAPH-296 | Global values were not saved | `ArtifactTest.writesEachOutputRowOnceUnderFaults` kills every process in a scenario with a threshold trigger |
| GIRAPH-297 | Parts of a checkpoint were of different ticks | `DamagedFileTest`, `OUTDATED checkpoint-` |
| KAFKA-3968 | A directory was not synced | `simulation`, which drops unsynced directory entries; `simulation/plant-bugs` plants this bug |
| KAFKA-16541 | A file was not synced | `simulation`, which drops and tears unsynced writes; `simulation/plant-bugs` plants this bug |
| KAFKA-15375 | An interrupted recovery counted as complete | `WorkerFailureTest.survivesCrashesDuringAndAfterRecovery` |
| ZOOKEEPER-2325 | A log was replayed without its snapshot | `DamagedFileTest`, `MISSING checkpoint-` |
| ZOOKEEPER-2332 | An empty log file prevented the start | `DamagedFileTest.keepsReplicasWithTornTailsAndUnfinishedFiles` |
| ZOOKEEPER-4882 | Processing continued after a failed write | `simulation` (failed fsync, full disk); `server`: `LostDiskTest.runningVoterReplacesItsDeletedLog` |
| RATIS-2430 | An incomplete snapshot had its final name | `DamagedFileTest`, `TRUNCATED checkpoint-` and `keepsReplicasWithTornTailsAndUnfinishedFiles`; `server`: `LostDiskTest.damagedDiskDoesNotVoteAndIsRepaired` |

## What the tests found

| Test | Defect |
|---|---|
| Rolling restart | A restarted coordinator never became a voter again once the term was 4 or more. It still answered requests, so nothing looked wrong until the next coordinator stopped |
| Draining | `drain` never finished after a run had completed, because blob repair counted the drained worker's copy |
| Sleeping shards | Once repeating broadcasts were sent as starts and stops, a stop made its receiver execute a tick with no signal. All digests stayed correct; only the exact `executed_shard_count` showed it |

One expectation was wrong. A flipped bit that no tick reads produces no `divergence` event, even with `verify = "all"`:
both executors keep reporting the same, correct digest. The next checkpoint finds it as a `corruption` and rebuilds the
shard. The test now covers a read and an unread bit separately.

## The dashboard's takeover test

It killed `worker-2` and once waited in vain for a takeover. The guess was that this worker had no shards, and the test was changed to
kill the worker with the most shards on the page. But 100 samples showed no worker without shards, and the failure's logs were not kept.

| Experiment, on two cores at a load average of 55 to 135 | Result |
|---|---|
| Layouts of 30 runs after 3 s, without kills | Every worker had a shard |
| The old test on 10 new clusters | All passed. In one, `worker-1` had lost both shards by migration before tick 93 |
| The old test four times on one cluster, so that `worker-2` was a new process from the second on | 3 failed at the takeover. Its shards had migrated, once at tick 22; the run continued and the page was right |
| The present test, likewise | Once all three shards of the page's busiest worker had migrated before the kill, so the changed test would have failed too |

So the guess is a real cause, which needs a worker that is much slower than the others in a run's first second. The balancer is right
to empty such a worker. The test now kills another worker, at most twice, if the events show a migration for each shard of the first.

Reading the planner showed a second way to miss a takeover. If a primary failed while its shard had a candidate and a successor, one plan
promoted the first and handed over to the second, and recorded only a migration. It is now a takeover; `PlannerTest` has the case.
The further kills would have hidden that defect, so they are allowed only if the migrations were recorded before the kill.

## A listed primary may no longer be one

The layout in the API trails the placement, and on overloaded cores the balancer moves a shard every few seconds. `BitFlipTest` once waited in
vain for a detection. The suspects were a lost request, a discarded executor and a gap in the checksums.

With eight flips per test and eight tests on six cores, 2 of 21 tests timed out in the same way. Temporary logging showed two causes, and no gap:

| Cause | Evidence |
|---|---|
| The request went to the former primary | It arrived 29 ms after the handover had closed that worker's executor |
| A handover closed the executor before it used the flipped state | It closed 23 ms after the flip, at the same tick |

| Option | Outcome |
|---|---|
| Repeat the flip after a delay | Rejected: it would hide a missed detection |
| Repeat it if the events show a migration | Rejected: it misses a primary that is still loading, and excuses a flip that hit the new primary |
| The coordinator repeats it until a corruption is reported | Rejected: state in the product, across epochs, for one test |
| One machine, so that nothing migrates | Rejected: no standby and no takeover |
| Workers log each flip that they ignore, and the closing of each executor that has one | Chosen. The test repeats only such a flip, with the same bit and at most twice, and still needs a detection and an event for each bit |

Two tests of `WorkerFailureTest` required a takeover from the listed primary. Like the dashboard's, they now signal another worker if the events show that
every shard of the first had migrated. They were found by reading, and had not failed.

`recomputesShardAfterLossOfAllItsMachines` did fail, on overloaded cores: it destroyed a shard's three listed holders, and the run never paused. Three shards were
migrating in that second, and every shard still had a replica on a survivor. The list omits a member that lags or is being added. Stopping all workers to read their disks
would make the fault exact, but would itself pause the run. The test now requires a recomputation as well as the pause, and destroys another shard's holders if there was none.

## The zoom test

It read "tick 53" and later "tick 55" at the same offset from the plot's center. The page had shown the run before the test enlarged the viewport, which removed the
scrollbar, and the chart took its new width only at the next refresh. With the refresh held back, the offset gave tick 54 at 436 pixels, 53 once the plot had grown
under the pointer, and 55 after the next move. A first attempt to reproduce it by delaying the responses passed, because the refresh must fall between the move and the read.

The chart now follows its element through a `ResizeObserver`. Tests suspend the refreshes during pointer actions, since the banner of a slow refresh also shifts the page.

## Starved suites

At a load average of 280, with other clusters beside `bin/test`, `MainTest`, `LargeRestorationTest` and `LostPageTest` reached their timeouts. Their neighbours were slow
by similar factors, and the last two take 28 s and 6 s on six overloaded cores. No limit was changed. A likely amplifier, which was not measured: each process of a local cluster has its own
session, so Linux's autogroup scheduler gives it the same weight as all suites together.
