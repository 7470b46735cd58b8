# A merged table had two columns of one name

**Found by** the independent test of the clients, by a model.

**Symptom**. Counts by `age` and by bands of `age` gave two columns `age`, so pandas grouped only one scenario.

**Cause**. Columns were united by name and type, without regard to the key columns.

**Fix**. `MergedColumns` unites them by name, as text if their types differ. A repeated name gets a suffix, and `date` stays
last.

**Test**. `SweepCommandTest.mergesColumnsOfOneNameAndKeepsTheDateLast`.

**Cost**. None.
