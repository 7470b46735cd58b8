# `--header` dropped the first edge below NumPy's header

**Found by** the independent test of the clients, by a model.

**Symptom.** `# source,target` above three edges gave two, with exit status 0.

**Cause.** The option always took the first row that is not a comment.

**Fix.** If a comment has the names and that row has numeric ids, the option is refused.

**Test.** `AmbiguousImportTest.takesNoEdgeBelowACommentHeaderForTheHeader`.

**Cost.** None.
