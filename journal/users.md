# Tokens per user

One token permitted everything, and the owner and the audit log's name were whatever the client sent. Since archives, that token also made the
processes write to any directory and use their S3 credentials.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a route's rule is | A required argument of its registration. A route that bypasses `ApiRoutes` answers 500 | A table of paths in one filter: a new route is open until someone remembers the table |
| How a token is looked up | In a linearizable read, so a confirmed revocation holds everywhere. That is one more quorum read per request, and two for a change of a run; the cluster's own token needs none | The local state: an isolated coordinator would accept a revoked token's uploads indefinitely. Signed tokens: they need a revocation list anyway |
| Metrics without a quorum | Fall back to the local state, since `quorum 0` matters most then. The response has only the process's own numbers | 503: monitoring would go blind during the outage that it should report |
| The hash | HMAC with the processes' secret. A copied local cluster gets a new secret, and so refuses its original's users | Plain SHA-256, which that copy would accept. A password hash is of no use for 256 random bits |
| A retried creation | The client picks the token's id, and a repetition replaces the token | A token per attempt leaves valid entries that nobody knows. A client-made hash lets a client choose a weak token |
| Grants | Per token, immutable | A user record: a second entity and more commands, to save creating one file |
| An `owner` other than the token's user | Ignored | 403: every client sends the login name by default |
| The audit name of the cluster's own token | Still the client's claim, as documented in 0.3.0, with `token_id` `cluster` beside it | A fixed name: a site that shares that token would lose the names |

## What the review of the routes found

A check of the owner on pause, cancel and delete would have missed these:

- A submission, fork or restoration with another user's `request_id` returns that run, and then attaches the request's archive to it. It is now 409.
- An estimate executes the jar. So does a fork that inherits one, and it can select another class in it; and a restoration, whose jar is known only after the
  archive's inputs are read.
- A restoration registered the archive's graph under the id that the archive claimed. The id and the shards are now checked against the manifest.
- Restorations in progress were shared between equal request bodies, and so between users.
- `/health/ready` has the commit-log sequence, which shows the cluster's activity. It is omitted without a token.
- A prefix must match whole segments, after `..` and symbolic links are resolved. A link that is created later is not detected.
- A bit flip can make a machine count as faulty for all runs, so an owner may not request one.
- Revoking a mistyped id first answered 204, like any repeated deletion. It is 404 unless the audit log knows the id.

The transport and the commit log's port need the peer secret or the process key. Neither is in a cluster file, and no route returns them.

## Alerts

`verified_tick` never advances with `verify = "sampled"`, so the rule uses the deferred ticks. Tick rates differ by five orders of magnitude, so the rule
for standbys divides the lag by the run's rate. The lag comes from the run's coordinator, which already has it; a field in the heartbeat would have
cost bytes for every run on every worker.

The package `prometheus` of conda-forge (2.14.0 and 2.34.0) has no `promtool`. `bin/test` unpacks Debian's (2.42.0).
