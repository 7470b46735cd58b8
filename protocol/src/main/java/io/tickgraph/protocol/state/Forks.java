package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;

/** Gives a fork its parent's ticks and artifacts: at its submission, and again if the parent stores its snapshot only later. */
public final class Forks {
    private Forks() {}

    /** Returns whether the parent of {@code fork}, which awaits its snapshot, has completed and is storing that snapshot. */
    public static boolean awaitsParent(ClusterState state, RunRecord fork) {
        return findParent(state, fork)
                .filter(parent -> parent.lifecycle().isActive()
                        && parent.lifecycle().phase() == RunState.COMPLETED
                        && parent.lifecycle().getStallReason().isEmpty()
                        && parent.getCommittedTick() == fork.getCommittedTick()
                        && parent.artifacts()
                                .findSnapshot(fork.getCommittedTick())
                                .isEmpty())
                .isPresent();
    }

    /** {@code artifacts} are those that the fork at {@code tick} inherits. */
    static Progress inheritProgress(ClusterState state, RunRecord parent, int tick, Artifacts artifacts) {
        return new Progress(
                parent.progress().history().truncateAfter(tick),
                artifacts.findSnapshot(tick).map(Artifacts.Snapshot::frontier),
                List.of(),
                state.isBeforeVersionFour() ? 0 : Math.min(tick, parent.getVerifiedTick()) + 1,
                VerifiedTicks.truncateAfter(parent.progress().verifiedRanges(), tick),
                parent.progress().firstFormatVersion(),
                Math.max(0, tick - parent.progress().getSettledTick()));
    }

    /**
     * Returns the state in which the parent's snapshot has made {@code command} unnecessary, if it has. The fork inherits all
     * artifacts again, because a snapshot lacks the rows that were sealed before it.
     */
    static Optional<ClusterState> adoptSnapshot(ClusterState state, Command.Recompute command) {
        int tick = command.tick();
        RunRecord fork = state.findRun(command.purpose().targetRunId()).orElse(null);
        if (fork == null
                || state.isBeforeVersionFive()
                || command.purpose().goal() != Submission.Goal.SNAPSHOT
                || !fork.isAwaitingSnapshot()
                || fork.getCommittedTick() != tick
                || !state.getRecomputations(fork.id()).isEmpty()) {
            return Optional.empty();
        }
        return findParent(state, fork)
                .filter(parent ->
                        parent.getTrustedArtifacts().findSnapshot(tick).isPresent())
                .map(parent -> {
                    Artifacts artifacts = parent.artifacts().createForFork(fork.getSpec());
                    return state.putRun(fork.withArtifacts(artifacts)
                            .withProgress(inheritProgress(state, parent, tick, artifacts)));
                });
    }

    /** Returns the parent if {@code fork} is as it was submitted. */
    private static Optional<RunRecord> findParent(ClusterState state, RunRecord fork) {
        return fork.getSpec()
                .origin()
                .filter(origin -> origin.tick() == fork.getCommittedTick()
                        && !fork.isInternal()
                        && fork.progress().discards().isEmpty())
                .flatMap(origin -> state.findRun(origin.parentRunId()));
    }
}
