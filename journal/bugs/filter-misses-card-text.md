# The filter found nothing for "run 14"

**Found by** the independent test of release 0.3.0, by a model.

**Symptom.** Texts that a run's card shows, such as `Run 14`, `fork of run 14` and `high priority`, matched no run.

**Cause.** The filter searched the values of the fields, but not the words around them.

**Fix.** It also searches the card's title and labels. `run 14` and `of run 14` are one term each, which must match the whole id.

**Test.** `test_filter_finds_the_texts_of_a_card` in `test_dashboard_display.py`.

**Cost.** None.
