# A run that only an idle cluster admitted waited behind any paused run

**Found by** the independent test of sharing, by a model.

**Symptom.** On disks of 2G, 2G and 110M, a high-priority run stayed queued for disk while the only other run was paused.

**Cause.** `Reservations.hasDisk` demanded three copies, although placement commits with two. Only the rule for idle clusters
started such a run, and a paused run counted as active.

**Fix.** If the idle disks cannot hold all copies, admission accepts the copies that a commit needs, on as many machines.
Independently, a run pre-empts all active runs to make the cluster idle, if it may pre-empt each, its replicas fit, and either
none is executing or nothing else would admit it.

**Test.** `AdmissionTest.admitsTwoCopiesIfTheThirdDiskCouldNeverHoldOne` and `pausedRunYieldsToARunThatOnlyAnIdleClusterAdmits`.

**Cost.** Such a run has only two replicas of some shards, as it had on an idle cluster.
