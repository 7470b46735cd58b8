package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LogLineage;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.worker.Worker;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A commit log that halts the process rather than serve a state that lacks commits which another process has seen. This
 * catches the rollback of more coordinator disks than the quorum tolerates.
 */
final class RollbackGuard implements CommitLog<ClusterState, Command> {
    /** Every running worker, or hundreds in a larger cluster, sends a heartbeat within this time of the first one. */
    private static final long WITNESS_ROUND_NANOS = Worker.HEARTBEAT_INTERVAL_NANOS * 6 / 5;

    private static final long MAX_WITNESS_WAIT_NANOS = 5 * SECOND_NANOS;

    private final Environment environment;
    private final CommitLog<ClusterState, Command> log;

    /** By process name, the witnesses that the local state did not contain when they arrived. */
    private final Map<String, LogWitness> pendingWitnesses = new TreeMap<>();

    private final LogReachability reachability = new LogReachability();
    private boolean isVerifying;
    private long readyNanos;

    RollbackGuard(Environment environment, CommitLog<ClusterState, Command> log) {
        this.environment = environment;
        this.log = log;
        readyNanos = environment.getNanos() + MAX_WITNESS_WAIT_NANOS;
    }

    void observeWorker(String processName, LogWitness witness) {
        observeCoordinator(processName, witness);
        readyNanos += Math.min(0, environment.getNanos() + WITNESS_ROUND_NANOS - readyNanos);
    }

    void observeCoordinator(String processName, LogWitness witness) {
        if (log.getLocalLineage().contradictsPosition(witness.position())) {
            haltProcess(processName, witness);
        } else if (!containsWitness(witness)) {
            pendingWitnesses.merge(processName, witness, LogWitness::mergeWith);
        }
    }

    boolean isReachable() {
        return reachability.isReachable();
    }

    LogWitness getOwnWitness() {
        return new LogWitness(log.getLocalState().sequence(), log.getWitnessedPosition());
    }

    boolean containsWitness(LogWitness witness) {
        return witness.sequence() <= log.getLocalState().sequence()
                && log.getLocalLineage().containsPosition(witness.position());
    }

    /** Finds out whether the local state only lags, and whether a failure has ended, even if no request comes. Called periodically. */
    void verifyWitnesses() {
        if (!isVerifying && (hasPendingWitnesses() || reachability.hasLastRequestFailed())) {
            isVerifying = true;
            readLinearizable(_ -> isVerifying = false);
        }
    }

    /** Returns whether the running processes have had the time to send a heartbeat. */
    boolean isReady() {
        return environment.getNanos() - readyNanos >= 0;
    }

    @Override
    public void readLinearizable(Consumer<Optional<ClusterState>> callback) {
        runGuarded(log::readLinearizable, callback);
    }

    /** A command must not be committed to an outdated log, so a state that lacks a witness is refreshed first. */
    @Override
    public void propose(Command command, Consumer<Optional<ClusterState>> callback) {
        Runnable proposal = () -> runGuarded(checked -> log.propose(command, checked), callback);
        if (hasPendingWitnesses()) {
            readLinearizable(state -> state.ifPresentOrElse(_ -> proposal.run(), () -> callback.accept(state)));
        } else {
            proposal.run();
        }
    }

    private boolean hasPendingWitnesses() {
        pendingWitnesses.values().removeIf(this::containsWitness);
        return !pendingWitnesses.isEmpty();
    }

    private void runGuarded(
            Consumer<Consumer<Optional<ClusterState>>> operation, Consumer<Optional<ClusterState>> callback) {
        if (!isReady()) {
            environment.schedule(0, () -> callback.accept(Optional.empty()));
            return;
        }
        var requiredWitnesses = new TreeMap<>(pendingWitnesses);
        operation.accept(state -> {
            reachability.recordOutcome(state.isPresent(), environment.getNanos());
            requiredWitnesses.entrySet().stream()
                    .filter(entry -> state.isPresent() && !containsWitness(entry.getValue()))
                    .findFirst()
                    .ifPresentOrElse(
                            entry -> haltProcess(entry.getKey(), entry.getValue()), () -> callback.accept(state));
        });
    }

    private void haltProcess(String processName, LogWitness witness) {
        environment.halt("The commit log ends at sequence="
                + log.getLocalState().sequence() + ", but lacks commits: " + processName + " has seen sequence="
                + witness.sequence() + " and " + witness.position() + ". " + CommitLog.ROLLBACK_ADVICE);
    }

    @Override
    public ClusterState getLocalState() {
        return log.getLocalState();
    }

    @Override
    public LogLineage getLocalLineage() {
        return log.getLocalLineage();
    }

    @Override
    public LogPosition getWitnessedPosition() {
        return log.getWitnessedPosition();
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
