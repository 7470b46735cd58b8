package io.tickgraph.protocol.run;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.message.ExecutorLimits;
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
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Builds the planner's immutable view from the directory, the workers' reports and the window. */
final class ClusterObserver {
    private final RunServices services;
    private final GraphRecord graph;
    private final List<ShardSize> sizes;
    private final TickWindow window;
    private final WorkerPoller poller;
    private final FailureDetector detector;
    private final MemoryDemand memoryDemand;
    private Set<String> awaitedMachines = Set.of();
    private List<List<String>> topologyHolders = List.of();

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
        memoryDemand = new MemoryDemand(services.directory());
        graph = descriptor.graph();
        sizes = ShardSize.listSizes(descriptor.spec(), graph);
    }

    /** Too slow to repeat for every view. */
    void refreshTopologyHolders() {
        topologyHolders =
                graph.shards().stream().map(services.blobs()::getHolderNames).toList();
    }

    ClusterView createView(RunRecord run, Set<String> poolNames, LoadEstimate load, int nextVersion) {
        awaitedMachines = memoryDemand.findAwaitedMachines(services.commitLog().getLocalState(), run);
        boolean fitsOnlyInPart = fitsHeapsOnlyInPart();
        var workers = new LinkedHashMap<String, WorkerState>();
        var latenessNanos = new HashMap<String, Long>();
        for (WorkerReports worker : poller.getWorkers()) {
            String name = worker.getName();
            latenessNanos.put(
                    name,
                    services.directory()
                            .findWorker(name)
                            .orElseThrow()
                            .capacity()
                            .latenessNanos());
            ExecutorLimits limits = getExecutorLimits(name);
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
                            getResources(name, run.id(), fitsOnlyInPart ? limits.withoutFreeHeap() : limits),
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
                        run.submission().replicaCount(),
                        run.getSpec().getPolicy(),
                        run.lifecycle().suspension()),
                shards,
                workers,
                load.withTimerLateness(latenessNanos),
                describeBlobs(run));
    }

    /** Returns whether the heaps cannot hold all primaries. A part of them would be useless, and take the heap of other runs. */
    private boolean fitsHeapsOnlyInPart() {
        long possibleCount = poller.getWorkers().stream()
                .map(WorkerReports::getName)
                .filter(name -> detector.getHealth(name).isAvailable())
                .mapToLong(name -> getExecutorLimits(name).requiredCount())
                .sum();
        return possibleCount > 0 && possibleCount < sizes.size();
    }

    WorkerState.Resources getResources(String workerName, long runId) {
        return getResources(workerName, runId, getExecutorLimits(workerName));
    }

    /** The one place that deducts what other runs have of a worker. */
    private WorkerState.Resources getResources(String workerName, long runId, ExecutorLimits executorLimits) {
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
                awaitedMachines.contains(worker.identity().machine()),
                executorLimits);
    }

    private ExecutorLimits getExecutorLimits(String workerName) {
        Optional<Report.Status> status =
                poller.containsWorker(workerName) ? poller.getWorker(workerName).getStatus() : Optional.empty();
        return status.map(Report.Status::executorLimits).orElse(ExecutorLimits.UNLIMITED);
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

    private ClusterView.Blobs describeBlobs(RunRecord run) {
        Predicate<BlobRef> isLost = services.blobs()::isMissing;
        var snapshots = new HashMap<Integer, BlobRef>();
        int oldestTick = window.getCommitted().shards().stream()
                .mapToInt(shard -> shard.position().tick())
                .min()
                .orElse(0);
        for (Artifacts.Snapshot snapshot : run.artifacts().snapshots().reversed()) {
            if (snapshot.getTick() < oldestTick || !snapshot.isResident()) {
                continue;
            }
            for (int shard = 0; shard < sizes.size(); shard++) {
                if (!snapshots.containsKey(shard)
                        && snapshot.frontier()
                                .getPosition(shard)
                                .equals(window.getCommitted().getPosition(shard))
                        && !isLost.test(snapshot.residentShards().get(shard))) {
                    snapshots.put(shard, snapshot.residentShards().get(shard));
                }
            }
        }
        return new ClusterView.Blobs(
                topologyHolders, run.getSpec().modelJar().filter(isLost).isPresent(), snapshots);
    }
}
