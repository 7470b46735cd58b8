# A part whose rows were all commented out was read as rows

**Found by** a review of the clients, by a model.

**Symptom.** With text ids, or a first column without ids, `#P2,P3` was an edge or a person if its file had no other row. Without
a header, such a part counted as empty, so a part of hashtag ids was dropped.

**Cause.** [The rule](commented-row-with-text-ids.md) that rows which all start with `#` are data was applied to each file
alone.

**Fix.** It applies to all parts of a table together. With text ids, a part with only comments is refused if the last has the form
of a row, unless it repeats the header or a comment of the first part.

**Test.** The three tests `AmbiguousImportTest.rejectsPart...WhoseRowsAreAllCommentedOut`.

**Cost.** None.
