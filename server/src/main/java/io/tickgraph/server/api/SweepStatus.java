package io.tickgraph.server.api;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.storage.BlobRef;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sweep whose members are tasks.
 *
 * @param state {@code RUNNING}, {@code COMPLETED}, {@code FAILED} or {@code CANCELLED}
 * @param reason why it has failed or makes no progress; otherwise empty
 * @param failedRequestId that of the task that has failed, or empty
 * @param taskCount those with a result, and those that the latest session has submitted
 * @param sequence of the commit log when this status was read
 * @param tasks those that have changed after the request's {@code changed_after}; none without it
 */
public record SweepStatus(
        long sweepId,
        String requestId,
        String graphId,
        String name,
        String owner,
        String priority,
        String submittedAt,
        long session,
        RunState state,
        String reason,
        String failedRequestId,
        long taskCount,
        long completedCount,
        long sequence,
        List<Task> tasks) {
    /** {@code registered} is true once a request has used {@code runId}, which made it a run. */
    public record Task(
            String requestId, long runId, @Nullable BlobRef result, boolean registered) {}

    public static SweepStatus describeSweep(SweepRecord sweep, long sequence, long changedAfterSequence) {
        long pendingCount = sweep.countPendingTasks();
        long completedCount = sweep.streamMembers()
                .filter(member -> member.getTask().result().isPresent())
                .count();
        return new SweepStatus(
                sweep.id(),
                sweep.requestId(),
                sweep.graphId(),
                sweep.labels().name(),
                sweep.labels().owner(),
                sweep.labels().priority().formatName(),
                Instant.ofEpochMilli(sweep.batches().getFirst().epochMillis()).toString(),
                sweep.session(),
                sweep.failure()
                        .map(failure -> failure.runId() == 0 ? RunState.CANCELLED : RunState.FAILED)
                        .orElse(pendingCount == 0 ? RunState.COMPLETED : RunState.RUNNING),
                sweep.failure().map(SweepRecord.Failure::message).orElse(pendingCount == 0 ? "" : sweep.reason()),
                sweep.failure()
                        .flatMap(failure -> sweep.findMember(failure.runId()))
                        .map(member -> member.getTask().requestId())
                        .orElse(""),
                pendingCount + completedCount,
                completedCount,
                sequence,
                sweep.streamMembers()
                        .filter(member -> member.getTask().changeSequence() > changedAfterSequence)
                        .map(member -> new Task(
                                member.getTask().requestId(),
                                member.getRunId(),
                                member.getTask().result().orElse(null),
                                member.getTask().isRegistered()))
                        .toList());
    }
}
