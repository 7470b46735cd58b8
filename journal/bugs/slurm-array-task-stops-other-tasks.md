# One task of a Slurm job array stopped the other tasks, whose data was deleted

**Found by** the check `slurm-array-task-stops-other-tasks`, and under Slurm 22.05.8.

**Symptom.** When the last task of an array ended, or started its coordinators again, the steps of all tasks got SIGTERM and deleted their data directories.

**Cause.** That task's `SLURM_JOB_ID` is the array's own id, which selects every task in `scancel`.

**Fix.** In an array, the script signals `ARRAY_TASK`. Its credentials and data directories already had a random suffix.

**Test.** `test_job_signals_only_its_own_steps` in `test_slurm.py`, with stubs. The fix was not run under Slurm.
