# A people table without a header cannot start with `0,1` (a documented refusal)

**Found by** the independent test of the clients, by a model.

**Symptom.** Such a table is refused, and no option states its layout. Commit 6347b605 read the row as a person.

**Cause.** The row is also the default header of pandas, which became a person 0. Ids that count from 1 below it look the same in
both cases.

**Fix.** None: the input is ambiguous, and the message gives the remedy, a header. The changelog now lists it.
