package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The workers of the cluster, which determine the replica count of its runs. A machine counts until all of its workers are
 * drained, so neither an outage nor a restart of the coordinators lowers that count.
 */
public final class WorkerRegistry {
    private WorkerRegistry() {}

    /** Returns the registered workers that are not drained, reachable or not. */
    public static List<WorkerRecord> listUndrainedWorkers(ClusterState state) {
        Set<String> drainedNames = Set.copyOf(state.drainedWorkerNames());
        return state.workers().stream()
                .filter(worker -> !drainedNames.contains(worker.name()))
                .toList();
    }

    /** Returns the number of machines with an undrained worker. */
    public static int countMachines(ClusterState state) {
        return (int) listUndrainedWorkers(state).stream()
                .map(WorkerRecord::machine)
                .distinct()
                .count();
    }

    /** Returns {@code replicaCount}, or the lower count that the cluster can have. No limit applies to an empty registry. */
    public static int limitReplicaCount(ClusterState state, int replicaCount) {
        return state.workers().isEmpty() ? replicaCount : Math.clamp(countMachines(state), 1, replicaCount);
    }

    /** @param knownMachineCount what the proposer has counted, which may include workers that are not registered yet */
    static int computeReplicaCount(ClusterState state, int knownMachineCount) {
        if (knownMachineCount == 0 && state.isBeforeVersionFour()) {
            return Submission.FULL_REPLICA_COUNT;
        }
        return Math.clamp(Math.max(knownMachineCount, countMachines(state)), 1, Submission.FULL_REPLICA_COUNT);
    }

    static ClusterState registerWorkers(ClusterState state, List<WorkerRecord> workers) {
        var workersByName = new TreeMap<String, WorkerRecord>();
        Stream.concat(state.workers().stream(), workers.stream())
                .forEach(worker -> workersByName.put(worker.name(), worker));
        return lowerReplicaCounts(state, state.withWorkers(List.copyOf(workersByName.values())));
    }

    /**
     * Registers the workers of the last run that an earlier format version started. A run has one worker per machine, so
     * each counts as a machine until it reports its label.
     */
    static ClusterState registerEarlierWorkers(ClusterState state) {
        return state.withWorkers(state.runs().reversed().stream()
                .map(run -> run.activity().workerNames())
                .filter(names -> !names.isEmpty())
                .limit(1)
                .flatMap(List::stream)
                .sorted()
                .map(name -> new WorkerRecord(name, "machine of " + name))
                .toList());
    }

    /** Adapts the replica counts of unfinished runs to a drain, or to its reversal. */
    static ClusterState limitRuns(ClusterState previous, ClusterState changed) {
        int machineCount = countMachines(changed);
        if (machineCount <= countMachines(previous)) {
            return lowerReplicaCounts(previous, changed);
        }
        ClusterState state = changed;
        for (RunRecord run : changed.runs()) {
            RunRecord raised = run.raiseReplicaCount(machineCount);
            if (run.lifecycle().isLive()
                    && raised.submission().getRequiredCopyCount()
                            > run.submission().getRequiredCopyCount()) {
                // A commit that is in flight may have too few copies.
                raised = raised.withOwnership(
                        run.ownership().startNextEpoch(run.ownership().coordinator()));
            }
            if (!run.lifecycle().isRetired()
                    && raised.submission().replicaCount() > run.submission().replicaCount()) {
                state = state.putRun(raised);
            }
        }
        return state;
    }

    /** Lowers the replica counts of unfinished runs if {@code changed} has fewer machines than {@code previous}. */
    private static ClusterState lowerReplicaCounts(ClusterState previous, ClusterState changed) {
        if (countMachines(changed) >= countMachines(previous)) {
            return changed;
        }
        int maxCount = limitReplicaCount(changed, Submission.FULL_REPLICA_COUNT);
        ClusterState state = changed;
        for (RunRecord run : changed.runs()) {
            if (!run.lifecycle().isRetired() && run.submission().replicaCount() > maxCount) {
                state = state.putRun(run.withSubmission(run.submission().withReplicaCount(maxCount)));
            }
        }
        return state;
    }
}
