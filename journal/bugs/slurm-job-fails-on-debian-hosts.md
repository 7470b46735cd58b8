# The Slurm job did not start on nodes whose name is a loopback address

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** All coordinators exited with "resolves to a loopback address", and the job held its allocation for 300 s.

**Cause.** Since [an earlier fix](binds-all-interfaces.md), such a process needs `--bind`, which the job did not pass. Its
user cannot edit `/etc/hosts`.

**Fix.** Each step resolves its node's name, and passes `--bind 0.0.0.0` only if that gives a loopback address.

**Test.** `test_slurm.py`.

**Cost.** On those nodes the ports, which use TLS, are open on all interfaces, as before.
