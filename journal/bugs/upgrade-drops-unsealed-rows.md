# An upgrade dropped the unsealed rows of a run with a corrected rule

**Found by** the independent test of the operator's tools, by a model.

**Symptom:** a run of 0.2.0 had 210 committed ticks, and after the upgrade rows up to tick 140.

**Cause:** rows after the last output part are obtained by replaying the log. The new release refuses the model, fails the run and
deletes its replicas.

**Fix:** before it opens the commit log, a coordinator reads a log of an earlier format without changing it (`StoredState`). If
such rows exist, `UpgradeCheck` refuses to start, and names the runs and the steps that save the rows with the earlier release.
Taking the rows from the checkpoints was rejected: log records hold inputs only, so the ticks after a checkpoint need the old
rule, which the models do not keep.

**Test:** `UpgradeCheckTest`, `StoredStateTest`.

**Cost:** each start reads the latest snapshot file once more. The check of jars [was incomplete](upgrade-of-old-jar-run-drops-rows.md).
