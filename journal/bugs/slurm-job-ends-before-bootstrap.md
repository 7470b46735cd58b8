# A Slurm job ended if a coordinator failed before `bootstrap`, or if one `status` failed

**Found by** a review of the operator's tools, by a model.

**Symptom.** Either failure ended the job, although it had enough nodes.

**Cause.** `bootstrap` needs all four coordinators, and the script exits on any failed command.

**Fix.** It starts again without the nodes whose steps have ended, and ignores a failed `status`.

**Test.** `test_slurm.py`, with stubs. It was not run under Slurm again.

**Cost.** The second attempt starts after the timeout of 300 s, and workers start after the coordinators.
