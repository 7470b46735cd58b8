# Client failover and safe retries

## Problem

A stopped coordinator accepts TCP connections and never answers. A client must leave it quickly, yet an upload or a
graph registration may legitimately take minutes. A request that the client abandons stays in the stopped process's
socket buffer and is executed when the process continues.

## Detecting a stopped coordinator

| Option | Outcome |
|---|---|
| A timeout per request | Not built: no value suits both a status read and a 3 GB upload |
| Hedged requests, with 202 and polling for long operations | Not built: duplicates uploads, and needs job state on each coordinator |
| No request timeout; probe `/health/live` every 250 ms while a request is pending | Chosen. One mechanism for all requests |

The probe timeout is 500 ms (2 s during transfers), so a stopped coordinator costs 0.75 s once; the client then stays
with the one that answered. The timeout grows after each round in which all coordinators failed, so that an overloaded
machine is not abandoned forever. With the leader of four coordinators stopped during a 407 MB upload, `run --output`
completed without operator action.

## Abandoned requests

Idempotent commands are not enough. A delayed `resume` that follows the user's next `pause` resumes the run, and a
delayed submission that follows the run's deletion starts it again.

| Option | Outcome |
|---|---|
| A deadline on the coordinator's monotonic clock, or `Expect: 100-continue` | Not built: the process can stop between the check and the proposal |
| Keep the request ids of deleted runs | Not built: covers only submissions, and prevents deliberate reuse of an id |
| The client sends the commit-log sequence that it read; the state machine rejects the command after a later deletion, pause, resumption or drain | Chosen. Exact, and shares the fence that protects blobs from collection |

The cost is one extra read per change, and a retry when an unrelated deletion intervenes. Graph registration takes no
client sequence, because a late registration is harmless.

## Removed

The first version of the snapshot and output endpoints detected lost blobs and started their recomputation. The leader
does that for all runs whether or not a client is polling, so the endpoints now only report readiness.
