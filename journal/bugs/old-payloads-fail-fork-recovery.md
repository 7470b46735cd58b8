# A stored run's unsent payloads failed its fork's recovery

**Found by** the independent test of the fixes to the engine, by a model.

**Symptom.** Commit 6347b605 had stored a run of a jar whose deferred update starts and stops a broadcast. Its new fork lost all replicas and snapshots, and the recovery
from tick 0 failed with "the model is not deterministic" and marked a right tick suspect.

**Cause.** The [hash of the state outside the digest](miscalculated-timer-is-committed-as-verified.md) covers the payload columns. Up to version 3, such an update stores its payload
unless a deferral skips it, so the columns that the fork inherits depend on where the parent's executor was restored.

**Fix.** The hash omits the payload columns of a model that its lineage has had since such a version. Omitting the whole hash was rejected, since timers and wake flags would then go unchecked.
A fork that also replaces the jar still hashes the inherited columns; the engine does not know the versions of earlier jars.

**Test.** `AuxiliaryHashTest.omitsPayloadsButNotTimersInForkOfAnEarlierVersion`.

**Cost.** In those forks, a miscalculated payload of a broadcast with only local edges shows later, through its effects.
