# A faulty disk counted as a full one in another locale

**Found by** a review of the disk monitor, by a model.

**Symptom.** With `LC_ALL=de_DE.UTF-8`, a worker on a read-only file system got "Das Dateisystem ist nur lesbar". By the code, the scheduler
then drops snapshots to free space, which cannot help.

**Cause.** An `IOException` has no error number, so `MonitoredDisk` matches the English messages of EIO and EROFS.

**Fix.** The launcher sets `LANGUAGE=C`, which disables the C library's translations and leaves the encoding alone.

**Test.** `LauncherTest.disablesTranslationOfSystemErrors`. The same worker now logs "Read-only file system".

**Cost.** System errors are in English, like all other messages.
