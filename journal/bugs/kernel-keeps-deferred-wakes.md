# The event kernel skipped vaccinations and repeated seeds

**Found by** the first simulation of the event method, before any release had it.

**Symptom.** With a vaccination of `from = "I"` and `probability = 0.05`, the run had fewer vaccinations than the reference engine from the
campaign's third tick. No fault was needed.

**Cause.** A person who is not eligible defers the wakes of the campaign, and their next update cancels that deferral. The kernel's
tabulated changes of state are no such update, so a person whom one made eligible was not woken. The kernel's differential test had
only a campaign on one weekday, whose activation wakes everyone.

**Fix.** `EventCompiler` tabulates no change in a scenario that defers wakes.

**Test.** `EventMethodTest` of the simulation, in the variants with a vaccination.

**Cost.** Such scenarios take the model's path for each change of state; not measured. Cancelling the deferrals in the kernel would avoid that.
