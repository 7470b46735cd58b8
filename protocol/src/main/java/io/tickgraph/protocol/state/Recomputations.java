package io.tickgraph.protocol.state;

import io.tickgraph.protocol.verification.FaultAction;
import io.tickgraph.protocol.verification.FaultHistory;
import io.tickgraph.protocol.verification.FaultHistory.TickStatus;
import io.tickgraph.protocol.verification.FaultKind;
import io.tickgraph.protocol.verification.FaultPolicy;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Creates internal runs that repeat committed ticks of another run, verifies them against that run's history, and hands
 * over their results.
 */
final class Recomputations {
    private Recomputations() {}

    static ClusterState startRecomputation(ClusterState state, Submission.Recomputation purpose, int tick) {
        return startRecomputation(state, purpose, tick, false);
    }

    private static ClusterState startRecomputation(
            ClusterState state, Submission.Recomputation purpose, int tick, boolean requiresReplay) {
        RunRecord target = state.findRun(purpose.targetRunId()).orElse(null);
        if (target == null || tick < 0 || tick > target.getCommittedTick()) {
            return state;
        }
        boolean isForOutputs = purpose.goal() == Submission.Goal.OUTPUTS;
        boolean isForSnapshot = !isForOutputs && purpose.goal() != Submission.Goal.HISTORY;
        Artifacts available = target.artifacts().removeSnapshots(purpose.missingSnapshotTicks());
        boolean isStarted = state.getRecomputations(target.id()).stream()
                .anyMatch(run ->
                        run.getSpec().finalTick() == tick && run.submission().hasGoal(purpose.goal()));
        if (isStarted || (isForSnapshot && available.findSnapshot(tick).isPresent())) {
            return state;
        }
        if (isForOutputs && !state.isBeforeVersionFour() && conflictsWithOutputs(state, target, purpose, tick)) {
            return state;
        }
        RunSpec original = target.getSpec().getSpecAt(tick);
        int replicaCount =
                WorkerRegistry.limitReplicaCount(state, target.submission().replicaCount());
        RecomputationCheck check = state.isBeforeVersionFour() || state.hasReproduciblePositions(target)
                ? RecomputationCheck.NONE
                : RecomputationCheck.selectCheck(state, original, purpose.goal(), replicaCount);
        RunSpec spec = original.truncateAfter(tick, requiresReplay ? RecomputationCheck.REPLAY : check);
        int forkTick = spec.getForkTick();
        Optional<Artifacts.Snapshot> base =
                available.findLatestSnapshot(forkTick, (isForSnapshot ? tick : purpose.firstOutputTick()) - 1);
        if (base.isEmpty() && forkTick >= 0) {
            Submission.Goal goal = isForSnapshot ? purpose.goal() : Submission.Goal.SNAPSHOT;
            boolean precedesRepair = purpose.servesRepair() && !state.isBeforeVersionFour();
            return startRecomputation(
                    state,
                    new Submission.Recomputation(
                            target.id(), goal, 0, false, purpose.missingSnapshotTicks(), precedesRepair),
                    forkTick);
        }
        int baseTick = base.map(Artifacts.Snapshot::getTick).orElse(-1);
        var progress = new Progress(
                target.progress().history().truncateAfter(baseTick),
                base.map(Artifacts.Snapshot::frontier),
                List.of(),
                spec.getPolicy().allowsDeferral() ? baseTick + 1 : 0,
                List.of(),
                target.progress().firstFormatVersion(),
                0);
        // A snapshot carries the output rows that the target has not sealed yet.
        int sealedTick = isForOutputs
                ? purpose.firstOutputTick() - 1
                : target.artifacts().sealedTick();
        var submission =
                new Submission("", target.submission().epochMillis(), spec, replicaCount, Optional.of(purpose));
        return state.putRun(RunRecord.createQueued(
                state.nextRunId(),
                submission,
                progress,
                new Artifacts(base.stream().toList(), List.of(), sealedTick)));
    }

    /** The proposer may not have seen another repair of the outputs, or the parts that it has delivered. */
    private static boolean conflictsWithOutputs(
            ClusterState state, RunRecord target, Submission.Recomputation purpose, int tick) {
        return OutputCoverage.splitsPart(target, purpose.firstOutputTick(), tick)
                || state.getRecomputations(target.id()).stream()
                        .anyMatch(run -> run.submission().hasGoal(Submission.Goal.OUTPUTS));
    }

