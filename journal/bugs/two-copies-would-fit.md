# A run paused for disk although two copies of each shard fitted

**Found by** a review of placement, by a model.

**Symptom.** On three equal disks with room for 2.5 copies, the last shards got no replica.

**Cause.** The planner gave each shard its three replicas in turn.

**Fix.** If the first plan of an empty placement lacks disk, it is repeated with the replicas that a commit needs. Later plans add the third
where it fits. Two passes in every plan were rejected, because they would change all placements.

**Test.** `RepackingTest.placesTwoReplicasOfEveryShardBeforeAnyThird`.

**Cost.** Some shards of such a run have two replicas. Existing replicas are not removed to make room.
