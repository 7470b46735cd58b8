# The calendar of attempts exceeded the memory estimate

**Seen:** with 60% of the people seeded into a contagious period of 30 ticks, a run that was admitted with 800 MB used 2.4 to 3.4 GB. No release had this.

**Cause:** a window's attempts were all stored when it began, and the estimate assumed the prevalence of `endemic`.

**Fix:** the calendar has a budget per vertex. Near it, dense windows are scheduled in shorter segments, down to one tick, which costs time and changes no result. The segments then depend on the
calendar's size, which a restore does not reproduce, so the shard stays awake until the last dense window ends.

**Test:** `KernelEquivalenceTest.matchesReferenceWithFullCalendar`.
