package io.tickgraph.protocol.state;

import io.tickgraph.protocol.verification.FaultAction;
import io.tickgraph.protocol.verification.FaultKind;
import io.tickgraph.protocol.verification.FaultPolicy;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Applies the {@link RunChange}s of a run's coordinator. */
final class RunUpdates {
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
            case RunChange.VerifyTicks(int lastTick) ->
                run.withProgress(run.progress().verifyTicks(lastTick));
            case RunChange.SetLayout layout ->
                run.withActivity(run.activity()
                        .withLayout(layout.workerNames(), layout.shards(), layout.waitReason(), layout.awaitsMemory())
                        .withExaminedWorkers(layout.examinedWorkerNames()));
            case RunChange.AddEvents added -> run.withActivity(run.activity().addEvents(added.events()));
            case RunChange.SetStall stall -> run.withLifecycle(run.lifecycle().withStall(stall.stall()));
            case RunChange.AddSnapshot added ->
                run.withArtifacts(run.artifacts().addSnapshot(added.snapshot(), run.getSpec()));
            case RunChange.SealOutputs seal -> sealOutputs(run, seal);
            case RunChange.ReportFault fault -> applyFault(state, run, fault);
            case RunChange.DiscardTicks discard -> applyDiscard(state, run, discard);
            case RunChange.AdoptSnapshot(int tick) -> Upgrades.adoptSnapshot(run, tick);
            case RunChange.Fail fail -> retireRun(run, run.lifecycle().withFailure(fail.reason()));
            case RunChange.Complete _ ->
                run.lifecycle().acceptsCommits()
                                && run.progress().getSettledTick()
                                        == run.getSpec().finalTick()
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
        return releaseRecoverySnapshots(run)
                .withProgress(progress.appendCommit(commit))
                .withActivity(commit.pace().map(activity::recordPace).orElse(activity));
    }

    private static RunRecord releaseRecoverySnapshots(RunRecord run) {
        return run.withArtifacts(run.artifacts()
                .releaseRecoverySnapshots(run.activity().timings().sumExecutionNanos()));
    }

    private static RunRecord sealOutputs(RunRecord run, RunChange.SealOutputs seal) {
        if (seal.firstTick() != run.artifacts().sealedTick() + 1) {
            return run;
        }
        List<Artifacts.OutputPart> parts = IntStream.range(0, seal.parts().size())
                .mapToObj(index -> new Artifacts.OutputPart(
                        seal.parts().get(index),
                        seal.firstTick(),
                        seal.lastTick(),
                        seal.tableNames().isEmpty()
                                ? Artifacts.OutputPart.ALL_TABLES
                                : seal.tableNames().get(index)))
                .toList();
        return run.withArtifacts(run.artifacts().replaceOutputs(seal.firstTick(), seal.lastTick(), parts));
    }

    private static RunRecord applyFault(ClusterState state, RunRecord run, RunChange.ReportFault fault) {
        int committedTick = run.getCommittedTick();
        List<Progress.Discard> discards = run.progress().discards();
        boolean isRecurrence = state.isBeforeVersionFour()
                ? !discards.isEmpty() && discards.getLast().faultTick() > committedTick
                : exhaustsAttempts(run, FaultKind.EXCEPTION, fault.shard(), fault.tick());
        if (fault.tick() <= committedTick || isRecurrence) {
            Lifecycle failed = run.lifecycle().withFailure(fault.reason());
            return retireRun(run, fault.tick() <= committedTick ? failed.withSuspectTick(fault.tick()) : failed);
        }
        return discardTail(run, new Progress.Discard(committedTick, fault.tick(), fault.shard(), fault.machines()));
    }

    /** The coordinators of earlier releases reported every fault, and left the limit of attempts to this class. */
    private static boolean exhaustsAttempts(RunRecord run, FaultKind kind, int shard, int tick) {
        return FaultPolicy.selectAction(
                        VerificationPolicy.SAMPLED, kind, FaultHistories.readHistory(run, shard, tick, true))
                == FaultAction.FAIL;
    }

    private static RunRecord applyDiscard(ClusterState state, RunRecord run, RunChange.DiscardTicks discard) {
        int committedTick = run.getCommittedTick();
        boolean isExhausted = state.isBeforeVersionFour()
                ? run.progress().discards().stream()
                                .filter(earlier -> earlier.committedTick() == committedTick)
                                .count()
                        >= FaultPolicy.MAX_CORRUPT_DISCARDS
                : exhaustsAttempts(run, FaultKind.CORRUPT_MEMORY, -1, committedTick);
        return isExhausted
                ? retireRun(run, run.lifecycle().withFailure(FaultPolicy.describeExhaustion(discard.reason())))
                : discardTail(run, new Progress.Discard(committedTick, committedTick, 0, discard.machines()));
    }

    static RunRecord discardTail(RunRecord run, Progress.Discard discard) {
        Progress progress = run.progress();
        var discards = new ArrayList<>(progress.discards());
        discards.add(discard);
        return run.withProgress(progress.withDiscards(discards))
                .withOwnership(run.ownership().startNextEpoch(run.ownership().coordinator()));
    }

    /** Drops the frontier, which only a coordinator needs, so that finished runs keep the commit log small. */
    static RunRecord retireRun(RunRecord run, Lifecycle retired) {
        Artifacts artifacts = releaseRecoverySnapshots(run).artifacts();
        return run.withArtifacts(new Artifacts(artifacts.snapshots(), artifacts.outputParts(), run.getOutputTick()))
                .withProgress(run.progress().withFrontier(Optional.empty()))
                .withLifecycle(retired);
    }
}
