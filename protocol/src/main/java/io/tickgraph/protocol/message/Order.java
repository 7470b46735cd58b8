package io.tickgraph.protocol.message;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** A message from a run's coordinator to a worker. Each may be repeated. */
public sealed interface Order extends Message {
    RunEpoch run();

    /** Introduces an epoch. A worker ignores all other orders until it has their epoch's descriptor. */
    record Descriptor(RunEpoch run, RunSpec spec, GraphRecord graph, List<Progress.Discard> discards)
            implements Order {}

    /**
     * Assigns replicas and roles.
     *
     * @param version grows within an epoch
     * @param relayVersion changes when the set of workers with primaries does
     * @param workers the table to which the members refer
     */
    record Placement(
            RunEpoch run,
            int version,
            int relayVersion,
            int committedTick,
            List<NodeIdentity> workers,
            List<ShardPlacement> shards)
            implements Order {}

    /** The difference from placement {@code version - 1}. A worker without that one ignores it and gets a whole one. */
    record PlacementChange(
            RunEpoch run,
            int version,
            int relayVersion,
            int committedTick,
            int[] shardIndexes,
            List<ShardPlacement> shards)
            implements Order {
        public Placement applyTo(Placement previous) {
            var merged = new ArrayList<>(previous.shards());
            for (int index = 0; index < shardIndexes.length; index++) {
                merged.set(shardIndexes[index], shards.get(index));
            }
            return new Placement(run, version, relayVersion, committedTick, previous.workers(), merged);
        }
    }

    /**
     * The members of one shard.
     *
     * @param sourceIndex the worker from which the others replicate, which is the primary if there is one; or -1
     * @param committed every valid replica that reaches this position's tick contains the position
     * @param isFullyReplicated whether a worker that is no member may delete its replica
     * @param snapshot a blob with the state at {@code committed}, for a source without a replica
     */
    record ShardPlacement(
            List<Member> members,
            int sourceIndex,
            LogPosition committed,
            boolean isFullyReplicated,

            Optional<BlobRef> snapshot) {}

    /** A worker that keeps a replica. */
    record Member(int workerIndex, Role role) {}

    /**
     * Lets the receiver's primaries execute {@code tick}. One that has executed it repeats its report.
     *
     * @param relayVersion the placement whose workers all execute this tick and may relay its frames, or {@link #NO_RELAY}
     * @param setupGlobals the globals of each setup round before {@code tick} that executors must repeat
     */
    record Release(
            RunEpoch run,
            int tick,
            long[] globals,
            List<ShardRelease> shards,
            int relayVersion,
            List<GlobalsChange> setupGlobals)
            implements Order {
        public static final int NO_RELAY = -1;
    }

    /**
     * The manifest of one shard's tick.
     *
     * @param previousTick the last tick that the shard executed before
     * @param sources the shards that sent it a batch in the preceding tick
     * @param setupTerms the rounds of its {@link SetupLog}
     */
    record ShardRelease(int shard, int previousTick, ShardSet sources, List<RoundTerm> setupTerms) {}

    /** The hash of a shard's term in the round at {@code roundIndex} of {@link Release#setupGlobals}. */
    record RoundTerm(int roundIndex, long hash) {}

    /**
     * Requests a {@link Report.Status}.
     *
     * @param completedTick the last tick that has passed the barrier
     * @param sealedTick output rows up to this tick may be dropped
     * @param isBarrierAwaitingCommit whether no tick will be released before the next commit
     */
    record Poll(
            RunEpoch run,
            long pollId,
            int committedTick,
            int completedTick,
            int sealedTick,
            Verification verification,
            boolean isBarrierAwaitingCommit)
            implements Order {}

    /**
     * What the workers must verify.
     *
     * @param localReplayShards the shards that the primary's worker must reproduce with its second program
     * @param graphCheckShards the shards whose primary must verify its graph copy after its ticks
     * @param verifiedTicks by shard, the last tick that needs no further execution; empty if no committed tick does
     * @param dueTick the committed tick up to which heavy shards must be verified now, also by a rebuild; or -1
     * @param rebuildDelayMillis the time until {@code dueTick} advances, unless standbys verify the deferred ticks first
     */
    record Verification(
            BitSet localReplayShards,
            BitSet graphCheckShards,
            int[] verifiedTicks,
            int dueTick,
            long rebuildDelayMillis) {}

    /** Requests one {@link Report.JobResult} for {@code shards} together, whose executors must be at those ticks. */
    record JobRequest(RunEpoch run, long jobId, Job job, List<Integer> shards, List<Integer> positionTicks)
            implements Order {}

    /** Drops the replica of {@code shard} if its checkpoint is still at {@code checkpointTick}, which was never committed. */
    record DropReplica(RunEpoch run, int shard, int checkpointTick) implements Order {}

    /** Fault injection; see {@code ShardExecutor.flipStateBit}. */
    record FlipBit(RunEpoch run, int shard, long bitIndex) implements Order {}
}
