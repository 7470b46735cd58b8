package io.tickgraph.protocol.state;

import java.util.Objects;

/**
 * The first suspect tick of run {@code runId}, which is also suspect in the forks, ancestors and siblings that share it.
 *
 * @param inputHash identifies the inputs of the tick, for forks whose {@code executingRunId} is unknown
 */
public record SuspectTick(long runId, int tick, long executingRunId, int inputHash) {
    /** Marks the relatives of {@code source}, and fails those that have not ended. */
    static ClusterState markRelatives(ClusterState original, RunRecord source) {
        if (original.isVersionOne()
                || source.isInternal()
                || source.lifecycle().firstSuspectTick().isEmpty()) {
            return original;
        }
        int tick = source.lifecycle().firstSuspectTick().getAsInt();
        var suspect = new SuspectTick(source.id(), tick, source.getExecutingRunId(tick), hashInputs(source, tick));
        ClusterState state = original.withCatalog(original.catalog().addSuspectTick(suspect));
        for (RunRecord run : original.runs()) {
            if (suspect.affectsRun(run)) {
                state = Recomputations.removeRecoveries(state.putRun(suspect.markRun(run)), run.id());
            }
        }
        return state;
    }

    /** Returns whether {@code run} shares this tick and still trusts it. */
    boolean affectsRun(RunRecord run) {
        if (run.isInternal() || run.getLastTrustedTick() < tick) {
            return false;
        }
        long otherRunId = run.getExecutingRunId(tick);
        if (executingRunId != RunSpec.UNKNOWN_RUN_ID && otherRunId != RunSpec.UNKNOWN_RUN_ID) {
            return executingRunId == otherRunId;
        }
        // A fork without recorded ancestors may descend from any earlier run with the same inputs.
        return executingRunId < run.id() && otherRunId < runId && inputHash == hashInputs(run, tick);
    }

    RunRecord markRun(RunRecord run) {
        String reason = "This run shares tick " + tick + " with run " + runId + ", where it could not be reproduced.";
        return RunUpdates.retireRun(run, run.lifecycle().withFailure(reason).withSuspectTick(tick));
    }

    private static int hashInputs(RunRecord run, int tick) {
        RunSpec spec = run.getSpec().getSpecAt(tick);
        return Objects.hash(spec.graphId(), spec.getScenarioHash(), spec.getForkTick());
    }
}
