# Without file locks, commands failed with only "Function not implemented"

**Found by** the check `output-fails-without-file-locks`, which imitates Lustre without the mount option `flock`.

**Cause.** Each caller of `FileChannel.tryLock` passed on the C library's message, which names neither the call nor the file.

**Fix.** All locks go through `FileLocks`, whose error names the file and the remedy. Continuing without the lock was rejected: two commands that write one
output [corrupt it](concurrent-exports-corrupt.md), and a shared file system is where two jobs meet. A file created with `O_EXCL` would outlast a killed command.

**Test.** `test_error_names_the_file_that_cannot_be_locked` in `test_platform.py`.