    /** Applies the consequences that the retirement of run {@code runId} has for other runs. */
    static ClusterState applyRetirement(ClusterState original, long runId) {
        RunRecord run = original.findRun(runId).orElse(null);
        if (run == null || !run.lifecycle().isRetired()) {
            return original;
        }
        ClusterState state = removeRecoveries(original, runId);
        RunRecord target = state.findTarget(run).orElse(null);
        if (target == null) {
            return SuspectTick.markRelatives(state, run);
        }
        int firstTick = run.getHistory().getFirstResidentTick();
        int lastTick = run.getCommittedTick();
        if (!target.getHistory().listSegments(firstTick, lastTick).isEmpty()) {
            return state; // Only the leader can read the target's stored ticks; its CompareTicks continues from here.
        }
        return deliverResult(
                state,
                run,
                TickSummary.findMismatch(
                        target.getHistory().getRange(firstTick, lastTick),
                        run.getHistory().getRange(firstTick, lastTick)));
    }

    /** The stored segments of a recomputation are those of its target, so only its resident ticks are unverified. */
    static ClusterState applyComparison(ClusterState state, Command.CompareTicks comparison) {
        Command.StoreTicks replacement = comparison.replacement();
        RunRecord original = state.findRun(replacement.runId()).orElse(null);
        if (original == null || original.getHistory().getFirstResidentTick() != replacement.firstTick()) {
            return state;
        }
        RunRecord run = Offloading.storeTicks(original, replacement);
        if (!comparison.failure().isEmpty() && !run.lifecycle().hasFailure()) {
            run = RunUpdates.retireRun(run, run.lifecycle().withFailure(comparison.failure()));
        }
        if (comparison.mismatchTick().isEmpty()) {
            return applyRetirement(state.putRun(run), run.id());
        }
        return deliverResult(removeRecoveries(state.putRun(run), run.id()), run, comparison.mismatchTick());
    }

    static ClusterState removeRecoveries(ClusterState original, long runId) {
        ClusterState state = original;
        for (RunRecord recomputation : original.getRecomputations(runId)) {
            if (recomputation.submission().hasGoal(Submission.Goal.RECOVERY)) {
                state = state.removeRun(recomputation.id());
            }
        }
        return state;
    }

    private static ClusterState deliverResult(ClusterState state, RunRecord run, OptionalInt mismatchTick) {
        Submission.Recomputation purpose = run.submission().recomputation().orElseThrow();
        RunRecord target = state.findRun(purpose.targetRunId()).orElseThrow();
        if (mismatchTick.isPresent() || run.lifecycle().hasFailure()) {
            // The first fault may be the recomputation's own, which says nothing about the target.
            boolean differsFromReplayedTick = mismatchTick.isPresent()
                    && target.getSpec()
                            .getSpecAt(mismatchTick.getAsInt())
                            .getPolicy()
                            .checksDeterminism();
            if (purpose.isRetry()
                    || (state.isBeforeVersionFour()
                            && differsFromReplayedTick
                            && !run.lifecycle().hasFailure())) {
                return deliverFailure(state, run, target, mismatchTick);
            }
            ClusterState remaining = state.removeRun(run.id());
            if (differsFromReplayedTick && !state.isBeforeVersionFour()) {
                remaining = remaining.putRun(recordDifference(target, run, mismatchTick.getAsInt()));
            }
            return startRecomputation(
                    remaining,
                    purpose.createRetry(),
                    run.getSpec().finalTick(),
                    run.getSpec().getPolicy().checksDeterminism());
        }
        if (RecomputationCheck.hasUnverifiedTicks(run)) {
            return startRecomputation(
                    state.removeRun(run.id()), purpose, run.getSpec().finalTick(), true);
        }
        // It has started from a verified snapshot, so it is the second execution of any deferred ticks.
        target = target.withProgress(target.progress().verifyTicks(run.getCommittedTick()));
        int tick = run.getSpec().finalTick();
        Optional<Artifacts.Snapshot> snapshot = run.artifacts().findSnapshot(tick);
        if (purpose.goal() == Submission.Goal.OUTPUTS && run.lifecycle().phase() == RunState.COMPLETED) {
            target = target.withArtifacts(deliverOutputs(
                    state,
                    target,
                    purpose.firstOutputTick(),
                    tick,
                    run.artifacts().outputParts()));
        } else if (snapshot.isPresent() && purpose.goal() != Submission.Goal.HISTORY) {
            boolean isTemporary = purpose.goal() == Submission.Goal.RECOVERY && !state.isBeforeVersionFive();
            target = target.withArtifacts(target.artifacts()
                    .addSnapshot(
                            isTemporary
                                    ? target.artifacts().markForRecovery(snapshot.get(), target.getSpec())
                                    : snapshot.get(),
                            target.getSpec()));
            if (target.isAwaitingSnapshot() && target.getCommittedTick() == tick) {
                target =
                        target.withProgress(target.progress().withFrontier(snapshot.map(Artifacts.Snapshot::frontier)));
            }
        }
        return state.putRun(target).removeRun(run.id());
    }

