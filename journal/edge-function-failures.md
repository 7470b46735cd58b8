# When an edge function's exception fails a run

In 0.1.0 a cache decided which edges an edge function saw, and the cache was empty after a restore. A word outside its
bounds at tick 50 failed the reference engine and a fork at that tick, but not the run itself. Reading the code showed a
second case: a fork's first tick evaluated the signals that `deliverToWakingOnly` drops, and the reference engine did not.

## Options

1. **Every failed signal fails the run.** That requires evaluating every edge in every tick, which a wake function exists
   to avoid. Kept for the types without one.
2. **It fails the run if its recipient is updated.** The engine would have to evaluate the signals of every vertex that a
   timer wakes, and no update could finish before the inbox is complete.
3. **It fails the run if its recipient reads the type's signals.** The simplest rule, but an invalid wake function would
   then silently wake a vertex with probability 1.
4. **It fails the run if the type's signals wake the recipient, or the recipient reads them** (1ef49f5, 782f740). Chosen.
   A failed signal has the wake function's probability, or 1 if that fails too, so the wake does not depend on the failure.

Options 2 and 3 were not built. The reference engine stores the failed edge and evaluates it again to throw, because one
exception per vertex would exhaust its heap. Since e1f5ee1, a fork's first tick delivers after `adaptToFork`, with final wake
flags. `EdgeFailureTest` compares the failing tick of both engines, with a restore or a fork at each tick.

A wake function may also fail for lack of memory when a broadcast starts, and succeed when it stops, or the reverse. A failure
therefore adds the highest level and subtracts nothing, which leaves the sum an upper bound in both cases.
