# A replaced coordinator's machine took its replacement's name in the heartbeats

**Found by** a review of the commit log's fixes, by a model.

**Symptom.** When the old machine booted again, the run that its replacement coordinated failed over.

**Cause.** Coordinators keep the last heartbeat of each name, so the replacement seemed dead whenever the old machine had sent last.

**Fix.** A heartbeat from an address that is not configured is ignored while a live coordinator of that name has a configured one.

**Test.** `RunReassignmentTest.formerMachineOfACoordinatorIsIgnoredWhileItsReplacementIsLive` covers the rule. On real processes with four runs there was one
failover before the fix and none after it, in one trial each.

**Cost.** None. The old machine still runs until it is stopped, as its log asks.