    /** Each stored segment of the history is compared by itself, and a later one must not replace the first difference. */
    private static Lifecycle recordFirstFailure(
            ClusterState state, Lifecycle lifecycle, String reason, OptionalInt mismatchTick) {
        if (mismatchTick.isEmpty() || state.isBeforeVersionFive()) {
            return lifecycle.withFailure(reason);
        }
        int tick = mismatchTick.getAsInt();
        return lifecycle.isSuspect(tick - 1)
                ? lifecycle
                : lifecycle.withFailure(reason).withSuspectTick(tick);
    }

    /** Adds an event to {@code target}, since a retry that succeeds would otherwise hide a rarely irreproducible jar. */
    private static RunRecord recordDifference(RunRecord target, RunRecord recomputation, int tick) {
        long epochMillis = recomputation
                .activity()
                .delayMeter()
                .map(meter -> meter.baseline().epochMillis())
                .orElse(recomputation.submission().epochMillis());
        String detail = "A recomputation of tick " + tick + " differs from the committed result, and is repeated. "
                + "A worker has miscalculated, or the model is not deterministic";
        var event = new RunEvent(epochMillis, RunEvent.Type.CORRUPTION, -1, tick, tick, "", detail);
        return target.withActivity(target.activity().addEvents(List.of(event)));
    }

    /** Discards parts that would replace only some ticks of an existing one. The leader then starts another repair. */
    private static Artifacts deliverOutputs(
            ClusterState state, RunRecord target, int firstTick, int lastTick, List<Artifacts.OutputPart> parts) {
        Artifacts artifacts = target.artifacts();
        if (state.isBeforeVersionFour()) {
            return artifacts.replaceOutputs(firstTick, lastTick, parts);
        }
        var ticks = new OutputCoverage.TickRange(firstTick, lastTick);
        if (parts.isEmpty() && OutputCoverage.findUnverifiedEnd(target).equals(Optional.of(ticks))) {
            return OutputCoverage.extendLastParts(artifacts, ticks);
        }
        return OutputCoverage.splitsPart(target, firstTick, lastTick)
                ? artifacts
                : artifacts.replaceOutputs(firstTick, lastTick, OutputCoverage.extendParts(parts, firstTick, lastTick));
    }

