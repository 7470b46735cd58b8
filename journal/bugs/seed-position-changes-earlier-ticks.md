# A later seed changed earlier ticks

**Found by** the independent test of the epidemic model, by a model.

**Symptom** Listing a seed of tick 25 before a repeated seed changed the results from tick 0.

**Cause** The repeated seed's random stream was named after its index.

**Fix** `SeedStreams` omits from that index the seeds that start later. Names by content, or by rank in time, were rejected
because they change the digests of unaffected scenarios. A fork keeps the rule of its tick 0.

**Test** `EpidemicLimitsTest.keepsEarlierTicksWhereverLaterSeedIsListed`.

**Cost** A scenario that lists a later seed before a repeated `fraction` or an `among` seed has other digests, with the same
distribution.
