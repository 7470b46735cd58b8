package io.tickgraph.server.api;

import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.TaskInputs;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Submits tasks to the sweep {@code requestId}, which is created if it does not exist.
 *
 * @param sweepId if present, the sweep must exist and have this id
 * @param session a commit-log sequence that the client read before its first request
 * @param taskMemoryBytes the memory of one execution, without the graph
 */
public record SweepRequest(
        @Nullable String requestId,
        @Nullable Long sweepId,
        @Nullable String graphId,
        long session,
        @Nullable String name,
        @Nullable String owner,
        @Nullable String priority,
        long taskMemoryBytes,
        @Nullable List<Task> tasks) {
    public static final int MAX_TASK_COUNT = 256;

    /** A task that the sweep has already keeps its earlier {@code member}. */
    public record Task(@Nullable String requestId, TaskInputs.@Nullable Member member) {}

    public RunLabels parseLabels() {
        return new RunLabels(
                Objects.requireNonNullElse(name, ""),
                Objects.requireNonNullElse(owner, ""),
                priority == null ? Priority.NORMAL : Priority.parseName(priority));
    }
}
