# The working directory's name changed the edges

**Found by** the independent test of the importer, by a model.

**Symptom.** A file in a directory named `source=konect` became a star around "konect". In `weight=0.5/`, every edge got that
weight.

**Cause.** Partition columns come from the absolute path. The people reader excluded directories above all given paths, but the
edge reader did not.

**Fix.** Both use `PartitionedTable.isEnclosingColumn`. Such a directory supplies an id only if an option names it. For a weight
or a layer the import is refused, since one partition of a real dataset looks the same and would silently lose its layer.

**Test.** `PartsImportTest.takesNoColumnFromAnEnclosingDirectoryUnasked`.

**Cost.** `layer=home/part-0.csv` alone needs `--layer-column layer`.
