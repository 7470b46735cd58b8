package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Applies the {@link RunChange}s of a run's coordinator. */
final class RunUpdates {
    /** More discards without a commit between them show a permanent memory fault. */
    private static final int MAX_CONSECUTIVE_DISCARDS = 20;

    /** A model that fails in one tick usually does so in many shards, any of which may report first. */
    private static final int MAX_FAULTS_PER_TICK = 2;

    /** Bounds the attempts of an irreproducible model, whose faults need not recur in the same tick. */
    private static final int MAX_UNCOMMITTED_FAULTS = 4;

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
                RunRecord previous = run;
                run = applyChange(state, run, change);
                if (run.lifecycle().isRetired() && !state.isBeforeVersionFour()) {
                    run = OutputCoverage.recordVerifiedEnd(
                            run, previous.progress().frontier());
                }
                if (change instanceof RunChange.SetLayout layout) {
                    run = run.raiseReplicaCount(countMachines(state, layout));
                }
            }
        }
        return run;
    }

    private static RunRecord applyChange(ClusterState state, RunRecord run, RunChange change) {
        return switch (change) {
            case RunChange.Commit commit -> applyCommit(run, commit);
            case RunChange.SetLayout layout ->
                run.withActivity(run.activity()
                        .withLayout(layout.workerNames(), layout.shards(), layout.waitReason(), layout.awaitsMemory()));
            case RunChange.AddEvents added -> run.withActivity(run.activity().addEvents(added.events()));
            case RunChange.SetStall stall -> run.withLifecycle(run.lifecycle().withStall(stall.stall()));
            case RunChange.AddSnapshot added ->
                run.withArchive(run.archive().addSnapshot(added.snapshot(), run.getSpec()));
            case RunChange.SealOutputs seal -> sealOutputs(run, seal);
            case RunChange.ReportFault fault -> applyFault(state, run, fault);
            case RunChange.DiscardTicks discard -> applyDiscard(state, run, discard);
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
        return run.withProgress(progress.appendCommit(commit))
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

    private static RunRecord applyFault(ClusterState state, RunRecord run, RunChange.ReportFault fault) {
        int committedTick = run.getCommittedTick();
        if (fault.tick() <= committedTick || isRecurrence(state, run, fault)) {
            Lifecycle failed = run.lifecycle().withFailure(fault.reason());
            return retireRun(run, fault.tick() <= committedTick ? failed.withSuspectTick(fault.tick()) : failed);
        }
        return discardTail(run, new Progress.Discard(committedTick, fault.tick(), fault.shard(), fault.machines()));
    }

    private static boolean isRecurrence(ClusterState state, RunRecord run, RunChange.ReportFault fault) {
        List<Progress.Discard> discards = run.progress().discards();
        if (state.isBeforeVersionFour()) {
            return !discards.isEmpty() && discards.getLast().faultTick() > run.getCommittedTick();
        }
        List<Progress.Discard> uncommitted = discards.stream()
                .filter(earlier -> earlier.faultTick() > run.getCommittedTick())
                .toList();
        List<Integer> shardsOfTick = uncommitted.stream()
                .filter(earlier -> earlier.faultTick() == fault.tick())
                .map(Progress.Discard::faultShard)
                .toList();
        return shardsOfTick.contains(fault.shard())
                || shardsOfTick.size() >= MAX_FAULTS_PER_TICK
                || uncommitted.size() >= MAX_UNCOMMITTED_FAULTS;
    }

    private static RunRecord applyDiscard(ClusterState state, RunRecord run, RunChange.DiscardTicks discard) {
        int committedTick = run.getCommittedTick();
        long consecutiveCount = run.progress().discards().stream()
                .filter(earlier -> earlier.committedTick() == committedTick
                        && (state.isBeforeVersionFour() || earlier.faultTick() == committedTick))
                .count();
        return consecutiveCount < MAX_CONSECUTIVE_DISCARDS
                ? discardTail(run, new Progress.Discard(committedTick, committedTick, 0, discard.machines()))
                : applyChange(
                        state,
                        run,
                        new RunChange.Fail(
                                discard.reason() + "; " + consecutiveCount + " earlier attempts failed too"));
    }

    private static RunRecord discardTail(RunRecord run, Progress.Discard discard) {
        Progress progress = run.progress();
        var discards = new ArrayList<>(progress.discards());
        discards.add(discard);
        return run.withProgress(progress.withDiscards(discards))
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
