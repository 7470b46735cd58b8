# Deleting blobs with soft state only

## Problem

Blob locations are not in the commit log, and the same content can be uploaded again while its deletion is in flight. A
stale leader or a delayed message must not remove a blob that was confirmed.

## Options

- Fencing deletes by the state's sequence number is insufficient: a confirmation precedes the command that references
  the blob, so no sequence number reflects it yet.
- Keeping every confirmed copy for an hour is safe, but a user who deletes a run wants the disk space now.
- **Compare-and-set on a version per copy** was chosen. Every store or confirmation changes the version, and a delete
  names the version that the leader saw. A copy confirmed after its blob was last referenced is kept for an hour.

Trimming reuses this: record versions, have three machines confirm, delete what was recorded. Two leaders cannot remove
each other's three copies, because each would have had to record after the other confirmed.

One race is invisible here: a blob is confirmed for a new reference while an old one exists, the old one is deleted, and
the new command commits late. The state machine rejects that command (`Command.Fenced`), and a minimum age
of 45 s is a second guard. One timing assumption remains: a command commits within an hour of its confirmation.

## What failed

`BlobFaultTest` left a file behind in 7 of the first 100 seeds. A rename had succeeded and the directory's fsync had
failed, so the file was in no inventory and was never collected. Such a file is now verified and indexed. The same path
restores a copy after a transient read error; deleting it at once could destroy the last one.

## Blobs that never get a reference

A run that filled the disks with output was pre-empted and deleted, and left 3, 32 and 112 MiB on its workers for an hour. Its last parts were stored but
never sealed, and so looked like an upload in progress. A shorter timeout would break slow uploads and snapshots. Deleting them from the worker is unsafe,
because the worker does not know whether the seal was committed, and another run may have stored the same content.

Each copy now records a claim: the run and epoch for which it was stored or confirmed. The commit log rejects the updates of an ended epoch, so an
unreferenced copy with such a claim can go after the usual 45 s. A repair adds no claim. A client's claim, those of two runs, and one from before a restart
merge into one that only the hour ends.

## Blobs whose reference comes late

A review found that an open claim protected nothing, and that a run's updates, unlike a client's commands, are not fenced against deletions.
A snapshot is registered only after the commit of its tick, which a user's pause can delay indefinitely. `RunCleanupTest` reproduced two cases without any fault:

- Another run with equal blobs is deleted during the pause. All three copies are deleted, since a reference was removed after their confirmation.
- The pause lasts over an hour, and the snapshot is then registered without a copy.

Both cost a recomputation, not a result.

| Option | Result |
|---|---|
| Keep every copy while its claim is open | Not built. A claim outlives its reference, so thinned and evicted snapshots would stay for the whole epoch |
| Keep a list of claims per copy, and let the leader track which run has added its reference | Not built. It solves neither the hour, nor a run that stores an equal blob twice |
| The run's coordinator confirms its pending blobs again every 10 s | Chosen. It reuses the version rule, and sends nothing for a blob that is registered within 10 s |

The other coordinators [forward the renewals](bugs/k10-shared-blob-deleted-during-partition.md), since the leader may reach a holder that the run's coordinator does not.
