package io.tickgraph.protocol.state;

import io.tickgraph.scenario.StoredVersion;

/**
 * The second execution of a recomputation's ticks. The history of an earlier release's run, and of its forks, has no comparable hash of the
 * output rows and signals, so nothing else can check them. See journal/bugs/old-runs-recomputed-rows-are-not-compared.md.
 */
enum RecomputationCheck {
    NONE,
    /** Tolerates a faulty machine, but may commit ticks after one execution. */
    STANDBYS,
    /** Needs neither a second machine nor spare memory. */
    REPLAY;

    /** Returns the check of a recomputation, with {@code replicaCount} replicas, of such ticks that had {@code original}. */
    static RecomputationCheck selectCheck(
            ClusterState state, RunSpec original, Submission.Goal goal, int replicaCount) {
        boolean isJar = original.modelJar().isPresent();
        boolean isNeeded = switch (goal) {
            // A replay would cross-check a new fork's jar, which its verify = "sampled" has declined.
            case OUTPUTS ->
                original.getPolicy().verifiesEveryTick()
                        || !isJar
                        || !StoredVersion.isAfterThirdVersion(original.scenarioJson());
            case SNAPSHOT -> original.getPolicy().verifiesEveryTick();
            // Up to format version 4, a recovery was compared with the committed log positions.
            case RECOVERY -> original.getPolicy().verifiesEveryTick() && !state.isBeforeVersionFive();
            case HISTORY -> false; // It has neither rows nor signals.
        };
        if (!isNeeded) {
            return NONE;
        }
        return isJar || replicaCount == 1 ? REPLAY : STANDBYS;
    }

    /** Returns whether the completed {@code recomputation} needed standbys, but has executed a tick without one. */
    static boolean hasUnverifiedTicks(RunRecord recomputation) {
        return recomputation.getSpec().getPolicy().allowsDeferral()
                && recomputation.progress().verifiedTickCount() <= recomputation.getCommittedTick();
    }
}
