package io.tickgraph.protocol.run;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import org.jspecify.annotations.Nullable;

/** A worker's assignment to keep a replica of one shard. */
final class Member {
    final int shard;
    final WorkerLink link;

    /** The first placement with this member. An earlier status may predate an order to delete the replica. */
    final int firstVersion;

    Role role = Role.STORAGE;

    /** Whether this member becomes the primary once its executor has caught up. */
    boolean isSuccessor;

    long roleSinceNanos;

    Member(int shard, WorkerLink link, int firstVersion) {
        this.shard = shard;
        this.link = link;
        this.firstVersion = firstVersion;
    }

    Report.@Nullable ReplicaStatus findStatus() {
        return link.findReplica(shard);
    }

    boolean hasInputs() {
        Report.ReplicaStatus status = findStatus();
        return status != null && status.hasInputs();
    }

    boolean lacksMemory() {
        Report.ReplicaStatus status = findStatus();
        return status != null && status.lacksMemory();
    }

    int getCheckpointTick() {
        return link.getCheckpointTick(shard);
    }

    boolean hasLoadedExecutor() {
        return link.hasLoadedExecutor(shard);
    }

    int getExecutorTick() {
        return link.getExecutorTick(shard);
    }

    /** Returns whether the member's executor is absent or has not reached the committed position. */
    boolean isRebuilding(TickWindow window) {
        return getExecutorTick() < window.getCommitted().getPosition(shard).tick();
    }

    /** Returns the tick of the durable position if {@code window} confirms its hash, else {@link Integer#MIN_VALUE}. */
    int getVerifiedDurableTick(TickWindow window) {
        Report.ReplicaStatus status = findStatus();
        return status != null
                        && link.isAvailable
                        && link.getPlacementVersion() >= firstVersion
                        && window.contains(shard, status.durable())
                ? status.durable().tick()
                : Integer.MIN_VALUE;
    }

    /** Returns whether this replica alone could rebuild the shard at every tick that is or may be committed. */
    boolean isInSync(TickWindow window) {
        return getVerifiedDurableTick(window)
                        >= window.getRequired().getPosition(shard).tick()
                && hasInputs();
    }
}
