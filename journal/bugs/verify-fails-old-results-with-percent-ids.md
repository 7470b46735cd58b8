# `verify` rejected an earlier state file with a percent sign

**Found by** the independent test of the fixes, by a model.

**Symptom.** A correct `state-T.csv` with an id such as `%C3` had "other bytes".

**Cause.** [A fix of the importer](commented-row-with-text-ids.md) quoted such ids in every CSV file.

**Fix.** Only `graph export` quotes them.

**Test.** `CsvEncoderTest.quotesLeadingPercentSignOnlyOnRequest`.

**Cost.** None.
