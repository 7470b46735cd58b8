# The HTTP API dropped the first of two equal keys

**Found by** the independent test of the clients, by a model.

**Symptom.** A request with `overrides` twice started a run without the first list.

**Cause.** Jackson's default keeps the last value.

**Fix.** The request gets status 400. Unknown query parameters stay ignored, as is usual in HTTP; none selects the inputs of a
run.

**Test.** `HttpApiTest.refusesRepeatedKey`.

**Cost.** None.
