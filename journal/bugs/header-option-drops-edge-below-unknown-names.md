# `--header` still dropped an edge below other comment headers

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** Below `# caller,callee`, or with mixed ids below `# source,target`, the first edge was lost.

**Cause.** [The first fix](header-option-drops-edge-below-comment-header.md) required both recognized names and numeric ids.

**Fix.** Either suffices, if the comment has the table's number of fields and the row has no recognized names.

**Test.** `AmbiguousImportTest.takesNoEdgeBelowACommentHeaderForTheHeader`.

**Cost.** None.
