package io.tickgraph.protocol.coordinator;

import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.admission.QueueEntry;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.generation.GenerationProgress;
import io.tickgraph.protocol.run.TickTime;
import io.tickgraph.protocol.run.verification.StandbyLag;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What a coordinator offers to the HTTP API. Called on the event loop, where the callbacks also run. */
public interface ClusterService {
    /** Gets the current state, or an empty value if this coordinator cannot confirm that a state is current. */
    void readState(Consumer<Optional<ClusterState>> callback);

    /** Gets a state that includes {@code command}, or an empty value if the outcome is unknown. */
    void proposeCommand(Command command, Consumer<Optional<ClusterState>> callback);

    /** Returns this process's copy of the state, which may be outdated. */
    ClusterState getLocalState();

    /** Returns whether this process does the leader's work. For a moment, two processes may. */
    boolean isActingLeader();

    Optional<String> getLeaderName();

    /** Returns the live coordinators. */
    List<NodeIdentity> getCoordinators();

    /** Returns every worker from which this process has received a heartbeat, sorted by name. */
    List<WorkerView> getWorkers();

    /** Returns the times of the latest ticks from {@code firstTick} on; empty unless this process coordinates the run. */
    List<TickTime> listTickTimes(long runId, long firstTick);

    /** Returns no value unless this process coordinates the run, and the run may defer its verification. */
    Optional<StandbyLag> findStandbyLag(long runId);

    /** Returns the position and the reason of each waiting run of {@code state}, by run id. */
    Map<Long, QueueEntry> describeQueue(ClusterState state);

    BlobNode getBlobNode();

    BlobCatalog getBlobCatalog();

    /** Returns whether {@code snapshot} is known to need a blob that no live process holds. */
    boolean isSnapshotMissing(Artifacts.Snapshot snapshot);

    /**
     * Returns whether every blob that {@code state} refers to has all its copies on workers that are not drained, except
     * for lost blobs that worker {@code workerName} is known not to hold.
     */
    boolean areBlobsReplicated(ClusterState state, String workerName);

    /** Has the workers generate a graph, for as long as the call is repeated at least every few seconds. */
    GenerationProgress requestGeneration(GeneratorSpec spec);

    /** Asks a shard's primary executor to invert a bit of its state. Workers ignore it unless they allow injection. */
    void injectBitFlip(long runId, int shard, long bitIndex);
}
