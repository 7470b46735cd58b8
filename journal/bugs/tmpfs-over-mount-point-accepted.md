# A data directory on a tmpfs that hid another mount was accepted

**Found by** the check `tmpfs-over-mount-point-accepted`.

**Symptom.** A worker started with its data in memory, so committed ticks were not durable.

**Cause.** `FileStore.type` returns the first line of `/proc/mounts` with the mount point, which is the hidden mount.

**Fix.** `MountTable` selects the line of `/proc/self/mountinfo` by the directory's device number. `FileStore.type` remains for files whose device has no line.

**Test.** `test_only_the_visible_mount_decides_durability` in `test_platform.py`.
