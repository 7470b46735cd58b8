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
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The leader's decisions about runs: when a queued run starts, and which coordinator drives a live one. */
final class RunScheduler {
    /** The rest of the memory stays free for the shards of failed workers. */
    private static final double ADMITTED_MEMORY_FRACTION = 0.85;

    /** A few runs fill each other's barrier waits; more only delay the first results. */
    private static final int MIN_RUNS_PER_MACHINE = 4;

    /** Copying a graph of this size to a run's workers takes longer than starting the run. */
    private static final long LARGE_GRAPH_BYTES = 1L << 30;

    /** The epoch under which the proposal of a run's admission is recorded. */
    private static final int ADMISSION_EPOCH = -1;

    private static final long RETRY_INTERVAL_NANOS = 300 * MILLISECOND_NANOS;

    private static final ClusterStateMachine STATE_MACHINE = new ClusterStateMachine();

    private final RunServices services;

    /** The last proposal for each run and epoch, in the order of proposal. */
    private final Map<RunEpoch, Proposal> proposals = new LinkedHashMap<>();

    private record Proposal(Command command, long nanos) {}

    private record ClusterCapacity(long memoryBytes, long diskBytes, long runSlotCount) {}

    RunScheduler(RunServices services) {
        this.services = services;
    }

    void scheduleRuns(ClusterState state) {
        proposals
                .values()
                .removeIf(proposal -> services.environment().getNanos() - proposal.nanos() > RETRY_INTERVAL_NANOS);
        assignCoordinators(state);
        boolean isQueueBlocked = false;
        for (RunRecord run : state.runs()) {
            if (run.isAwaitingSnapshot()) {
                var admission = new RunEpoch(run.id(), ADMISSION_EPOCH);
                if (!proposals.containsKey(admission)
                        && state.getRecomputations(run.id()).isEmpty()) {
                    proposeCommand(admission, Command.Recompute.createForSnapshot(run.id(), run.getCommittedTick()));
                }
            } else if (run.lifecycle().getState() == RunState.QUEUED && (run.isInternal() || !isQueueBlocked)) {
                // A recomputation bypasses the queue, because a user or a paused run is waiting for it.
                isQueueBlocked |= !admitIfPossible(run, state);
            }
        }
    }

    /** Returns the state after the proposals in flight. */
    private ClusterState predictState(ClusterState state) {
        ClusterState predicted = state;
        for (Proposal proposal : proposals.values()) {
            predicted = STATE_MACHINE.apply(predicted, proposal.command());
        }
        return predicted;
    }

    private void assignCoordinators(ClusterState state) {
        List<ClusterMessage.CoordinatorHeartbeat> heartbeats =
                services.directory().getCoordinatorHeartbeats();
        int maxWorkerCount = heartbeats.stream()
                .mapToInt(ClusterMessage.CoordinatorHeartbeat::liveWorkerCount)
                .max()
                .orElse(0);
        var runCounts = new HashMap<NodeIdentity, Integer>();
        predictState(state)
                .getLiveRuns()
                .forEach(run ->
                        run.ownership().coordinator().ifPresent(owner -> runCounts.merge(owner, 1, Integer::sum)));
        // For further runs the leader is the last choice, because it serves the commit log to all coordinators.
        Comparator<NodeIdentity> preference = Comparator.<NodeIdentity>comparingInt(
                        coordinator -> runCounts.getOrDefault(coordinator, 0))
                .thenComparing(coordinator -> !runCounts.isEmpty()
                        && services.commitLog().getLeaderName().equals(Optional.of(coordinator.name())));
        for (RunRecord run : state.getLiveRuns()) {
            // An owner that is cut off from workers which another coordinator reaches loses the run.
            int minWorkerCount = run.lifecycle().stall().isPresent()
                    ? maxWorkerCount - maxWorkerCount / 100
                    : Math.ceilDiv(maxWorkerCount, 2);
            boolean hasOwner = heartbeats.stream()
                    .anyMatch(heartbeat -> heartbeat.liveWorkerCount() >= minWorkerCount
                            && run.ownership().coordinator().equals(Optional.of(heartbeat.coordinator())));
            var epoch = new RunEpoch(run.id(), run.ownership().epoch());
            if (!hasOwner && !proposals.containsKey(epoch)) {
                heartbeats.stream()
                        .filter(heartbeat -> heartbeat.liveWorkerCount()
                                >= Math.max(minWorkerCount, maxWorkerCount - maxWorkerCount / 20))
                        .map(ClusterMessage.CoordinatorHeartbeat::coordinator)
                        .min(preference)
                        .ifPresent(coordinator -> {
                            runCounts.merge(coordinator, 1, Integer::sum);
                            proposeCommand(epoch, new Command.AssignRun(run.id(), epoch.epoch(), coordinator));
                        });
            }
        }
    }

