# `cluster start` exited with 0 when its coordinators refused an upgrade

**Found by** a review of the operator's tools, by a model.

**Symptom.** The command reported success, and the cause was only in the coordinators' logs.

**Cause.** On an existing directory it returns without waiting for its processes.

**Fix.** It runs `UpgradeCheck` first, and launches nothing if half of the coordinators to launch refuse. One outdated disk thus
does not stop the others.

**Test.** `RefusedUpgradeTest`.

**Cost.** The command reads each launched coordinator's latest snapshot.
