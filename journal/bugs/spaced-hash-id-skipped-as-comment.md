# A row whose text id started with `# ` or `% ` was skipped as a comment

**Found by** a review of the importer, by a model.

**Symptom.** The row `# 1, b`, or the person `# 1` in a table of one column, was missing without a message.

**Cause.** A line with a space after a separator, or without a separator, was taken for prose. Above the first row of a file without
a header, only the last comment was checked, and none below a header in a comment.

**Fix.** With text ids, a comment below the header that has as many fields as a row is refused, whatever its spaces.
[Leading lines with whitespace](comment-sign-as-leading-id.md) were fixed later.

**Test.** `AmbiguousImportTest.rejectsCommentWithTheFieldsOfARowOfTextIds` and `rejectsCommentAmongTextIdsInOneColumn`.

**Cost.** Among text ids, real comments such as `# note, ignored` in two columns, and all in one column, must be removed.
