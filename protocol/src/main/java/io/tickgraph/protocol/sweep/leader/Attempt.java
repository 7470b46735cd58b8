package io.tickgraph.protocol.sweep.leader;

import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.storage.BlobRef;
import java.util.Optional;

/** The leader's view of one execution. */
final class Attempt {
    final TaskMessage.Execution execution;
    final OpenTask task;
    final TaskHost host;
    final long startNanos;
    Optional<TaskMessage.Result> result = Optional.empty();
    boolean isReplicating;

    Attempt(TaskMessage.Execution execution, OpenTask task, TaskHost host, long startNanos) {
        this.execution = execution;
        this.task = task;
        this.host = host;
        this.startNanos = startNanos;
    }

    boolean isRunning() {
        return result.isEmpty();
    }

    String getMachine() {
        return host.worker.machine();
    }

    Optional<BlobRef> findFiles() {
        return result.orElse(null) instanceof TaskMessage.Completed completed ? completed.files() : Optional.empty();
    }

    /** Returns whether both have ended, with the same fingerprint or the same error. */
    boolean agreesWith(Attempt other) {
        return result.isPresent() && findVerdict().equals(other.findVerdict());
    }

    private Optional<TaskMessage.Result> findVerdict() {
        return result.map(value -> value instanceof TaskMessage.Completed completed
                ? new TaskMessage.Completed(completed.fingerprint(), Optional.empty())
                : value);
    }

    /** The worker ends the execution at its next assignment. */
    void discardAttempt() {
        task.attempts.remove(this);
        host.removeAttempt(this);
    }
}
