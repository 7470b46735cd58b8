# Two graph exports wrote into one table

**Found by** the independent test of the importer, by a model.

**Symptom**. `graph export` exited with 0, and `edges.csv` then received the edges of another graph.

**Cause**. As in [the export of a state](concurrent-exports-share-file.md). The check for existing files also preceded
any lock.

**Fix**. The command locks both files, and then checks that neither exists.

**Test**. `GraphExportCommandTest.refusesFilesThatAnotherCommandIsWriting`.

**Cost**. None.
