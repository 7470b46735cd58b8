# A failed recomputation named a later tick than the first that differed

**Found by** `DamagedProgramTest.keepsVerifiedTicksThatTwoRecomputationsDoNotReproduce`, when smaller log records changed its schedule.

**Cause.** The leader compares each stored segment of a history by itself, also after the recomputation has failed. The difference in
the next segment replaced the reason. The suspect tick was right, since it is a minimum.

**Wrong guess.** That an automatic snapshot of tick 0 had moved the recomputation's start. The run had none.

**Fix.** The recomputation records its first differing tick, and a later one leaves its reason unchanged.
