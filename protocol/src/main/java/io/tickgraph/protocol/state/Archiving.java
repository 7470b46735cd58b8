package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;

/** Applies the commands that concern archives; see journal/archives.md. */
final class Archiving {
    /** Stands for a parent in another cluster. Clients see it as no parent. */
    static final long NO_PARENT_RUN_ID = -1;

    private Archiving() {}

    static RunRecord requestArchive(ClusterState state, RunRecord run, Command.RequestArchive request) {
        Optional<RunArchives.Target> previous = run.archives().findTarget(request.url());
        return run.withArchives(run.archives()
                .appendTarget(new RunArchives.Target(
                        request.url(),
                        request.intervalSeconds()
                                .orElse(previous.map(RunArchives.Target::intervalSeconds)
                                        .orElse(0)),
                        state.sequence(),
                        run.getCommittedTick(),
                        previous.flatMap(RunArchives.Target::extent),
                        previous.map(RunArchives.Target::lastAttempt).orElse(RunArchives.Attempt.NONE))));
    }

    /** A former leader may report an attempt after its successor has reported a later one. */
    static RunRecord recordAttempt(RunRecord run, Command.RecordArchive report) {
        return run.archives()
                .findTarget(report.url())
                .filter(target ->
                        target.lastAttempt().readSequence() <= report.attempt().readSequence())
                .map(target -> run.withArchives(run.archives()
                        .replaceTarget(new RunArchives.Target(
                                target.url(),
                                target.intervalSeconds(),
                                target.requestSequence(),
                                target.requestedTick(),
                                report.extent().or(target::extent),
                                report.attempt()))))
                .orElse(run);
    }

    static ClusterState importRun(ClusterState state, Command.ImportRun command) {
        if (state.findRunByRequest(command.requestId()).isPresent()
                || state.findGraph(command.spec().graphId()).isEmpty()) {
            return state;
        }
        long runId = state.nextRunId();
        RunSpec spec = replaceRunIds(command.spec(), runId);
        int replicaCount = WorkerRegistry.computeReplicaCount(state, command.machineCount());
        var submission = new Submission(
                        command.requestId(), command.epochMillis(), spec, replicaCount, Optional.empty())
                .withLabels(command.labels());
        RunRecord run = RunRecord.createQueued(runId, submission, command.progress(), command.artifacts())
                .withArchives(new RunArchives(List.of(), Optional.of(command.source())));
        return state.putRun(
                command.lifecycle().isRetired() ? run.withLifecycle(command.lifecycle()) : prepareStart(state, run));
    }

    /** The ids of the ancestors mean nothing in this cluster, where the run {@code runId} stands for all of them. */
    private static RunSpec replaceRunIds(RunSpec spec, long runId) {
        return spec.withAncestors(new Ancestors(spec.ancestors().origins().stream()
                .map(origin -> new RunSpec.Origin(
                        origin.spec(),
                        origin.tick(),
                        runId,
                        origin.parentRunId() == RunSpec.UNKNOWN_RUN_ID ? RunSpec.UNKNOWN_RUN_ID : NO_PARENT_RUN_ID))
                .toList()));
    }

    /** Like a fork, the run starts from the snapshot of its committed tick, which is recomputed if it has none. */
    private static RunRecord prepareStart(ClusterState state, RunRecord run) {
        RunSpec spec = run.getSpec();
        Artifacts archived = run.artifacts();
        // The next output part must start where the last one ends, but retirement seals the ticks without rows as well.
        int lastPartTick = archived.outputParts().stream()
                .mapToInt(Artifacts.OutputPart::lastTick)
                .max()
                .orElse(-1);
        int sealedTick =
                Math.max(lastPartTick, spec.getSpecAt(archived.sealedTick() + 1).getForkTick());
        List<Artifacts.Snapshot> snapshots = archived.snapshots().stream()
                .map(snapshot -> Artifacts.EMPTY.markForRecovery(snapshot, spec))
                .toList();
        Progress progress = run.getCommittedTick() < 0
                ? run.progress().withFirstFormatVersion(state.formatVersion())
                : run.progress()
                        .withFrontier(
                                archived.findSnapshot(run.getCommittedTick()).map(Artifacts.Snapshot::frontier));
        return run.withArtifacts(new Artifacts(snapshots, archived.outputParts(), sealedTick))
                .withProgress(progress);
    }

    /** Removes the recoveries that have not reached the snapshot, so that the run's coordinator starts one from it. */
    static ClusterState addSnapshot(ClusterState original, Command.AddArchivedSnapshot command) {
        int tick = command.snapshot().getTick();
        RunRecord run = original.findRun(command.runId()).orElse(null);
        if (run == null || !run.lifecycle().isLive() || tick > ArchivedRun.findArchivableTick(run)) {
            return original;
        }
        Artifacts artifacts = run.artifacts();
        ClusterState state = original.putRun(run.withArtifacts(
                artifacts.addSnapshot(artifacts.markForRecovery(command.snapshot(), run.getSpec()), run.getSpec())));
        for (RunRecord recomputation : original.getRecomputations(run.id())) {
            if (recomputation.submission().hasGoal(Submission.Goal.RECOVERY)
                    && recomputation.getCommittedTick() < tick) {
                state = state.removeRun(recomputation.id());
            }
        }
        return state;
    }
}
