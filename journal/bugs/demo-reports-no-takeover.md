# `demo` killed a worker and reported no takeover

**Found by** `LocalRunTest.demoRecoversAndVerifies`, once, at a load average of 140.

**Symptom.** The demo's table of recoveries was empty.

**Cause.** Not reproduced. The demo killed the recorded primary of shard 0. Under load the balancer empties a slow worker within a second, which the
dashboard's test of a takeover has met too.

**Fix.** The demo kills the worker with the most primaries, and waits until the layout no longer has it. Without a `takeover` event, it restarts that worker and
kills again.

**Test.** `LocalRunTest.demoRecoversAndVerifies`. No test forces the second kill, since nothing outside the coordinator can time a migration.

**Cost.** None.
