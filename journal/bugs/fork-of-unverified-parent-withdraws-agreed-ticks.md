# In a fork of a parent with unverified ticks, one worker still withdrew agreed ticks

**Found by** the independent test of the fixes of the core, by a model.

**Symptom.** A fork with standbys had a parent with `verify = "sampled"`. After a bit flip in one worker's parameters and the crash of another, the fork failed, and ticks that
two machines had executed became suspect.

**Cause.** [The first fix](parameter-flip-withdraws-verified-ticks.md) inferred such ticks from `verified_tick` and from events. This fork's `verified_tick` cannot advance, and it had no
event. Nor does a fork inherit its parent's events.

**Fix.** A run's record keeps the ranges of ticks that its commits have reported as verified, and a fork inherits them. `verified_tick` is unchanged.

**Test.** `VerifiedTickTest.findsTicksOfTwoMachinesAfterAGap`.

**Cost.** Up to 64 ranges per run. After more gaps, the shortest range is dropped, and one worker can mark its ticks again.
