# `check` compared the names of counters only in the final tick

**Found by** a review of the clients, by a model.

**Symptom.** An unfinished run, or one that is longer than its reference, passed with counters that the reference lacks.

**Cause.** A history did not record the fork tick, up to which a fork may have counters that it drops.

**Fix.** A status in the history has `fork_tick`, and every later tick is compared. In a history without it, only the final tick
is.

**Test.** `CheckCommandTest.comparesCounterNamesOfEachTickAfterTheForkTick`.

**Cost.** Earlier releases cannot read a new history.
