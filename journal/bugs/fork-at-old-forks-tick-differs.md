# A fork at the tick of a stored fork differed from it

**Found by** the independent test of the clients, by a model.

**Symptom.** Without an override, it had other counters, digests or activations than its parent, which commit 6347b605 had stored.

**Cause.** The parent had executed none of the shared ticks, so the new fork replaced it in the lineage, and applied its
overrides under the corrected rules. A jar that it had replaced got the current rules likewise.

**Fix.** That tick is refused if the stored fork changed the model or the seed. The error names two remedies. Keeping the old
conversion would have applied its errors to the new overrides too.

A related case: a fork that only appended a variant [checked the infectivity](fork-of-old-epidemic-run-differs.md) of the
existing ones. Each variant now has its own version.

**Test.** `StoredForksTest` and `ForkRulesTest.appendedVariantKeepsTheInfectivityOfAStoredRun`.

**Cost.** The tick is also refused if both rules give equal results.
