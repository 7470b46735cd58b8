# False failures on overloaded cores

## Problem

During one slow recovery of the [independent check](independent-check.md#version-020), the failure detector changed its verdict
94 times. The first guess was that this caused the slow recovery. It did not: a recovery of 243 s on 0.2.0 had 18 changes, all from two
pauses of a worker, each seen by four or five runs. That cause is in [backups.md](backups.md).

With 24 more busy sessions on the six cores, 0.2.0 made 55 false failures and 9 false isolations in three minutes, over all runs.
Each moves the worker's shards and replays them on cores that are already short.

| Cause | Change | Deterministic test, before and after |
|---|---|---|
| The timeout forgets a late answer with a half-life of 5 s, so a pause that recurs every 15 s is a failure every time | Each false failure doubles that half-life, up to 80 s. The factor itself has a half-life of 80 s | 40 pauses of 300 ms: 40 failures; at most 10 |
| A worker was isolated once *any* link had been reported for a whole timeout. Under overload some peer is nearly always late, but not the same one | A link counts only after it has been reported for a timeout without a break | Two peers late in turn: an isolation; none |

With both changes and [backups](backups.md), the same experiment had 25 false failures and 2 isolations. That is one run each, under an
outside load that differed, so it shows only a direction.

## Options

| Option | Verdict |
|---|---|
| A longer half-life or minimum timeout for all | Not built. Every takeover of a healthy cluster would start later |
| No isolation while answers are late | Not built. A real partition under lasting overload would stop the run for good |
| Poll less often under overload | Not built. Workers' event loops had 16% of a core together, and their JIT compilers 27% |

## Cost

A real partition is answered one timeout later, which is 120 ms on an idle cluster. After one false failure, the raised timeout lasts
about twice as long. Neither was measured on real machines. Pauses of over 1.5 s and closed connections do not count as false failures.
