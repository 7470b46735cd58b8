# An LGL file was imported as edges between neighbors and weights

**Found by** the independent test of 0.3.0, by a model (`lgl-weights-imported-as-ids`).

**Symptom.** The lines `# 10`, `20 3` and `30 5` gave the edges 20-3 and 30-5 instead of 10-20 and 10-30. In a TGF file, the
vertex labels above the line `#` became edges.

**Cause.** Above integer ids, every line with `#` was a comment.

**Fix.** `# INTEGER` directly above two columns that whitespace separates, without a header, is refused, and so are the extensions
`.lgl` and `.tgf` without `--format`. Text names fall under [the rule for the id `#`](comment-sign-as-leading-id.md). Refusing every leading
comment of one word above integers was rejected, since `# contacts` is far more common than an LGL file whose only text name is
its first. So was refusing a lone `#` among integer rows, which frames ordinary comments.

**Test.** `CommentImportTest.rejectsLglContent`, `rejectsLglExtension` and `rejectsTgfExtension`.

**Cost.** A comment such as `# 2020` in that position needs `--skip-lines`.
