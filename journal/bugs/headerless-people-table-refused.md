# A people table without a header can be refused (a documented refusal)

**Found by** the independent test of the clients, by a model.

**Symptom.** A first row `0,1` or `alice,34` is refused, also in a later part, and no option states the layout. Commit 6347b605
read it as a person.

**Cause.** These rows are also headers that pandas writes, which became people.

**Fix.** The input is ambiguous, so the refusal stays. The message now asks for a header in every file, and the changelog lists
the change.
