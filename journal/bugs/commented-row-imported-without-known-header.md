# A commented-out row became an edge unless its file had recognized names

**Found by** the independent test of the clients, by a model.

**Symptom.** `#2020-03-02,3,4` was an edge in a later part, in a file without a header, and with id columns selected by position.

**Cause.** [The earlier fix](comment-rows-imported-as-edges.md) recognized a first column without ids by the header's names
alone. Otherwise it left the refusal to the id parser, which never sees that column.

**Fix.** The readers of edges and people tell each part that its first column has no ids, once they have resolved the columns.
Such a line is then refused.

**Test.** `PartsImportTest.importsNoRowThatIsCommentedOutInALaterPart`, `PeopleImportTest.importsNoPersonWhoIsCommentedOut`.

**Cost.** None.
