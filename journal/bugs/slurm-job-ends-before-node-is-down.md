# A Slurm job failed if a coordinator's node froze before `bootstrap`

**Found by** the check `slurm-job-ends-before-node-is-down`, and under Slurm 22.05.8.

**Symptom.** The job ended with status 1 after 300 s, although four nodes remained.

**Cause.** The script took a node as failed only if its `srun` had ended. Slurm ends it when it sets the node DOWN, which took 313 to 399 s.

**Fix.** After a failed `bootstrap`, each coordinator's node must also execute a step within 60 s. Waiting longer for the first step's end was rejected: a site
can raise `SlurmdTimeout`, or turn it off.

**Test.** `test_job_starts_again_without_a_frozen_node_that_slurm_has_not_set_down` in `test_slurm.py`, with stubs. The fix was not run under Slurm.
