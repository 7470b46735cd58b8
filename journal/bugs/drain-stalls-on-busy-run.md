# `drain` waited for minutes while a heavy run executed

**Found by** the check `drain-stalls-on-busy-run`.

**Cause.** A successor takes its shard once it has replayed to the required tick. Four of them shared a thread while each drained worker had one primary, so their lag
grew. After 30 s plus ten copy times the migration was abandoned, and the next one started from the checkpoint again.

**Fix.** Two seconds after such a migration has started, `EvacuationPacer` limits releases to half the rate of the slowest successor that is replaying. One that
is loading, or has made no progress for 1 s plus four ticks, delays nothing. Each replayed tick extends the migration's timeout. Migrations for balance are not paced.
With `verify = "sampled"`, no standby is restored meanwhile: a trace showed the standbys of moved shards replaying on the successors' threads.

**Result.** The check was written for six cores, and was repeated only on three that other jobs overloaded. There it still misses its 130 s: seven of eight shards had moved
in three of four trials (six in the other), and a fifth with a longer timeout ended after 139 s, of which a false takeover cost 60 s. The gain of postponing standbys was not measurable under that load.

**Rejected.** Stopping releases until the successors have caught up would at least halve the drain's replay, but stop commits for all of it.

**Test.** `EvacuationPacerTest`. The simulation did not reproduce the bug: its slow successor caught up without the fix.

**Cost.** The run is slower during the drain. On three overloaded cores, the check's run fell to 3 ticks/s for 30 s, and had about 30 ticks/s in the rest of the drain.
