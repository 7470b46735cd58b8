# The pandas header `0,1` was read as an edge

**Found by** the earlier work on text ids, which documented it; the independent test of the importer, by a model, wrote its
script.

**Symptom.** `DataFrame(rows).to_csv(index=False)` gave one extra edge, with only a note.

**Cause.** `0,1` is also the commonest first edge, and was always read as one.

**Fix.** It is refused until `--header` or `--no-header` decides. Accepting it where 0 and 1 occur below was rejected for commas,
semicolons and tabs: pandas frames with ids from 0 look exactly so. Between spaces, which pandas writes only on request and SNAP's
files have, a 0 or 1 below does decide.

**Test.** `AmbiguousImportTest.rejectsDefaultHeaderOfPandas`. `ToolExportImportTest.namesOptionForPandasHeader` asserted the old
reading and now asserts the refusal.

**Cost.** A CSV file without a header whose first edge is `0,1` needs `--no-header`.
