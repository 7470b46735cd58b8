# Two stray quotes dropped the rows between them

**Found by** a review of the importer, by a model.

**Symptom.** With a ditto mark `"` in two rows of a text column, the edges after the first, up to the second, were missing.

**Cause.** That is one valid field of RFC 4180.

**Fix.** A record is refused if each of its lines has the fields of a row, and no space after a separator. Notes with line breaks
are read as before, and so are the tables of scenarios, which stored runs parse again.

**Test.** `AmbiguousImportTest.rejectsRowsThatTwoStrayQuotesJoin`.

**Cost.** The rows are still joined if one of them has a space after a separator.
