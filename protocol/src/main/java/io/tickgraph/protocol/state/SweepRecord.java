package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members of a sweep that workers execute whole, as tasks; see journal/sweep-tasks.md.
 *
 * @param id from the same sequence as run ids
 * @param session that of the latest client. Only the tasks that it has submitted are started
 * @param failure stops all tasks until the next session
 * @param reason why no task makes progress; otherwise empty
 * @param batches ascending by run id
 */
public record SweepRecord(
        long id,
        String requestId,
        String graphId,
        RunLabels labels,
        long session,
        Optional<Failure> failure,
        String reason,
        List<Batch> batches) {
    private static final long TASK_RECORD_BYTES = 256;

    /** {@code runId} is that of the failed task, or 0 after a cancellation. */
    public record Failure(long runId, String message) {}

    /**
     * The tasks that one request has added. They have consecutive run ids.
     *
     * @param blob a {@link TaskInputs}
     * @param taskMemoryBytes the memory of one execution, without the graph
     */
    public record Batch(BlobRef blob, long epochMillis, long taskMemoryBytes, long firstRunId, List<Task> tasks) {
        public long getEndRunId() {
            return firstRunId + tasks.size();
        }

        Batch withTasks(List<Task> value) {
            return new Batch(blob, epochMillis, taskMemoryBytes, firstRunId, value);
        }
    }

    /**
     * One member.
     *
     * @param requestId unique in the sweep; that of the member's run starts with it
     * @param session the latest that has submitted it
     * @param result the durable files on which two executions have agreed
     * @param changeSequence that of the command that last changed {@code result} or {@code session}
     * @param isRegistered whether its run id has had a {@link RunRecord}, which a user may have deleted since
     */
    public record Task(
            String requestId, long session, Optional<BlobRef> result, long changeSequence, boolean isRegistered) {}

    /** A task, and where its inputs are. */
    public record Member(SweepRecord sweep, Batch batch, int index) {
        public Task getTask() {
            return batch.tasks().get(index);
        }

        public long getRunId() {
            return batch.firstRunId() + index;
        }

        /** Returns whether the task has no result, and the latest client has submitted it. */
        public boolean isPending() {
            return getTask().result().isEmpty() && getTask().session() == sweep.session();
        }
    }

    public Stream<Member> streamMembers() {
        return batches.stream()
                .flatMap(batch ->
                        IntStream.range(0, batch.tasks().size()).mapToObj(index -> new Member(this, batch, index)));
    }

    public long countPendingTasks() {
        return streamMembers().filter(Member::isPending).count();
    }

    public Optional<Member> findMember(long runId) {
        for (Batch batch : batches) {
            if (runId < batch.getEndRunId()) {
                return runId < batch.firstRunId()
                        ? Optional.empty()
                        : Optional.of(new Member(this, batch, (int) (runId - batch.firstRunId())));
            }
        }
        return Optional.empty();
    }

    /** Returns the results of each batch that has some. */
    public List<List<BlobRef>> listResultGroups() {
        return batches.stream()
                .map(batch -> batch.tasks().stream()
                        .flatMap(task -> task.result().stream())
                        .toList())
                .filter(results -> !results.isEmpty())
                .toList();
    }

    public long estimateSizeBytes() {
        return batches.stream().mapToLong(batch -> batch.tasks().size() + 1).sum() * TASK_RECORD_BYTES;
    }

    /** Applies {@code change} to the tasks of the batches that {@code isAffected} selects. */
    SweepRecord changeTasks(Predicate<Batch> isAffected, Function<Member, Task> change) {
        return withBatches(batches.stream()
                .map(batch -> isAffected.test(batch)
                        ? batch.withTasks(IntStream.range(0, batch.tasks().size())
                                .mapToObj(index -> change.apply(new Member(this, batch, index)))
                                .toList())
                        : batch)
                .toList());
    }

    SweepRecord withBatches(List<Batch> value) {
        return new SweepRecord(id, requestId, graphId, labels, session, failure, reason, value);
    }

    SweepRecord withLabels(RunLabels value) {
        return new SweepRecord(id, requestId, graphId, value, session, failure, reason, batches);
    }

    SweepRecord withStatus(Optional<Failure> newFailure, String newReason) {
        return new SweepRecord(id, requestId, graphId, labels, session, newFailure, newReason, batches);
    }
}
