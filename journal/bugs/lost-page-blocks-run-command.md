# A lost page of finished runs still blocked `run`

**Found by** the independent test of the fixes, by a model.

**Symptom.** `POST /runs` worked without the page, but `tickgraph run` failed.

**Cause.** [The first fix](lost-page-blocks-submissions.md) covered only the submission. The command first asks for its graph,
whose `run_count` read every page.

**Fix.** The count comes from the run ids in the commit log.

**Test.** `LostPageTest`.

**Cost.** None.
