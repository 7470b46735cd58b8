package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.worker.Worker;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A commit log that halts the process rather than serve a state older than one that another process has seen. This
 * catches the rollback of more coordinator disks than the quorum tolerates.
 */
final class RollbackGuard implements CommitLog<ClusterState, Command> {
    /** Every running worker, or hundreds in a larger cluster, sends a heartbeat within this time of the first one. */
    private static final long WITNESS_ROUND_NANOS = Worker.HEARTBEAT_INTERVAL_NANOS * 6 / 5;

    private static final long MAX_WITNESS_WAIT_NANOS = 5 * SECOND_NANOS;

    private final Environment environment;
    private final CommitLog<ClusterState, Command> log;
    private long witnessedSequence;
    private long readyNanos;

    RollbackGuard(Environment environment, CommitLog<ClusterState, Command> log) {
        this.environment = environment;
        this.log = log;
        readyNanos = environment.getNanos() + MAX_WITNESS_WAIT_NANOS;
    }

    void observeWorker(long sequence) {
        observeCoordinator(sequence);
        readyNanos += Math.min(0, environment.getNanos() + WITNESS_ROUND_NANOS - readyNanos);
    }

    void observeCoordinator(long sequence) {
        witnessedSequence = Math.max(witnessedSequence, sequence);
    }

    /** Returns whether the running processes have had the time to send a heartbeat. */
    boolean isReady() {
        return environment.getNanos() - readyNanos >= 0;
    }

    @Override
    public void readLinearizable(Consumer<Optional<ClusterState>> callback) {
        runGuarded(log::readLinearizable, callback);
    }

    @Override
    public void propose(Command command, Consumer<Optional<ClusterState>> callback) {
        runGuarded(checked -> log.propose(command, checked), callback);
    }

    private void runGuarded(
            Consumer<Consumer<Optional<ClusterState>>> operation, Consumer<Optional<ClusterState>> callback) {
        if (!isReady()) {
            environment.schedule(0, () -> callback.accept(Optional.empty()));
            return;
        }
        long requiredSequence = witnessedSequence;
        operation.accept(state -> {
            if (state.isPresent() && state.get().sequence() < requiredSequence) {
                environment.halt("The commit log ends at sequence="
                        + state.get().sequence() + ", but another process has seen sequence=" + requiredSequence
                        + ". " + CommitLog.ROLLBACK_ADVICE);
            } else {
                callback.accept(state);
            }
        });
    }

    @Override
    public ClusterState getLocalState() {
        return log.getLocalState();
    }

    @Override
    public void setListener(Runnable listener) {
        log.setListener(listener);
    }

    @Override
    public Optional<String> getLeaderName() {
        return log.getLeaderName();
    }
}
