# Results replaced a user's file

**Found by** the independent test of the clients, by a model.

**Symptom**. With the study's own directory as `--output`, `reference` replaced the input `rt.csv`, and `sweep` its samples
in `sweep.csv`. Both exited with 0.

**Cause**. Any file with the name of a new result counted as a previous result.

**Fix**. A command replaces only files that the directory's manifest lists, and checks that before it computes and again
before it commits. It also refuses if a listed table is among the files that the scenario or sweep was read from. Refusing
every listed file with another hash was rejected: downloading again is the documented repair of damaged results.

**Test**. `ResultDirectoryTest.refusesToReplaceFilesThatNoManifestLists`, `LocalRunTest.refusesToReplaceResultThatIsAnInput`,
`SweepCommandTest.keepsUsersFilesInTheOutputDirectory`.

**Cost**. After deleting only `manifest.json`, a user must delete the tables too.
