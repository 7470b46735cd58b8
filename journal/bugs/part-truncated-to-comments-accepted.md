# A part that ended after its comments was accepted

**Found by** the independent test of the importer's fixes, by a model.

**Symptom.** A part with `# Nodes: 4 Edges: 3` and no row was only noted as empty.

**Cause.** Empty parts were dropped before the declared counts were compared.

**Fix.** The comparison gets all parts.

**Test.** `PartsImportTest.rejectsPartThatEndsAfterItsComments`.

**Cost.** None.
