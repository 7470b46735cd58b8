# A lost page of finished runs blocks submissions (open)

**Found by** a review of the commit log, by a model.

**Symptom.** While no live process holds a page of finished runs, a submission with a request id gets 503. Every coordinator and three
workers normally hold each page.

**Cause.** The request id may belong to a run of that page, and a repeated request must not start a second run.

**Fix.** None. Skipping the page would start duplicates while its holders are only unreachable. A fix needs a command with which an operator
abandons the page's runs.

**Test.** `LostPageTest.acceptsSubmissionWithoutAPage` is expected to fail.

**Cost.** None.
