# An undone drain left runs with one replica

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** After `drain --undo` with the workers down, a run committed on one machine of two. A drain to one machine also exited with 0
and left runs with `verify = "all"` paused.

**Cause.** A drain lowered the replica counts in the commit log, but only a run's coordinator raised them, when it saw the machines.
Nothing compared a drain with the two machines that `verify = "all"` needs.

**Fix.** The reversal raises the counts. If a commit then needs more copies, the run gets a new epoch, which rejects a commit in flight.
The drain of a live worker is refused if it would leave such a run one machine.

**Test.** `WorkerRegistryTest.raisesCountAndRejectsPendingCommitOnceADrainIsUndone`, `StoredDataRoutesTest.refusesDrainThatLeavesOneMachineToVerifyAll`.

**Cost.** Undoing the drain of the second of two machines pauses runs while that machine is down.
