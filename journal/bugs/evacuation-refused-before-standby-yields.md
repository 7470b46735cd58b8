# A drain never ended, because a standby yielded one plan too late

**Found by** `DefaultStandbyTest.givesMemoryOfStandbysToEvacuation`, after unrelated changes had altered its schedule.

**Cause.** A plan gave the successor of a drained primary the memory of a standby, and left it to the next plan to stop that standby. If the worker's
refusal of the successor arrived first, that plan abandoned the migration, so the standby fitted again. In a paused run, polls and plans have the
same interval, and this repeated without end.

**Fix.** The plan that selects the successor also stops the optional executors whose memory it needs.

**Test.** `FollowerPlanningTest.stopsStandbyInThePlanThatGivesItsMemoryToAnEvacuation`.
