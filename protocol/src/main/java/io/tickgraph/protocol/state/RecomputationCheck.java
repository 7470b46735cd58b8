package io.tickgraph.protocol.state;

import io.tickgraph.engine.scenario.StoredVersion;

/**
 * The second execution of a recomputation's ticks. The history of an earlier release's run, and of its forks, has no hash of the
 * output rows and signals, so nothing else can check them. See journal/bug-old-runs-recomputed-rows-are-not-compared.md.
 */
enum RecomputationCheck {
    NONE,
    /** Tolerates a faulty machine, but may commit ticks after one execution. */
    STANDBYS,
    /** Needs neither a second machine nor spare memory. */
    REPLAY;

    /** Returns the check of a recomputation, with {@code replicaCount} replicas, of ticks that had {@code original}. */
    static RecomputationCheck selectCheck(RunSpec original, Submission.Goal goal, int replicaCount) {
        boolean isJar = original.modelJar().isPresent();
        boolean isNeeded = switch (goal) {
            // A replay would cross-check a new fork's jar, which its verify = "sampled" has declined.
            case OUTPUTS ->
                original.awaitsStandbys() || !isJar || !StoredVersion.isAfterThirdVersion(original.scenarioJson());
            case SNAPSHOT -> original.awaitsStandbys();
            // A recovery is compared with the committed log positions, and a history has neither rows nor signals.
            case RECOVERY, HISTORY -> false;
        };
        if (!isNeeded || original.hashesPositions()) {
            return NONE;
        }
        return isJar || replicaCount == 1 ? REPLAY : STANDBYS;
    }

    /** Returns whether the completed {@code recomputation} needed standbys, but has executed a tick without one. */
    static boolean hasUnverifiedTicks(RunRecord recomputation) {
        return recomputation.getSpec().prefersStandbys()
                && recomputation.progress().verifiedTickCount() <= recomputation.getCommittedTick();
    }
}
