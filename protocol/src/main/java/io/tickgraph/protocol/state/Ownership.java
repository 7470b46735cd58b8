package io.tickgraph.protocol.state;

import io.tickgraph.protocol.NodeIdentity;
import java.util.Optional;

/**
 * Which coordinator may change a run.
 *
 * @param epoch grows with each new owner and each discarded tail; changes and messages of older epochs are rejected
 * @param updateSequence the last update applied in this epoch
 */
public record Ownership(int epoch, Optional<NodeIdentity> coordinator, long updateSequence) {
    static final Ownership NONE = new Ownership(0, Optional.empty(), 0);

    Ownership startNextEpoch(Optional<NodeIdentity> owner) {
        return new Ownership(epoch + 1, owner, 0);
    }
}
