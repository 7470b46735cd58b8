# A kill during a graph's replacement left neither graph

**Found by** the independent test of the importer, by a model.

**Symptom**. The directory had old and new shards under the old manifest, and the next import deleted the staged files.

**Cause**. The files were renamed one by one, without a record that they were complete.

**Fix**. `GraphReplacement` first commits the list of the new files as `.replacement`. Any reader or writer that finds it
completes the renames under the directory's lock. Renaming the whole directory was rejected: it may be a mount point or a
working directory, and may hold hidden files of the user.

**Test**. `GraphWriterTest.readerCompletesInterruptedReplacement`.

**Cost**. Four more syncs of the directory. A reader without write access gets an error until somebody with access has opened
the graph.
