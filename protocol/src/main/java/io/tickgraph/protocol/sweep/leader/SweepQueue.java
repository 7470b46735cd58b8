package io.tickgraph.protocol.sweep.leader;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.sweep.TaskMemory;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.storage.BlobRef;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The leader's soft state about one sweep: which of its tasks are open, and which comes next. */
final class SweepQueue {
    private static final long MIN_STRAGGLER_NANOS = 3 * SECOND_NANOS;
    private static final long INITIAL_STRAGGLER_NANOS = 60 * SECOND_NANOS;
    private static final int STRAGGLER_FACTOR = 3;
    private static final int DURATION_SAMPLE_COUNT = 16;

    /** The machines whose result two others have contradicted. They get no further task of this sweep. */
    final Set<String> outvotedMachines = new HashSet<>();

    private final long graphBytes;
    private final Map<Long, OpenTask> openTasks = new TreeMap<>();
    private SweepRecord sweep;

    /** No task before this batch and index is both pending and not open. */
    private int nextBatchIndex;

    private int nextTaskIndex;
    private long pendingCount;
    private long meanDurationNanos;
    private long delayStartNanos;
    private boolean isClosed;

    SweepQueue(SweepRecord sweep, GraphRecord graph, long nowNanos) {
        this.sweep = sweep;
        pendingCount = sweep.countPendingTasks();
        graphBytes = graph.listBlobs().stream().mapToLong(BlobRef::sizeBytes).sum();
        delayStartNanos = nowNanos;
    }

    SweepRecord getRecord() {
        return sweep;
    }

    long getPendingCount() {
        return pendingCount;
    }

    int getRank() {
        return sweep.labels().priority().getRank();
    }

    long getSharedBytes() {
        return TaskMemory.computeSharedBytes(graphBytes);
    }

    boolean canHoldTask(WorkerCapacity capacity, long taskMemoryBytes) {
        return TaskMemory.canHoldTask(capacity, graphBytes, taskMemoryBytes);
    }

    /** An open task of an earlier session continues, since the new client will most likely submit it too. */
    @SuppressWarnings("ReferenceEquality") // An unchanged record is the same instance.
    void updateRecord(SweepRecord current) {
        if (current == sweep) {
            return;
        }
        sweep = current;
        pendingCount = sweep.countPendingTasks();
        nextBatchIndex = 0;
        nextTaskIndex = 0;
        for (OpenTask task : listOpenTasks()) {
            if (findUnfinishedMember(task.runId)
                    .filter(member -> member.isPending() || !task.attempts.isEmpty())
                    .isEmpty()) {
                closeTask(task);
            }
        }
    }

    void closeQueue() {
        isClosed = true;
        listOpenTasks().forEach(this::closeTask);
    }

    boolean isClosed() {
        return isClosed;
    }

    void closeTask(OpenTask task) {
        task.discardAttempts();
        openTasks.remove(task.runId, task);
    }

    List<OpenTask> listOpenTasks() {
        return List.copyOf(openTasks.values());
    }

    boolean hasWork() {
        return !openTasks.isEmpty() || findNextMember().isPresent();
    }

    /** Returns the task of an execution that another leader has assigned, if it is still needed. */
    Optional<OpenTask> adoptTask(TaskMessage.Execution execution) {
        return findUnfinishedMember(execution.runId())
                .filter(member ->
                        member.batch().blob().equals(execution.inputs()) && member.index() == execution.index())
                .map(this::openTask);
    }

    /** An execution that a machine should start. */
    record Work(OpenTask task, OpenTask.Role role) {}

    /**
     * Prefers the open tasks, then a new one, and then the duplicate of a straggler.
     *
     * @param maxOpenCount bounds the results that wait for a second machine or for their commit
     */
    Optional<Work> findWork(String machine, OpenTask.Machines machines, int maxOpenCount, long nowNanos) {
        return findOpenWork(machine, machines, _ -> false)
                .or(() -> findNextMember()
                        .filter(_ -> openTasks.size() < maxOpenCount)
                        .map(member -> new Work(openTask(member), OpenTask.Role.WRITER)))
                .or(() -> findOpenWork(machine, machines, attempt -> isOverdue(attempt, nowNanos)));
    }

    private Optional<Work> findOpenWork(String machine, OpenTask.Machines machines, Predicate<Attempt> isOverdue) {
        for (OpenTask task : openTasks.values()) {
            Optional<OpenTask.Role> role = task.findRole(machine, machines, isOverdue);
            if (role.isPresent()) {
                return Optional.of(new Work(task, role.get()));
            }
        }
        return Optional.empty();
    }

    /** Each further duplicate waits longer, because the task itself may be slow. */
    private boolean isOverdue(Attempt attempt, long nowNanos) {
        long timeoutNanos = meanDurationNanos == 0
                ? INITIAL_STRAGGLER_NANOS
                : Math.max(MIN_STRAGGLER_NANOS, STRAGGLER_FACTOR * meanDurationNanos);
        return nowNanos - attempt.startNanos > timeoutNanos * Math.max(1, attempt.task.attempts.size() - 1);
    }

    void recordDuration(long durationNanos, long nowNanos) {
        meanDurationNanos += (durationNanos - meanDurationNanos) / (meanDurationNanos == 0 ? 1 : DURATION_SAMPLE_COUNT);
        restartDelay(nowNanos);
    }

    void restartDelay(long nowNanos) {
        delayStartNanos = nowNanos;
    }

    /** Returns since when the sweep has had work, but no execution has ended. */
    long getDelayStartNanos() {
        return delayStartNanos;
    }

    /** Returns the memory of the task that would be started next. */
    long getTaskMemoryBytes() {
        return openTasks.values().stream()
                .findFirst()
                .map(task -> task.memoryBytes)
                .or(() -> findNextMember().map(member -> member.batch().taskMemoryBytes()))
                .orElse(0L);
    }

    private OpenTask openTask(SweepRecord.Member member) {
        return openTasks.computeIfAbsent(member.getRunId(), _ -> new OpenTask(this, member));
    }

    private Optional<SweepRecord.Member> findUnfinishedMember(long runId) {
        return sweep.findMember(runId)
                .filter(member ->
                        sweep.failure().isEmpty() && member.getTask().result().isEmpty());
    }

    private Optional<SweepRecord.Member> findNextMember() {
        for (; sweep.failure().isEmpty() && nextBatchIndex < sweep.batches().size(); nextBatchIndex++) {
            SweepRecord.Batch batch = sweep.batches().get(nextBatchIndex);
            for (; nextTaskIndex < batch.tasks().size(); nextTaskIndex++) {
                var member = new SweepRecord.Member(sweep, batch, nextTaskIndex);
                if (member.isPending() && !openTasks.containsKey(member.getRunId())) {
                    return Optional.of(member);
                }
            }
            nextTaskIndex = 0;
        }
        return Optional.empty();
    }
}
