# After a restoration, `--delete-runs` could delete a user's upload

**Found by** a review of the clients, by a model.

**Symptom.** A restoration undid a sweep's upload of its one-shard copy, and a user uploaded an equal graph. The sweep deleted it.

**Cause.** [The sweep's record](sweep-deletes-graph-of-later-run.md) identified the upload by its sequence, which a restored
cluster reuses, and the token stays the same.

**Fix.** The record also has `submitted_at` of the first run after the upload, and the copy is deleted only if that run exists. A record
without a run is valid only in the command that wrote it. Checking for any run of the sweep was rejected, since a resumed sweep submits
new ones. A restoration between one command's upload and its first submission is not detected.

**Test.** `SweepCommandTest.keepsUploadThatHasTheSequenceOfAnUndoneOne`.

**Cost.** If the command that uploaded the copy submitted no run, a later `--delete-runs` keeps the copy and prints the command that deletes it.
