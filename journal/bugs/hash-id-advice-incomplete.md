# The error for an id with a leading `#` named a remedy that was refused too

**Found by** a review of the clients, by a model.

**Symptom.** It recommended `--ids text`, which refuses an unquoted `#tag` among other rows.

**Cause.** The message predates [that refusal](commented-row-with-text-ids.md).

**Fix.** For the first column it also asks for quotes. The refusal stays: the documentation of commit 6347b605 promised both that
`#` lines are skipped and that `--ids text` keeps an id as written, so `#tag,b` had two meanings.

**Test.** `AmbiguousImportTest.namesEveryStepThatImportsAnIdWithALeadingHash`.

**Cost.** None.
