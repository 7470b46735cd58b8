# Two stray quotes dropped the rows between them

**Found by** an independent test, by a model (`stray-quotes-drop-series-rows`).

**Symptom** With two ditto marks in a column of notes, a lockdown never ended. Life tables, capacities and samples lost rows too.

**Cause** These tables allowed any quoted field to span lines, so that those of stored runs would still open.

**Fix** In a new submission, such a field is refused if one of its further lines has the separators of a row. Refusing all of them,
as the importer does, would refuse a wrapped note, and these tables have no `--multiline-fields`.

**Test** `InputTableTest.skipsRowsBetweenStrayQuotesOnlyInStoredRun` and `SweepFileTest.refusesSamplesBetweenStrayQuotes`.
