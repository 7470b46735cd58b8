# `read_ticks` lacked the counters that a fork adds

**Found by** the independent test of the untried leads, by a model.

**Symptom**. A fork without a tick of its own had no column `doses`.

**Cause**. The names came from the last tick, which was the parent's.

**Fix**. The client reads them from `GET /runs/RUN/counter-names`. Adding zeros to the shared ticks in `/ticks` was rejected,
since they must equal the parent's.

**Test**. `test_fork_has_its_counters_before_its_first_tick`.

**Cost**. One more request, which a coordinator of an earlier release does not answer.
