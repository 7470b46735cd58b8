# A local run that was killed during its cleanup could not be repeated

**Found by** the independent test of the clients, by a model.

**Symptom.** After a SIGKILL during the deletion of `.cluster-HASH`, every repetition failed, for example for lack of a commit log.

**Cause.** The directory was deleted in place, and the next command resumed whatever remained.

**Fix.** It is renamed first. The repeated command deletes the renamed directory, and starts a new cluster.

**Test.** `TemporaryClusterTest`.

**Cost.** None.
