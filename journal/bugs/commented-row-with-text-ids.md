# With text ids, a commented-out row was an edge

**Found by** a review of the clients, by a model.

**Symptom.** With `--ids text`, `#P2,P3` was an edge of a new person `#P2`.

**Cause.** Such a line was data on purpose, for ids such as hashtags, although nothing tells the two apart.

**Fix.** It is refused unless all rows start so, as in [a column without ids](comment-rows-imported-as-edges.md). That alone
would have refused an exported id such as `%C3`, so `graph export` now quotes a first field that starts with `%`, as it did one with
`#`.

**Test.** `AmbiguousImportTest.importsNoRowWithTextIdsThatIsCommentedOut`,
`ImportCommandTest.importsExportedIdsThatStartLikeAComment`.

**Cost.** A first-column id with a leading `#` or `%` must be quoted.
