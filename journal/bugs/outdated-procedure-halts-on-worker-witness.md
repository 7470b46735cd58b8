# The recovery from outdated coordinators halted on a worker's witness

**Found by** the independent test of the commit log's fixes, by a model.

**Symptom.** Three outdated voters led for a few seconds and answered a worker's heartbeat. After the documented recovery, the
coordinators with the current log exited with 70.

**Cause.** A worker now stores a position of the history that it saw. The abandoned history contradicts the current one, and no
coordinator can tell which of the two the operator wants.

**Fix.** The procedure in docs/operations.md deletes the workers' witnesses. Its first version did so only if the outdated
coordinators had answered requests, but a heartbeat suffices.

**Test.** None in CI: the product is unchanged. The finder's script passes with the new step added, as the finder proposed.

**Cost.** One more step in that procedure.
