package io.tickgraph.protocol.state;

import io.tickgraph.scenario.StoredVersion;
import java.util.List;

/**
 * Identifies the runs whose ticks this release may compute differently without a fault, since it
 * rewrites more of their jars. A difference fails the execution that finds it, but makes no stored tick suspect.
 */
final class UnrewrittenJars {
    private UnrewrittenJars() {}

    private static boolean hasUnrewrittenJar(RunSpec spec) {
        return spec.modelJar().isPresent() && StoredVersion.isFirstVersion(spec.scenarioJson());
    }

    /** From format version 4, this includes the jars of all earlier releases, which rewrote fewer calls. */
    static boolean mayDiffer(ClusterState state, RunSpec spec) {
        return state.isBeforeVersionFour()
                ? !state.isBeforeVersionThree() && hasUnrewrittenJar(spec)
                : spec.modelJar().isPresent() && !StoredVersion.isAfterThirdVersion(spec.scenarioJson());
    }

    /** Returns {@code update} with a plain failure in place of each fault in a committed tick of such a run. */
    static Command.UpdateRun convertFaults(ClusterState state, RunRecord run, Command.UpdateRun update) {
        List<RunChange> changes = update.changes().stream()
                .map(change -> change instanceof RunChange.ReportFault fault
                                && fault.tick() <= run.getCommittedTick()
                                && mayDiffer(state, run.getSpec())
                        ? new RunChange.Fail(explainDifference(run.getSpec(), fault.reason()))
                        : change)
                .toList();
        return new Command.UpdateRun(update.runId(), update.epoch(), update.sequence(), changes);
    }

    /** Appends the likely cause and the upgrade step to {@code difference}, a sentence without its period. */
    static String explainDifference(RunSpec spec, String difference) {
        return difference
                + (hasUnrewrittenJar(spec)
                        ? ". tickgraph 0.1.0 executed this run's jar under other rules, such as the machine's time zone and locale"
                        : ". An earlier release executed this run's jar under other rules, such as the order of parallel sums")
                + ". 'tickgraph results' still writes the stored results, which this release cannot confirm. "
                + "To upgrade, submit the scenario as a new run.";
    }
}
