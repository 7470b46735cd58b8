package io.tickgraph.protocol.state;

/** Extends a run's suspect ticks to the forks, ancestors and siblings that share the first of them. */
final class SuspectTicks {
    private SuspectTicks() {}

    /** Marks the relatives of {@code source}, and fails those that have not ended. */
    static ClusterState markRelatives(ClusterState original, RunRecord source) {
        if (original.isVersionOne()
                || source.isInternal()
                || source.lifecycle().firstSuspectTick().isEmpty()) {
            return original;
        }
        int tick = source.lifecycle().firstSuspectTick().getAsInt();
        String reason =
                "This run shares tick " + tick + " with run " + source.id() + ", where it could not be reproduced.";
        ClusterState state = original;
        for (RunRecord run : original.runs()) {
            if (!run.isInternal() && run.getLastTrustedTick() >= tick && sharesTick(run, source, tick)) {
                state = Recomputations.removeRecoveries(
                        state.putRun(RunUpdates.retireRun(
                                run, run.lifecycle().withFailure(reason).withSuspectTick(tick))),
                        run.id());
            }
        }
        return state;
    }

    private static boolean sharesTick(RunRecord first, RunRecord second, int tick) {
        long firstId = first.getExecutingRunId(tick);
        long secondId = second.getExecutingRunId(tick);
        if (firstId != RunSpec.UNKNOWN_RUN_ID && secondId != RunSpec.UNKNOWN_RUN_ID) {
            return firstId == secondId;
        }
        // A fork without recorded ancestors may descend from any earlier run with the same inputs.
        RunSpec firstSpec = first.getSpec().getSpecAt(tick);
        RunSpec secondSpec = second.getSpec().getSpecAt(tick);
        return firstId < second.id()
                && secondId < first.id()
                && firstSpec.graphId().equals(secondSpec.graphId())
                && firstSpec.scenarioJson().equals(secondSpec.scenarioJson())
                && firstSpec.getForkTick() == secondSpec.getForkTick();
    }
}
