package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Stall;
import java.util.Optional;

/** What a rule has made of a shard, and the resource for lack of which the shard cannot advance. */
record Outcome(ShardAssignment assignment, Optional<Stall.Resource> shortage) {
    Outcome(ShardAssignment assignment) {
        this(assignment, Optional.empty());
    }

    Outcome(ShardAssignment assignment, Stall.Resource shortage) {
        this(assignment, Optional.of(shortage));
    }
}
