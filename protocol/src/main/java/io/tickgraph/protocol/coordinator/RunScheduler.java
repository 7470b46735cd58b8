package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The leader's decisions about runs: when a queued run starts, and which coordinator drives a live one. */
final class RunScheduler {
    /** The rest of the memory stays free for the shards of failed workers. */
    private static final double ADMITTED_MEMORY_FRACTION = 0.85;

    /** A few runs fill each other's barrier waits; more only delay the first results. */
    private static final int MIN_RUNS_PER_MACHINE = 4;

    private static final long RETRY_INTERVAL_NANOS = 300 * MILLISECOND_NANOS;

    private final RunServices services;

    /** The time of the last proposal for each run and epoch; epoch -1 stands for admission. */
    private final Map<RunEpoch, Long> proposalNanos = new HashMap<>();

    private record Room(long memoryBytes, long diskBytes, long runSlotCount) {}

    RunScheduler(RunServices services) {
        this.services = services;
    }

    void schedule(ClusterState state) {
        proposalNanos.values().removeIf(nanos -> services.environment().getNanos() - nanos > RETRY_INTERVAL_NANOS);
        List<RunRecord> liveRuns = state.getLiveRuns();
        assignCoordinators(liveRuns);
        boolean isQueueBlocked = false;
        for (RunRecord run : state.runs()) {
            if (run.isAwaitingSnapshot()) {
                var admission = new RunEpoch(run.id(), -1);
                if (!proposalNanos.containsKey(admission)
                        && state.getRecomputations(run.id()).isEmpty()) {
                    propose(admission, Command.Recompute.createForSnapshot(run.id(), run.getCommittedTick()));
                }
            } else if (run.lifecycle().getState() == RunState.QUEUED && (run.isInternal() || !isQueueBlocked)) {
                // A recomputation bypasses the queue, because a user or a paused run is waiting for it.
                isQueueBlocked |= !run.isInternal();
                admitIfPossible(run, state.findGraph(run.getSpec().graphId()).orElseThrow(), liveRuns);
            }
        }
    }

    private void assignCoordinators(List<RunRecord> liveRuns) {
        List<ClusterMessage.CoordinatorHeartbeat> heartbeats =
                services.directory().getCoordinatorHeartbeats();
        int maxWorkerCount = heartbeats.stream()
                .mapToInt(ClusterMessage.CoordinatorHeartbeat::liveWorkerCount)
                .max()
                .orElse(0);
        var runCounts = new HashMap<NodeIdentity, Integer>();
        liveRuns.forEach(
                run -> run.ownership().coordinator().ifPresent(owner -> runCounts.merge(owner, 1, Integer::sum)));
        for (RunRecord run : liveRuns) {
            // An owner that is cut off from workers which another coordinator reaches gives the run up.
            int minWorkerCount = run.lifecycle().stall().isPresent() ? maxWorkerCount : Math.ceilDiv(maxWorkerCount, 2);
            boolean hasOwner = heartbeats.stream()
                    .anyMatch(heartbeat -> heartbeat.liveWorkerCount() >= minWorkerCount
                            && run.ownership().coordinator().equals(Optional.of(heartbeat.coordinator())));
            var epoch = new RunEpoch(run.id(), run.ownership().epoch());
            if (!hasOwner && !proposalNanos.containsKey(epoch)) {
                heartbeats.stream()
                        .filter(heartbeat -> heartbeat.liveWorkerCount()
                                >= Math.max(minWorkerCount, maxWorkerCount - maxWorkerCount / 20))
                        .map(ClusterMessage.CoordinatorHeartbeat::coordinator)
                        .min(Comparator.comparingInt(coordinator -> runCounts.getOrDefault(coordinator, 0)))
                        .ifPresent(coordinator -> {
                            runCounts.merge(coordinator, 1, Integer::sum);
                            propose(epoch, new Command.AssignRun(run.id(), epoch.epoch(), coordinator));
                        });
            }
        }
    }

    private void admitIfPossible(RunRecord run, GraphRecord graph, List<RunRecord> liveRuns) {
        var admission = new RunEpoch(run.id(), -1);
        if (proposalNanos.containsKey(admission)) {
            return;
        }
        List<WorkerView> workers = services.directory().getUsableWorkers();
        // A run that is paused for lack of capacity must not keep smaller runs waiting.
        List<RunRecord> placedRuns = liveRuns.stream()
                .filter(other -> other.lifecycle().stall().isEmpty() || other.getCommittedTick() >= 0)
                .toList();
        // A run that does not fit an empty cluster is admitted, so that it pauses and names what it lacks.
        if (!workers.isEmpty()
                && (run.isInternal()
                        || placedRuns.isEmpty()
                        || fits(run.getSpec(), placedRuns, measureRoom(workers)))) {
            propose(
                    admission,
                    new Command.AdmitRun(
                            run.id(),
                            WorkerSelector.selectWorkers(
                                    workers,
                                    WorkerSelector.getUsefulMachineCount(graph),
                                    graph,
                                    liveRuns,
                                    services.blobs())));
        }
    }

    private static boolean fits(RunSpec spec, List<RunRecord> placedRuns, Room room) {
        long memoryBytes = spec.getRequiredMemoryBytes()
                + placedRuns.stream()
                        .mapToLong(run -> run.getSpec().getRequiredMemoryBytes())
                        .sum();
        long diskBytes = Submission.FULL_REPLICA_COUNT
                * IntStream.range(0, spec.getShardCount())
                        .mapToLong(spec::getReplicaDiskBytes)
                        .sum();
        long usedSlotCount = placedRuns.stream()
                .filter(run -> run.lifecycle().getState() == RunState.RUNNING)
                .mapToLong(run -> run.activity().workerNames().size())
                .sum();
        return memoryBytes <= ADMITTED_MEMORY_FRACTION * room.memoryBytes()
                && diskBytes <= room.diskBytes()
                && usedSlotCount < room.runSlotCount();
    }

    private static Room measureRoom(List<WorkerView> workers) {
        var total = new Room(0, 0, 0);
        for (List<WorkerView> machine : workers.stream()
                .collect(Collectors.groupingBy(worker -> worker.identity().machine()))
                .values()) {
            WorkerCapacity first = machine.getFirst().capacity();
            long memoryBytes = Math.min(
                    first.machineMemoryBytes(),
                    machine.stream()
                            .mapToLong(worker -> worker.capacity().memoryLimitBytes())
                            .sum());
            total = new Room(
                    total.memoryBytes() + memoryBytes,
                    total.diskBytes() + first.freeDiskBytes(),
                    total.runSlotCount() + Math.max(MIN_RUNS_PER_MACHINE, first.coreCount()));
        }
        return total;
    }

    private void propose(RunEpoch key, Command command) {
        proposalNanos.put(key, services.environment().getNanos());
        services.commitLog().propose(command, _ -> {});
    }
}
