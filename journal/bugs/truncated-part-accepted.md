# A truncated part among several SNAP files was accepted

**Found by** the independent test of the importer, by a model.

**Symptom.** Of two files that each declared 100 edges, one had 40. The import gave 140 edges. A second file's `% asym` or `% bip`
was ignored.

**Cause.** Only the first file's comments were read, and compared with the rows of all files.

**Fix.** `DeclaredEdgeCounts` compares each declared count with the rows of its part and of the following parts without a count,
which is what `split` produces. The KONECT kind and the "Directed" comment are read from every part.

**Test.** `PartsImportTest.comparesEachDeclaredEdgeCountWithItsOwnRows`, `rejectsPartsOfDifferentKonectKinds`.

**Cost.** Parts that each repeat the total count need `--skip-lines`.
