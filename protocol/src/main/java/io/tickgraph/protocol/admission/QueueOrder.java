package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Orders the waiting runs: by priority, urgent recomputations and then their targets first, then by the share of the cluster that the owner's active and
 * earlier waiting runs have, then by id. A run's share is that of its dominant resource, memory or run slots.
 */
final class QueueOrder {
    private QueueOrder() {}

    static List<RunRecord> sortWaitingRuns(ClusterState state, ClusterCapacity capacity) {
        var sharesByOwner = new HashMap<String, Double>();
        // A fork that awaits its snapshot is charged through the recomputation of that snapshot.
        Consumer<RunRecord> chargeOwner = run -> sharesByOwner.merge(
                state.getLabels(run).owner(),
                run.isAwaitingSnapshot() ? 0 : computeShare(state, capacity, run),
                Double::sum);
        Comparator<RunRecord> bySubmission = Comparator.<RunRecord>comparingLong(
                        run -> state.getUserRun(run).id())
                .thenComparingLong(RunRecord::id);
        Comparator<RunRecord> byClass = Comparator.<RunRecord>comparingInt(
                        run -> -state.getLabels(run).priority().getRank())
                .thenComparing(run -> !isUrgent(state, run))
                .thenComparing(run -> !run.submission().admission().hasYieldedToRecomputation());
        Collection<ArrayDeque<RunRecord>> ownerQueues = state.runs().stream()
                .filter(QueueOrder::isWaiting)
                .sorted(byClass.thenComparing(bySubmission))
                .collect(Collectors.groupingBy(
                        run -> state.getLabels(run).owner(), Collectors.toCollection(ArrayDeque::new)))
                .values();
        state.runs().stream().filter(run -> run.lifecycle().acceptsCommits()).forEach(chargeOwner);
        var heads = new PriorityQueue<ArrayDeque<RunRecord>>(Comparator.comparing(
                ArrayDeque::getFirst,
                byClass.thenComparingDouble(run ->
                                sharesByOwner.getOrDefault(state.getLabels(run).owner(), 0.0))
                        .thenComparing(bySubmission)));
        heads.addAll(ownerQueues);
        var order = new ArrayList<RunRecord>();
        while (!heads.isEmpty()) {
            ArrayDeque<RunRecord> ownerQueue = heads.remove();
            order.add(ownerQueue.removeFirst());
            chargeOwner.accept(order.getLast());
            if (!ownerQueue.isEmpty()) {
                heads.add(ownerQueue);
            }
        }
        return order;
    }

    /**
     * Returns whether {@code run} is a recomputation for an export, a repair or a recovery. The one from which a fork
     * starts is a part of that fork, and waits like any new run.
     */
    static boolean isUrgent(ClusterState state, RunRecord run) {
        return run.isInternal() && !state.getUserRun(run).isAwaitingSnapshot();
    }

    /** A suspended run that was cancelled may still need executors, to store its last output rows. */
    static boolean isWaiting(RunRecord run) {
        Lifecycle lifecycle = run.lifecycle();
        return lifecycle.getState() == RunState.QUEUED
                || (lifecycle.isSuspended() && lifecycle.phase().isTerminal());
    }

    private static double computeShare(ClusterState state, ClusterCapacity capacity, RunRecord run) {
        RunSpec spec = run.getSpec();
        int usefulCount = WorkerSelector.getUsefulMachineCount(
                state.findGraph(spec.graphId()).orElseThrow());
        int slotCount = Math.min(Math.min(usefulCount, spec.getShardCount()), capacity.machines.size());
        return Math.max(
                (double) spec.getRequiredMemoryBytes() / Math.max(1, capacity.memoryBytes),
                (double) slotCount / Math.max(1, capacity.slotCount));
    }
}
