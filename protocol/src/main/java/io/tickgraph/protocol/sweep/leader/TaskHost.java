package io.tickgraph.protocol.sweep.leader;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.sweep.TaskMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The leader's view of one start of a worker: its executions, its graph copies, and its recent faults. */
final class TaskHost {
    private static final long RESPONSE_TIMEOUT_NANOS = 2 * SECOND_NANOS;

    /** A process outlasts the gap between two generations of a calibration, since a new one compiles the engine again. */
    private static final long IDLE_RETENTION_NANOS = 120 * SECOND_NANOS;

    private static final long MIN_BACKOFF_NANOS = 100 * MILLISECOND_NANOS;
    private static final long MAX_BACKOFF_NANOS = 30 * SECOND_NANOS;

    final NodeIdentity worker;
    WorkerCapacity capacity;

    /** The cause of the last aborted execution, until the next one ends otherwise; or why an input does not arrive. */
    private String fault = "";

    private String fetchError = "";
    private final Environment environment;
    private final Map<Long, Attempt> attemptsById = new LinkedHashMap<>();

    /** When each sweep with a graph copy here last had a running execution. */
    private final Map<SweepQueue, Long> activeNanosBySweep = new LinkedHashMap<>();

    private boolean hasReported;
    private boolean isRemoved;
    private boolean hasUnsentChange;
    private boolean hasEntries;
    private long responseNanos;
    private long backoffNanos;
    private long resumeNanos;

    /** Halved by each aborted execution, because the others may have taken its heap; each success adds one. */
    private int concurrencyLimit;

    TaskHost(Environment environment, WorkerView view) {
        this.environment = environment;
        worker = view.identity();
        capacity = view.capacity();
        concurrencyLimit = capacity.coreCount();
        resumeNanos = environment.getNanos();
    }

    /** Returns whether this is the worker's first status, whose executions the caller adopts. */
    boolean recordStatus(TaskMessage.Status status) {
        boolean isFirst = !hasReported;
        hasReported = true;
        hasUnsentChange |= isFirst;
        hasEntries = !status.entries().isEmpty();
        responseNanos = environment.getNanos();
        fetchError = status.fetchError();
        return isFirst;
    }

    boolean isResponsive() {
        return hasReported && !isRemoved && environment.getNanos() - responseNanos < RESPONSE_TIMEOUT_NANOS;
    }

    boolean isAvailable() {
        return isResponsive() && environment.getNanos() - resumeNanos >= 0 && !capacity.hasDiskFault();
    }

    boolean isIdle() {
        return attemptsById.isEmpty() && activeNanosBySweep.isEmpty() && !hasEntries && !hasUnsentChange;
    }

    int getConcurrencyLimit() {
        return concurrencyLimit;
    }

    Optional<String> findProblem() {
        return Stream.of(fetchError, fault)
                .filter(cause -> !cause.isEmpty())
                .findFirst()
                .map(cause -> worker.name() + ": " + cause);
    }

    void recordAbort(String cause) {
        fault = cause;
        if (environment.getNanos() - resumeNanos >= 0) {
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
            resumeNanos = environment.getNanos() + backoffNanos;
            concurrencyLimit = Math.max(1, concurrencyLimit / 2);
        }
    }

    void recordSuccess() {
        fault = "";
        backoffNanos = 0;
        concurrencyLimit = Math.min(capacity.coreCount(), concurrencyLimit + 1);
    }

    /** Its results still count as evidence. */
    void markRemoved() {
        isRemoved = true;
        listRunning().forEach(Attempt::discardAttempt);
    }

    Optional<Attempt> findAttempt(long executionId) {
        return Optional.ofNullable(attemptsById.get(executionId));
    }

    List<Attempt> listRunning() {
        return attemptsById.values().stream().filter(Attempt::isRunning).toList();
    }

    Attempt addAttempt(TaskMessage.Execution execution, OpenTask task) {
        var attempt = new Attempt(execution, task, this, environment.getNanos());
        attemptsById.put(execution.id(), attempt);
        task.attempts.add(attempt);
        activeNanosBySweep.put(task.queue, environment.getNanos());
        hasUnsentChange = true;
        return attempt;
    }

    /** An ended execution costs the worker nothing, so its removal waits for the next assignment. */
    void removeAttempt(Attempt attempt) {
        attemptsById.remove(attempt.execution.id());
        hasUnsentChange |= attempt.isRunning();
    }

    boolean hasGraphOf(SweepQueue queue) {
        return activeNanosBySweep.containsKey(queue);
    }

    /** Returns the memory of the running attempts that {@code isKept} selects, with the graph copies of their sweeps. */
    long sumMemoryBytes(Predicate<Attempt> isKept) {
        List<OpenTask> tasks = listRunning().stream()
                .filter(isKept)
                .map(attempt -> attempt.task)
                .toList();
        return tasks.stream().mapToLong(task -> task.memoryBytes).sum()
                + tasks.stream()
                        .map(task -> task.queue)
                        .distinct()
                        .mapToLong(SweepQueue::getSharedBytes)
                        .sum();
    }

    /** Also counts the graph copies without a running execution. */
    long sumResidentBytes() {
        return listRunning().stream()
                        .mapToLong(attempt -> attempt.task.memoryBytes)
                        .sum()
                + activeNanosBySweep.keySet().stream()
                        .mapToLong(SweepQueue::getSharedBytes)
                        .sum();
    }

    /** Releases the graph copies without a running execution: all of them if {@code isUrgent}, or else the expired ones. */
    void releaseIdleGraphs(boolean isUrgent) {
        long nowNanos = environment.getNanos();
        Set<SweepQueue> activeQueues =
                listRunning().stream().map(attempt -> attempt.task.queue).collect(Collectors.toSet());
        activeQueues.forEach(queue -> activeNanosBySweep.put(queue, nowNanos));
        hasUnsentChange |= activeNanosBySweep
                .entrySet()
                .removeIf(entry -> !activeQueues.contains(entry.getKey())
                        && (isUrgent
                                || entry.getKey().isClosed()
                                || nowNanos - entry.getValue() > IDLE_RETENTION_NANOS));
    }

    boolean hasUnsentChange() {
        return hasUnsentChange;
    }

    /** A sweep yields to the committing runs of this worker, unless its priority is above that of each. */
    void sendAssignment(ClusterState state, NodeIdentity leader, long sequence) {
        hasUnsentChange = false;
        if (!hasReported) {
            environment.send(worker.address(), new TaskMessage.Poll());
            return;
        }
        int runRank = capacity.runs().stream()
                .flatMap(usage -> state.findRun(usage.runId()).stream())
                .filter(run -> run.lifecycle().acceptsCommits())
                .mapToInt(run -> state.getLabels(run).priority().getRank())
                .max()
                .orElse(Integer.MIN_VALUE);
        environment.send(
                worker.address(),
                new TaskMessage.Assignment(
                        leader,
                        sequence,
                        attemptsById.values().stream()
                                .map(attempt -> attempt.execution)
                                .toList(),
                        listSweepIds(_ -> true),
                        listSweepIds(queue -> queue.getRank() <= runRank)));
    }

    private Set<Long> listSweepIds(Predicate<SweepQueue> isSelected) {
        return activeNanosBySweep.keySet().stream()
                .filter(isSelected)
                .map(queue -> queue.getRecord().id())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
