# A derived random stream drew the declared one's values

**Found by** the independent test of the engine, by a model.

**Symptom** A jar that constructed a `RandomStream` with its own key completed with other digests than the reference engine.

**Cause** The engine cached each tick's key by the stream's index.

**Fix** `TickKeys` uses the cache only if the key is the declared one. Stored runs keep their draws, so that their logs replay.

**Test** `ModelFunctionTest.drawsWithKeyOfDerivedStream`.

**Cost** One comparison per draw.
