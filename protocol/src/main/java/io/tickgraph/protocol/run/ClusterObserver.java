package io.tickgraph.protocol.run;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.run.health.WorkerReports;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.LoadEstimate;
import io.tickgraph.protocol.run.placement.ShardSize;
import io.tickgraph.protocol.run.placement.WorkerState;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Builds the planner's immutable view from the directory, the workers' reports and the window. */
final class ClusterObserver {
    private final RunServices services;
    private final GraphRecord graph;
    private final List<ShardSize> sizes;
    private final TickWindow window;
    private final WorkerPoller poller;
    private final FailureDetector detector;
    private List<RunRecord> runsWithoutMemory = List.of();
    private long observedSequence;

    ClusterObserver(
            RunServices services,
            Order.Descriptor descriptor,
            TickWindow window,
            WorkerPoller poller,
            FailureDetector detector) {
        this.services = services;
        this.window = window;
        this.poller = poller;
        this.detector = detector;
        graph = descriptor.graph();
        sizes = ShardSize.listSizes(descriptor.spec(), graph);
    }

    ClusterView createView(RunRecord run, Set<String> poolNames, LoadEstimate load, int nextVersion) {
        var workers = new LinkedHashMap<String, WorkerState>();
        for (WorkerReports worker : poller.getWorkers()) {
            String name = worker.getName();
            var replicas = new HashMap<Integer, WorkerState.ReplicaState>();
            worker.getReplicas().forEach(replica -> replicas.put(replica.shard(), describeReplica(worker, replica)));
            workers.put(
                    name,
                    new WorkerState(
                            name,
                            worker.getIdentity().machine(),
                            worker.getIdentity().rack(),
                            poolNames.contains(name),
                            detector.getHealth(name),
                            getResources(name, run.id()),
                            worker.getPlacementVersion(),
                            replicas));
        }
        List<ClusterView.ShardView> shards = IntStream.range(0, sizes.size())
                .mapToObj(shard -> new ClusterView.ShardView(
                        sizes.get(shard),
                        window.getCommitted().getPosition(shard).tick(),
                        window.getRequired().getPosition(shard).tick(),
                        window.getCompleted().getPosition(shard).tick()))
                .toList();
        return new ClusterView(
                services.environment().getNanos(),
                nextVersion,
                services.environment().getSettings().placement(),
                new ClusterView.Requirements(
                        run.submission().getRequiredCopyCount(),
                        run.getSpec().verifiesAll(),
                        run.lifecycle().suspension()),
                shards,
                workers,
                load,
                new CatalogLookup(run, window.getCommitted()));
    }

    /** The one place that deducts what other runs have of a worker. */
    WorkerState.Resources getResources(String workerName, long runId) {
        WorkerView worker = services.directory().findWorker(workerName).orElseThrow();
        WorkerCapacity capacity = worker.capacity();
        return new WorkerState.Resources(
                capacity.coreCount(),
                capacity.memoryLimitBytes() - capacity.getMemoryBytesOfOtherRuns(runId),
                capacity.machineMemoryBytes()
                        - services.directory()
                                .getMemoryBytesOfOtherRuns(worker.identity().machine(), runId),
                capacity.heapBytes(),
                capacity.freeDiskBytes(),
                poller.containsWorker(workerName)
                        && !poller.getWorker(workerName).hasStorageError(),
                isMemoryAwaited(workerName, runId));
    }

    private boolean isMemoryAwaited(String workerName, long runId) {
        ClusterState state = services.commitLog().getLocalState();
        if (state.sequence() != observedSequence) {
            observedSequence = state.sequence();
            runsWithoutMemory = state.runs().stream()
                    .filter(run -> run.lifecycle()
                            .stall()
                            .filter(stall -> stall.resource() == Stall.Resource.MEMORY)
                            .isPresent())
                    .toList();
        }
        return runsWithoutMemory.stream()
                .anyMatch(
                        run -> run.id() != runId && run.activity().workerNames().contains(workerName));
    }

    private WorkerState.ReplicaState describeReplica(WorkerReports worker, Report.ReplicaStatus replica) {
        Report.ExecutorStatus executor = replica.executor().orElse(null);
        return new WorkerState.ReplicaState(
                worker.getLastTick(replica.shard()),
                window.contains(replica.shard(), replica.durable())
                        ? replica.durable().tick()
                        : WorkerState.ReplicaState.NO_TICK,
                replica.checkpointTick(),
                executor == null ? WorkerState.ReplicaState.NO_TICK : executor.loadedTick(),
                executor == null ? WorkerState.ReplicaState.NO_TICK : executor.tick(),
                replica.hasInputs(),
                replica.lacksMemory());
    }

    private final class CatalogLookup implements ClusterView.Blobs {
        private final RunRecord run;
        private final Frontier committed;
        private final Map<BlobRef, List<String>> holders = new HashMap<>();

        CatalogLookup(RunRecord run, Frontier committed) {
            this.run = run;
            this.committed = committed;
        }

        @Override
        public List<String> getTopologyHolders(int shard) {
            return getHolders(graph.shards().get(shard));
        }

        @Override
        public boolean isModelLost() {
            return run.getSpec()
                    .modelJar()
                    .filter(jar -> getHolders(jar).isEmpty())
                    .isPresent();
        }

        @Override
        public Optional<BlobRef> findSnapshot(int shard) {
            return run.archive().snapshots().stream()
                    .filter(snapshot -> snapshot.frontier().getPosition(shard).equals(committed.getPosition(shard)))
                    .map(snapshot -> snapshot.shards().get(shard))
                    .filter(blob -> !getHolders(blob).isEmpty())
                    .findFirst();
        }

        private List<String> getHolders(BlobRef blob) {
            return holders.computeIfAbsent(blob, services.blobs()::getHolderNames);
        }
    }
}
