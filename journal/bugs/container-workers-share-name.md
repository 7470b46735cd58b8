# Two workers with one name replaced each other without end

**Found by** the independent test of the operator's tools, by a model.

**Symptom:** two containers with the same `--machine` and data path got one default name. The coordinator detected over 200
restarts in 30 s.

**Cause:** each heartbeat replaced the live worker of its name.

**Fix:** a live worker keeps its name against a process at another address. If both go on sending heartbeats for a whole timeout,
the leader tells the second, which exits and asks for `--name`. A random name in the data directory was rejected: it would rename
a worker whose disk is emptied, and covers neither cloned disks nor a repeated `--name`.

**Test:** `WorkerNameTest`.

**Cost:** a worker that restarts on another port, without its old connection having closed, is accepted up to 2 s later.
