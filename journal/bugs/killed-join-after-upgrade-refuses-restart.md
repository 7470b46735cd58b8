# After an upgrade, a coordinator that was killed while it copied the commit log refused every start

**Found by** the independent test of the upgrade, by a model.

**Symptom.** The coordinator exited with "Cannot upgrade without losing output rows", although the upgrade had succeeded and no row was missing. Only an empty data
directory let it start.

**Cause.** `UpgradeCheck` judged each Raft member's directory by itself. The joining member held a prefix of the log, without any entry of the current format, in which
a run of the earlier release was still in progress. A replaced member that a crash had left undeleted, or a partly deleted directory, could cause the same refusal.

**Fix.** `StoredState.readStates` treats a process's members together. An entry of the current format in any of them shows that the upgrade has happened. Otherwise only the
latest log is checked, among the members that one of their own configurations includes. No other member can become the leader, so the log that an upgraded
cluster starts from is still checked.

Rejected: only exempting the directory if the stored member has the current format. That misses a coordinator that joins from an empty directory, and a stop of the earlier
release during a copy.

**Test.** `StoredStateTest`, and the find's script on real processes.

**Cost.** None. A coordinator whose own stored log is outdated, because it was down at the upgrade, is still judged by that log, and the refusal names the remedy.
