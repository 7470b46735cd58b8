package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Admission;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides each worker's limit for the child processes of model jars. No estimate covers a jar's own data, so a reservation
 * follows the measured use. Immutable. See journal/admission.md.
 */
public final class ProcessMemory {
    /** A sentinel in the result of {@link #rankRuns}. No run has this id. */
    static final long SHARED_MACHINE_ID = 0;

    private final Map<String, Long> limitBytesByWorker = new HashMap<>();

    /** By run id and worker name. A process that exceeds the limit by itself counts with the limit; its worker ends it. */
    private final Map<Long, Map<String, Long>> usedBytesByRun = new HashMap<>();

    ProcessMemory(List<WorkerView> usableWorkers) {
        for (WorkerView worker : usableWorkers) {
            long limitBytes = worker.capacity().processLimitBytes();
            limitBytesByWorker.put(worker.identity().name(), limitBytes);
            for (WorkerCapacity.RunUsage usage : worker.capacity().runs()) {
                if (usage.processBytes() > 0) {
                    usedBytesByRun
                            .computeIfAbsent(usage.runId(), _ -> new TreeMap<>())
                            .put(worker.identity().name(), Math.min(usage.processBytes(), limitBytes));
                }
            }
        }
    }

    /**
     * Returns the ids of the active runs of {@code worker} in their order of precedence. If several runs use the memory of its
     * machine, {@link #SHARED_MACHINE_ID} precedes them, so that a run has rank 0 only if it has the machine to itself.
     */
    public static List<Long> rankRuns(
            ClusterState state, WorkerCapacity worker, Stream<WorkerCapacity> machineWorkers) {
        Stream<WorkerCapacity.RunUsage> usages = machineWorkers
                .flatMap(capacity -> capacity.runs().stream())
                .filter(usage -> usage.memoryBytes() > 0 || usage.processBytes() > 0);
        boolean isShared =
                streamActiveRuns(state, usages).map(RunRecord::id).distinct().count() > 1;
        Stream<Long> runIds = streamActiveRuns(state, worker.runs().stream())
                .sorted(orderByPrecedence(state))
                .map(RunRecord::id);
        return (isShared ? Stream.concat(Stream.of(SHARED_MACHINE_ID), runIds) : runIds).toList();
    }

    private static Stream<RunRecord> streamActiveRuns(ClusterState state, Stream<WorkerCapacity.RunUsage> usages) {
        return usages.flatMap(usage -> state.findRun(usage.runId()).stream())
                .filter(run -> run.lifecycle().isActive());
    }

    /** Orders runs so that the first keep their processes: by priority and submission, with paused runs last. */
    private static Comparator<RunRecord> orderByPrecedence(ClusterState state) {
        return Comparator.<RunRecord, Boolean>comparing(run -> run.lifecycle().isPausedByUser())
                .thenComparingInt(run -> -state.getLabels(run).priority().getRank())
                // A recovery directly precedes its target, which cannot continue without it.
                .thenComparingLong(run -> run.submission().hasGoal(Submission.Goal.RECOVERY)
                        ? state.getUserRun(run).id()
                        : run.id())
                .thenComparingLong(run -> -run.id());
    }

    /** Returns the reservations of the active {@code run}, by worker name. */
    Map<String, Long> mapDemands(RunRecord run) {
        var demands = new HashMap<>(getUsedBytes(run));
        if (getMinBytes(run) > 0) {
            run.activity().workerNames().stream()
                    .filter(limitBytesByWorker::containsKey)
                    .forEach(name -> demands.merge(name, getMinBytes(run, name), Math::max));
        }
        return demands;
    }

    /** A run that resumes needs room on each of its workers, and a new one on any {@code minWorkerCount}. */
    Optional<String> describeShortage(RunRecord run, int minWorkerCount, Map<String, Long> reservedBytesByWorker) {
        if (getMinBytes(run) == 0) {
            return Optional.empty();
        }
        List<String> poolNames = run.activity().workerNames().stream()
                .filter(limitBytesByWorker::containsKey)
                .toList();
        List<String> fullNames = (poolNames.isEmpty() ? limitBytesByWorker.keySet() : poolNames)
                .stream()
                        .filter(name -> getMinBytes(run, name)
                                > getLimitBytes(name) - reservedBytesByWorker.getOrDefault(name, 0L))
                        .toList();
        if (fullNames.isEmpty()
                || (poolNames.isEmpty() && limitBytesByWorker.size() - fullNames.size() >= minWorkerCount)) {
            return Optional.empty();
        }
        String name = Collections.min(fullNames);
        return Optional.of("Waiting for memory: the process of the run's model jar needs "
                + ClusterCapacity.formatSize(getMinBytes(run, name)) + " on " + name + ", and "
                + ClusterCapacity.formatSize(getLimitBytes(name) - reservedBytesByWorker.getOrDefault(name, 0L))
                + " are unreserved for such processes.");
    }

    /** Suspends each active run whose processes do not fit beside those of the runs that precede it. */
    Optional<Command> planSuspensions(ClusterState state, Preemption preemption) {
        List<RunRecord> runs = state.runs().stream()
                .filter(run -> run.lifecycle().isActive() && usedBytesByRun.containsKey(run.id()))
                .sorted(orderByPrecedence(state))
                .toList();
        var freeBytesByWorker = new HashMap<>(limitBytesByWorker);
        var commands = new ArrayList<Command>();
        for (RunRecord run : runs) {
            Map<String, Long> usedBytes = getUsedBytes(run);
            Optional<Map.Entry<String, Long>> excess = usedBytes.entrySet().stream()
                    .filter(entry -> entry.getValue() > freeBytesByWorker.getOrDefault(entry.getKey(), 0L))
                    .findFirst();
            if (excess.isEmpty()) {
                usedBytes.forEach((name, sizeBytes) -> freeBytesByWorker.merge(name, -sizeBytes, Long::sum));
                continue;
            }
            // The process may still have been growing. With a quarter more each time, a run is suspended only a few
            // times.
            Admission admission =
                    run.submission().admission().raiseProcessBytes(Collections.max(usedBytes.values()) * 5 / 4);
            commands.add(new Command.SetAdmission(run.id(), run.ownership().epoch(), admission));
            commands.add(preemption.createSuspension(
                    run,
                    Lifecycle.Suspension.EXECUTORS,
                    "The process of the model jar uses "
                            + ClusterCapacity.formatSize(excess.get().getValue()) + " on "
                            + excess.get().getKey() + ", which does not fit beside the runs that precede it"));
        }
        return commands.isEmpty() ? Optional.empty() : Optional.of(new Command.Batch(commands));
    }

    private Map<String, Long> getUsedBytes(RunRecord run) {
        return usedBytesByRun.getOrDefault(run.id(), Map.of());
    }

    private long getLimitBytes(String workerName) {
        return Objects.requireNonNull(limitBytesByWorker.get(workerName));
    }

    private long getMinBytes(RunRecord run, String workerName) {
        return Math.min(getMinBytes(run), getLimitBytes(workerName));
    }

    private static long getMinBytes(RunRecord run) {
        return Math.max(
                run.submission().admission().minProcessBytes(),
                run.getSpec().modelJar().isPresent() ? ClusterCapacity.JAR_PROCESS_BYTES : 0);
    }
}
