package io.tickgraph.protocol.state;

import java.util.Optional;

/**
 * Logs and checkpoints are a cache that is valid for one format version. After an upgrade, a live run has no replicas, and
 * recomputes its committed tick as after their loss. The result is verified by its digests and counters, but has other log
 * positions, which the run then adopts. See journal/formats-as-cache.md.
 */
final class Upgrades {
    private Upgrades() {}

    /** Called once for each new format version, before its first command. */
    static ClusterState discardCaches(ClusterState original) {
        ClusterState state = original;
        for (RunRecord run : original.runs()) {
            if (state.findRun(run.id()).isEmpty()) {
                continue; // It has been removed with the recomputation that it served.
            }
            if (run.isInternal() && !run.lifecycle().hasFailure()) {
                state = state.removeRun(run.id()); // Whatever needs its result starts it again.
            } else if (!run.lifecycle().isRetired()) {
                state = state.putRun(upgradeRun(run, state.formatVersion()));
            }
        }
        return state;
    }

    private static RunRecord upgradeRun(RunRecord original, int formatVersion) {
        RunRecord run = original.getCommittedTick() < 0
                ? original.withProgress(original.progress().withFirstFormatVersion(formatVersion))
                : original;
        if (run.lifecycle().isSuspended()) {
            run = run.withLifecycle(run.lifecycle().withSuspension(Lifecycle.Suspension.REPLICAS));
        }
        return run.lifecycle().isLive() ? discardReplicas(run) : run;
    }

    static RunRecord adoptSnapshot(RunRecord run, int tick) {
        Optional<Frontier> frontier = run.artifacts().findSnapshot(tick).map(Artifacts.Snapshot::frontier);
        return frontier.isPresent() && tick == run.getCommittedTick()
                ? discardReplicas(run.withProgress(run.progress().withFrontier(frontier)))
                : run;
    }

    private static RunRecord discardReplicas(RunRecord run) {
        return RunUpdates.discardTail(
                run, new Progress.Discard(run.getCommittedTick(), Progress.Discard.ALL_REPLICAS_TICK));
    }
}
