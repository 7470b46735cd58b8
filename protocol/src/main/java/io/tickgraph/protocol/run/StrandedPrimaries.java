package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.state.Stall;
import java.util.Optional;

/**
 * Detects primaries whose disk is not writable, and that have no successor. They execute ticks, but can store neither output
 * rows nor snapshots, so the run eventually waits for them.
 */
final class StrandedPrimaries {
    /** A run that releases no tick for this long beside such a primary is stalled. */
    private static final long IDLE_TIMEOUT_NANOS = 10 * SECOND_NANOS;

    private Optional<ShardAssignment> stranded = Optional.empty();
    private int lastCompletedTick = Integer.MIN_VALUE;
    private long idleStartNanos;
    private long idleNanos;

    /** {@code isIdle} is whether no tick is open, although neither its user nor a shortage has paused the run. */
    void recordPlacement(ClusterView view, Placement placement, int completedTick, boolean isIdle) {
        stranded = placement.shards().stream()
                .filter(assignment -> isStranded(view, assignment))
                .findFirst();
        if (stranded.isEmpty() || !isIdle || completedTick != lastCompletedTick) {
            idleStartNanos = view.nowNanos();
        }
        lastCompletedTick = completedTick;
        idleNanos = view.nowNanos() - idleStartNanos;
    }

    boolean hasStrandedPrimary() {
        return stranded.isPresent();
    }

    /** Too few working disks are a shortage of the plan, so the other workers lack memory. */
    Optional<Stall> findStall() {
        return stranded.filter(_ -> idleNanos >= IDLE_TIMEOUT_NANOS)
                .map(assignment -> new Stall(
                        Stall.Resource.MEMORY,
                        "The disk of " + assignment.sourceName() + " cannot store the results of shard "
                                + assignment.shard() + ", and no other worker has the memory to execute that shard."
                                + " Repair the disk, add a worker or end another run."));
    }

    private static boolean isStranded(ClusterView view, ShardAssignment assignment) {
        return assignment
                        .findPrimary()
                        .filter(primary -> !view.getWorker(primary).resources().isWritable())
                        .isPresent()
                && assignment
                        .findMember(member -> member.role() == ReplicaRole.SUCCESSOR)
                        .isEmpty();
    }
}