    /** Returns whether the admission of {@code run} is proposed. */
    private boolean admitIfPossible(RunRecord run, ClusterState state) {
        var admission = new RunEpoch(run.id(), ADMISSION_EPOCH);
        if (proposals.containsKey(admission)) {
            return true;
        }
        ClusterState predicted = predictState(state);
        List<WorkerView> workers = services.directory().getUsableWorkers();
        // A run that is paused for lack of capacity must not keep smaller runs waiting.
        List<RunRecord> placedRuns = predicted.getLiveRuns().stream()
                .filter(other -> other.lifecycle().stall().isEmpty() || other.getCommittedTick() >= 0)
                .toList();
        // A run that does not fit an empty cluster is admitted, so that it pauses and names what it lacks.
        if (!workers.isEmpty()
                && (run.isInternal()
                        || placedRuns.isEmpty()
                        || hasCapacityFor(run.getSpec(), placedRuns, measureCapacity(workers)))) {
            List<String> workerNames = new WorkerSelector(services.directory(), services.blobs(), predicted)
                    .extendPool(run, state.findGraph(run.getSpec().graphId()).orElseThrow(), List.of());
            if (run.isInternal() || !isLoadingLargeGraph(predicted, Set.copyOf(workerNames))) {
                proposeCommand(admission, new Command.AdmitRun(run.id(), workerNames));
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether a run on any of {@code workerNames} may still be fetching its graph. A run that started now would not
     * see those copies, place its replicas differently, and fetch the graph again.
     */
    private static boolean isLoadingLargeGraph(ClusterState state, Set<String> workerNames) {
        return state.getLiveRuns().stream()
                .anyMatch(run -> run.getCommittedTick() < 0
                        && run.lifecycle().getState() == RunState.RUNNING
                        && run.activity().workerNames().stream().anyMatch(workerNames::contains)
                        && state.findGraph(run.getSpec().graphId())
                                        .orElseThrow()
                                        .getSizeBytes()
                                >= LARGE_GRAPH_BYTES);
    }

    private static boolean hasCapacityFor(RunSpec spec, List<RunRecord> placedRuns, ClusterCapacity capacity) {
        long memoryBytes = spec.getRequiredMemoryBytes()
                + placedRuns.stream()
                        .mapToLong(run -> run.getSpec().getRequiredMemoryBytes())
                        .sum();
        long diskBytes = Submission.FULL_REPLICA_COUNT * spec.sumReplicaDiskBytes();
        long usedSlotCount = placedRuns.stream()
                .filter(run -> run.lifecycle().getState() == RunState.RUNNING)
                .mapToLong(run -> Math.min(
                        run.activity().workerNames().size(), run.getSpec().getShardCount()))
                .sum();
        return memoryBytes <= ADMITTED_MEMORY_FRACTION * capacity.memoryBytes()
                && diskBytes <= capacity.diskBytes()
                && usedSlotCount < capacity.runSlotCount();
    }

    private static ClusterCapacity measureCapacity(List<WorkerView> workers) {
        var total = new ClusterCapacity(0, 0, 0);
        for (List<WorkerView> machine : workers.stream()
                .collect(Collectors.groupingBy(worker -> worker.identity().machine()))
                .values()) {
            WorkerCapacity first = machine.getFirst().capacity();
            long memoryBytes = Math.min(
                    first.machineMemoryBytes(),
                    machine.stream()
                            .mapToLong(worker -> worker.capacity().memoryLimitBytes())
                            .sum());
            total = new ClusterCapacity(
                    total.memoryBytes() + memoryBytes,
                    total.diskBytes() + first.freeDiskBytes(),
                    total.runSlotCount() + Math.max(MIN_RUNS_PER_MACHINE, first.coreCount()));
        }
        return total;
    }

    private void proposeCommand(RunEpoch key, Command command) {
        proposals.put(key, new Proposal(command, services.environment().getNanos()));
        services.commitLog().propose(command, _ -> {});
    }
}
