package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Applies the {@link RunChange}s of a run's coordinator. */
final class RunUpdates {
    /** More discards without a commit between them show a permanent memory fault. */
    private static final int MAX_CONSECUTIVE_DISCARDS = 20;

    private RunUpdates() {}

    static RunRecord applyUpdate(ClusterState state, RunRecord original, Command.UpdateRun update) {
        Ownership ownership = original.ownership();
        if (ownership.epoch() != update.epoch() || ownership.updateSequence() >= update.sequence()) {
            return original;
        }
        RunRecord run =
                original.withOwnership(new Ownership(ownership.epoch(), ownership.coordinator(), update.sequence()));
        for (RunChange change : update.changes()) {
            if (run.lifecycle().isLive() && run.ownership().epoch() == update.epoch()) {
                run = applyChange(run, change);
                if (change instanceof RunChange.SetLayout layout) {
                    run = run.raiseReplicaCount(countMachines(state, layout));
                }
            }
        }
        return run;
    }

    private static RunRecord applyChange(RunRecord run, RunChange change) {
        return switch (change) {
            case RunChange.Commit commit -> applyCommit(run, commit);
            case RunChange.SetLayout layout ->
                run.withActivity(run.activity().withLayout(layout.workerNames(), layout.shards(), layout.waitReason()));
            case RunChange.AddEvents added -> run.withActivity(run.activity().addEvents(added.events()));
            case RunChange.SetStall stall -> run.withLifecycle(run.lifecycle().withStall(stall.stall()));
            case RunChange.AddSnapshot added ->
                run.withArchive(run.archive().addSnapshot(added.snapshot(), run.getSpec()));
            case RunChange.SealOutputs seal -> sealOutputs(run, seal);
            case RunChange.ReportFault fault -> applyFault(run, fault);
            case RunChange.DiscardTicks discard -> applyDiscard(run, discard);
            case RunChange.Fail fail -> retireRun(run, run.lifecycle().withFailure(fail.reason()));
            case RunChange.Complete _ ->
                run.lifecycle().acceptsCommits()
                                && run.getCommittedTick() == run.getSpec().finalTick()
                        ? run.withLifecycle(run.lifecycle().withPhase(RunState.COMPLETED))
                        : run;
            case RunChange.Retire _ ->
                run.lifecycle().phase().isTerminal()
                        ? retireRun(run, run.lifecycle().markRetired())
                        : run;
        };
    }

    /** A drain may have been committed since the proposer counted the machines. */
    private static int countMachines(ClusterState state, RunChange.SetLayout layout) {
        return state.isBeforeVersionFour()
                ? layout.workerNames().size()
                : WorkerRegistry.limitReplicaCount(state, Math.max(1, layout.replicaCount()));
    }

    private static RunRecord applyCommit(RunRecord run, RunChange.Commit commit) {
        if (!run.lifecycle().acceptsCommits() || commit.ticks().getFirst().tick() != run.getCommittedTick() + 1) {
            return run;
        }
        Progress progress = run.progress();
        Activity activity = run.activity().addTimings(commit.timings());
        return run.withProgress(new Progress(
                        progress.history().appendTicks(commit.ticks()),
                        Optional.of(commit.frontier()),
                        progress.discards()))
                .withActivity(commit.pace().map(activity::recordPace).orElse(activity));
    }

    private static RunRecord sealOutputs(RunRecord run, RunChange.SealOutputs seal) {
        if (seal.firstTick() != run.archive().sealedTick() + 1) {
            return run;
        }
        List<Archive.OutputPart> parts = IntStream.range(0, seal.parts().size())
                .mapToObj(index -> new Archive.OutputPart(
                        seal.parts().get(index),
                        seal.firstTick(),
                        seal.lastTick(),
                        seal.tableNames().isEmpty()
                                ? Archive.OutputPart.ALL_TABLES
                                : seal.tableNames().get(index)))
                .toList();
        return run.withArchive(run.archive().replaceOutputs(seal.firstTick(), seal.lastTick(), parts));
    }

    private static RunRecord applyFault(RunRecord run, RunChange.ReportFault fault) {
        Progress progress = run.progress();
        int committedTick = run.getCommittedTick();
        boolean isRecurrence =
                !progress.discards().isEmpty() && progress.discards().getLast().faultTick() > committedTick;
        if (fault.tick() <= committedTick || isRecurrence) {
            Lifecycle failed = run.lifecycle().withFailure(fault.reason());
            return retireRun(run, fault.tick() <= committedTick ? failed.withSuspectTick(fault.tick()) : failed);
        }
        return discardTail(run, fault.tick());
    }

    private static RunRecord applyDiscard(RunRecord run, RunChange.DiscardTicks discard) {
        long consecutiveCount = run.progress().discards().stream()
                .filter(earlier -> earlier.committedTick() == run.getCommittedTick())
                .count();
        return consecutiveCount < MAX_CONSECUTIVE_DISCARDS
                ? discardTail(run, run.getCommittedTick())
                : applyChange(
                        run,
                        new RunChange.Fail(
                                discard.reason() + "; " + consecutiveCount + " earlier attempts failed too"));
    }

    private static RunRecord discardTail(RunRecord run, int faultTick) {
        Progress progress = run.progress();
        var discards = new ArrayList<>(progress.discards());
        discards.add(new Progress.Discard(run.getCommittedTick(), faultTick));
        return run.withProgress(new Progress(progress.history(), progress.frontier(), discards))
                .withOwnership(run.ownership().startNextEpoch(run.ownership().coordinator()));
    }

    /** Drops the frontier, which only a coordinator needs, so that finished runs keep the commit log small. */
    static RunRecord retireRun(RunRecord run, Lifecycle retired) {
        Archive archive = run.archive();
        return run.withArchive(new Archive(archive.snapshots(), archive.outputParts(), run.getOutputTick()))
                .withProgress(run.progress().withFrontier(Optional.empty()))
                .withLifecycle(retired);
    }
}