    private static ClusterState deliverFailure(
            ClusterState state, RunRecord run, RunRecord target, OptionalInt mismatchTick) {
        String reason = run.lifecycle().failure();
        Lifecycle lifecycle = target.lifecycle();
        boolean isRepairBeforeSuspectTick = isRepairBeforeSuspectTick(state, run, target);
        TickStatus tickStatus = classifyTick(state, run, target, mismatchTick);
        boolean isOwnFault = tickStatus == TickStatus.AGREED_BY_TWO_MACHINES;
        boolean isSuspect = FaultPolicy.selectAction(
                        VerificationPolicy.SAMPLED,
                        FaultKind.DIFFERENCE,
                        new FaultHistory(tickStatus, true, FaultHistory.Attempts.NONE))
                == FaultAction.MARK_SUSPECT;
        if (mismatchTick.isPresent()) {
            reason = "A recomputation of tick " + mismatchTick.getAsInt() + " differs from the committed result";
            if (isSuspect) {
                reason += ". The model is not deterministic, or a worker's memory is faulty.";
                lifecycle = lifecycle.withSuspectTick(mismatchTick.getAsInt());
            } else if (isOwnFault) {
                reason += ", on which two machines had agreed. A worker's processor or memory is probably faulty.";
            } else if (UnrewrittenJars.mayDiffer(state, run.getSpec())) {
                reason = UnrewrittenJars.explainDifference(run.getSpec(), reason);
            } else if (isRepairBeforeSuspectTick) {
                reason += ". The run already has suspect ticks, and its model is probably not deterministic.";
            } else {
                reason += ". The jar's ticks were executed once, and it is probably not deterministic.";
            }
        }
        ClusterState marked =
                state.putRun(run.withLifecycle(recordFirstFailure(state, run.lifecycle(), reason, mismatchTick))
                        .withArtifacts(Artifacts.EMPTY));
        boolean isRequired = run.submission().hasGoal(Submission.Goal.RECOVERY) || target.isAwaitingSnapshot();
        if (!isSuspect && !isRequired && !state.isBeforeVersionThree()) {
            return marked; // The target can continue, and nothing contradicts its ticks.
        }
        if ((mismatchTick.isEmpty() || isOwnFault) && !state.isBeforeVersionFour() && lacksOnlySnapshot(target)) {
            // Without a failure, its lost data stays recomputable.
            return applyRetirement(marked.putRun(RunUpdates.retireRun(target, lifecycle.markRetired())), target.id());
        }
        RunRecord markedTarget = target.withLifecycle(lifecycle);
        // A run that has ended is live until it has stored its final state, which it cannot do without its recovery.
        boolean isBlocked = isRequired && lifecycle.isLive() && !state.isBeforeVersionThree();
        return lifecycle.phase().isTerminal() && !target.isInternal() && !isBlocked
                ? SuspectTick.markRelatives(marked.putRun(markedTarget), markedTarget)
                : applyRetirement(
                        marked.putRun(RunUpdates.retireRun(target, lifecycle.withFailure(reason))), target.id());
    }

    /** Returns the evidence for the tick of {@code target} from which the recomputation {@code run} differs, if any. */
    private static TickStatus classifyTick(
            ClusterState state, RunRecord run, RunRecord target, OptionalInt mismatchTick) {
        if (mismatchTick.isEmpty()) {
            return TickStatus.NOT_COMPARABLE;
        }
        if (!state.isBeforeVersionFour() && VerifiedTicks.isAgreedByTwoMachines(target, mismatchTick.getAsInt())) {
            return TickStatus.AGREED_BY_TWO_MACHINES;
        }
        return isRepairBeforeSuspectTick(state, run, target)
                        || UnrewrittenJars.mayDiffer(state, run.getSpec())
                        || isRepairOfSampledJar(state, run, target)
                ? TickStatus.NOT_COMPARABLE
                : TickStatus.COMMITTED;
    }

    /** No user has asked for a repair, or for the recovery after an upgrade, so it must not withdraw ticks that were never promised to be reproducible. */
    private static boolean isRepairOfSampledJar(ClusterState state, RunRecord run, RunRecord target) {
        RunSpec spec = target.getSpec().getSpecAt(run.getSpec().finalTick());
        return !state.isBeforeVersionFour()
                && (run.submission().recomputation().orElseThrow().servesRepair() || state.awaitsUpgrade(target))
                && spec.modelJar().isPresent()
                && !spec.getPolicy().verifiesBeforeCommit();
    }

    /** No user has asked for the repair of a suspect run's earlier rows, so it must not withdraw further ticks. */
    private static boolean isRepairBeforeSuspectTick(ClusterState state, RunRecord run, RunRecord target) {
        Submission.Recomputation purpose = run.submission().recomputation().orElseThrow();
        return !state.isBeforeVersionFour()
                && purpose.servesRepair()
                && purpose.goal() != Submission.Goal.HISTORY
                && target.lifecycle().firstSuspectTick().isPresent()
                && !target.lifecycle().isSuspect(run.getSpec().finalTick());
    }

    private static boolean lacksOnlySnapshot(RunRecord run) {
        return !run.isInternal()
                && run.lifecycle().phase().isTerminal()
                && run.getOutputTick() == run.getCommittedTick();
    }
}
