# Two bootstraps replace each other's members

**Found by** the independent test of the fixes, by a model.

**Symptom.** Two simultaneous `cluster bootstrap` commands create the commit log about 50 times, and both fail at their timeout.
The cluster works afterwards, and had no data yet.

**Cause.** A regression of [the fix that made a bootstrap repeatable](bootstrap-never-elects-after-pause.md): a call replaces
any members but its own, before they can elect a leader.

**Fix.** A call replaces members only after the same ones have run for a random time of 2 to 4 s, which doubles, and it no longer
repeats a refused request. A first attempt with the backoff alone passed the unit test, but the real commands still created 50 logs
in 60 s. The calls can still replace each other several times before one waits.

**Test.** `CommitLogBootstrapTest`.

**Cost.** A repeated bootstrap starts 2 to 4 s later.
