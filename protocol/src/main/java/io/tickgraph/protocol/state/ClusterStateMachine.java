package io.tickgraph.protocol.state;

import io.tickgraph.protocol.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Applies commands to the {@link ClusterState}, and defines the stored form of both. */
public final class ClusterStateMachine implements StateMachine<ClusterState, Command> {

    /** Also covers messages, batches, log records, checkpoints and position hashes; see {@link Upgrades}. */
    public static final int FORMAT_VERSION = VersionedCodec.FORMAT_VERSION;

    private static final VersionedCodec<ClusterState> STATE_CODEC = new VersionedCodec<>(ClusterState.class);
    private static final VersionedCodec<Command> COMMAND_CODEC = new VersionedCodec<>(Command.class);

    @Override
    public ClusterState createInitialState() {
        return ClusterState.INITIAL;
    }

    @Override
    public ClusterState apply(ClusterState previous, Command command) {
        ClusterState state = previous.incrementSequence(
                command instanceof Command.FromVersion stored ? stored.formatVersion() : FORMAT_VERSION);
        if (previous.isVersionOne() && !state.isVersionOne()) {
            for (RunRecord run : previous.runs()) {
                state = SuspectTick.markRelatives(state, run);
            }
        }
        if (previous.isBeforeVersionFour() && !state.isBeforeVersionFour()) {
            state = WorkerRegistry.registerEarlierWorkers(state);
        }
        if (state.formatVersion() > previous.formatVersion() && !state.isBeforeVersionFive()) {
            state = Upgrades.discardCaches(state);
        }
        return applyCommand(CommandParts.discardIdleParts(state), command);
    }

    private static ClusterState applyCommand(ClusterState state, Command command) {
        return switch (command) {
            case Command.FromVersion stored -> applyCommand(state, stored.command());
            case Command.Fenced fenced ->
                state.isFenced(fenced.readSequence(), fenced.keys()) ? state : applyCommand(state, fenced.command());
            case Command.RegisterGraph(GraphRecord graph, String owner) -> registerGraph(state, graph, owner);
            case Command.DeleteGraph(String graphId) ->
                deleteGraph(state, graphId).advanceFences(List.of(FenceKey.forGraph(graphId), FenceKey.GRAPH_FILES));
            case Command.SubmitRun submit -> submitRun(state, submit);
            case Command.SetPaused(long runId, boolean isPaused) ->
                changeRun(state, runId, run -> run.withLifecycle(run.lifecycle().withUserPause(isPaused)))
                        .advanceFences(List.of(FenceKey.forRun(runId)));
            case Command.CancelRun(long runId) -> cancelRun(state, runId);
            case Command.DeleteRun(long runId) -> deleteRun(state, runId);
            case Command.Recompute recompute ->
                Forks.adoptSnapshot(state, recompute)
                        .orElseGet(
                                () -> Recomputations.startRecomputation(state, recompute.purpose(), recompute.tick()));
            case Command.DropSnapshot(long runId, int tick) ->
                changeRun(state, runId, run -> run.withArtifacts(run.artifacts().removeSnapshot(tick)));
            case Command.StoreHistory store -> VersionOneHistories.storeHistory(state, store);
            case Command.RestoreHistory restore -> VersionOneHistories.restoreHistory(state, restore);
            case Command.StoreTicks store -> changeRun(state, store.runId(), run -> Offloading.storeTicks(run, store));
            case Command.CompareTicks comparison -> Recomputations.applyComparison(state, comparison);
            case Command.ReplaceHistoryBlob replace -> Offloading.replaceHistoryBlob(state, replace);
            case Command.StoreScenario store ->
                changeRun(state, store.runId(), run -> Residency.storeScenario(run, store));
            case Command.StoreSnapshot store ->
                changeRun(state, store.runId(), run -> Residency.storeSnapshot(run, store));
            case Command.LoadScenario load -> changeRun(state, load.runId(), run -> Residency.loadScenario(run, load));
            case Command.LoadSnapshot load -> changeRun(state, load.runId(), run -> Residency.loadSnapshot(run, load));
            case Command.SetLoadStall(long runId, Stall stall) ->
                changeRun(state, runId, run -> Residency.setStall(run, stall));
            case Command.AddPart part -> CommandParts.addPart(state, part, ClusterStateMachine::applyCommand);
            case Command.StoreRuns store -> Offloading.storeRuns(state, store);
            case Command.DeleteStoredRun(AuditEntry entry) -> Offloading.deleteStoredRun(state, entry);
            case Command.IndexPage index -> Offloading.indexPage(state, index);
            case Command.SetMissingBlobs missing -> state.withMissingBlobs(missing.missingSecondsByBlob());
            case Command.RestoreRuns restore -> Offloading.restoreRuns(state, restore);
            case Command.Batch(List<Command> commands) -> applyCommands(state, commands);
            case Command.PutToken(UserToken token, AuditEntry entry) ->
                state.withAccess(state.access().putToken(token))
                        .addAuditEntry(entry)
                        .advanceFences(List.of(FenceKey.forToken(token.id())));
            case Command.RevokeToken(String tokenId, AuditEntry entry) ->
                state.withAccess(state.access().removeToken(tokenId))
                        .addAuditEntry(entry)
                        .advanceFences(List.of(FenceKey.forToken(tokenId)));
            case Command.SetDrained drain ->
                setDrained(state, drain).advanceFences(List.of(FenceKey.forWorker(drain.workerName())));
            case Command.RegisterWorkers(List<WorkerRecord> workers) -> WorkerRegistry.registerWorkers(state, workers);
            case Command.AdvanceFence(FenceKey key) -> state.advanceFences(List.of(key));
            case Command.AdmitRun admit ->
                changeRun(
                        state,
                        admit.runId(),
                        run -> VersionOneHistories.isAwaitingHistory(state, run) ? run : admitRun(run, admit));
            case Command.SetSuspension suspend ->
                changeRun(state, suspend.runId(), run -> setSuspension(state, run, suspend));
            case Command.SetPriority(long runId, Priority priority) ->
                changeRun(state, runId, run -> setPriority(run, priority))
                        .advanceFences(List.of(FenceKey.forRun(runId)));
            case Command.SetAdmission(long runId, int epoch, Admission admission) ->
                changeRun(
                        state,
                        runId,
                        run -> run.ownership().epoch() == epoch
                                ? run.withSubmission(run.submission().withAdmission(admission))
                                : run);
            case Command.RequestArchive request ->
                changeRun(state, request.runId(), run -> Archiving.requestArchive(state, run, request))
                        .advanceFences(List.of(FenceKey.forArchive(request.url())));
            case Command.DetachArchive(long runId, String url) ->
                changeRun(state, runId, run -> run.withArchives(run.archives().removeTarget(url)))
                        .advanceFences(List.of(FenceKey.forArchive(url)));
            case Command.RecordArchive report ->
                changeRun(state, report.runId(), run -> Archiving.recordAttempt(run, report));
            case Command.ImportRun importRun -> Archiving.importRun(state, importRun);
            case Command.AddArchivedSnapshot added -> Archiving.addSnapshot(state, added);
            case Command.ChangeSweep(SweepChange change) -> Sweeps.applyChange(state, change);
            case Command.Audited audited -> applyAudited(state, audited);
            case Command.AssignRun assign -> changeRun(state, assign.runId(), run -> assignRun(run, assign));
            case Command.UpdateRun update ->
                Recomputations.applyRetirement(
                        changeRun(
                                state,
                                update.runId(),
                                run -> RunUpdates.applyUpdate(
                                        state, run, UnrewrittenJars.convertFaults(state, run, update))),
                        update.runId());
        };
    }

    private static ClusterState applyCommands(ClusterState original, List<Command> commands) {
        ClusterState state = original;
        for (Command command : commands) {
            state = applyCommand(state, command);
        }
        return state;
    }

    private static ClusterState changeRun(ClusterState state, long runId, UnaryOperator<RunRecord> change) {
        return state.findRun(runId).map(change).map(state::putRun).orElse(state);
    }

    private static ClusterState registerGraph(ClusterState state, GraphRecord graph, String owner) {
        if (state.findGraph(graph.id()).isPresent()) {
            return state;
        }
        ClusterState registered = state.withGraphs(
                        Stream.concat(state.graphs().stream(), Stream.of(graph)).toList())
                .withAccess(state.access().withGraphOwner(graph.id(), owner));
        return state.isBeforeVersionFour()
                ? registered
                : registered.advanceFences(List.of(FenceKey.forGraph(graph.id())));
    }

    private static ClusterState deleteGraph(ClusterState state, String graphId) {
        if (state.catalog().usesGraph(graphId)
                || !Sweeps.listSweepIds(state, graphId).isEmpty()
                || state.runs().stream().anyMatch(run -> run.getSpec().graphId().equals(graphId))) {
            return state;
        }
        return state.withGraphs(state.graphs().stream()
                        .filter(graph -> !graph.id().equals(graphId))
                        .toList())
                .withAccess(state.access().withGraphOwner(graphId, ""));
    }

    /** Fences the run's request id, and the blobs that have lost their last reference. */
    private static ClusterState deleteRun(ClusterState state, long runId) {
        ClusterState remaining = state.removeRun(runId);
        var keys = new ArrayList<FenceKey>();
        state.findRun(runId).ifPresent(run -> {
            keys.add(FenceKey.forRequest(run.submission().requestId()));
            run.getSpec().listModelJars().stream()
                    .filter(jar -> remaining.runs().stream()
                            .noneMatch(other -> other.getSpec().listModelJars().contains(jar)))
                    .forEach(jar -> keys.add(FenceKey.forBlob(jar)));
        });
        return remaining.advanceFences(keys);
    }

    private static ClusterState submitRun(ClusterState state, Command.SubmitRun submit) {
        RunSpec spec = submit.spec();
        if (state.findRunByRequest(submit.requestId()).isPresent()
                || state.findGraph(spec.graphId()).isEmpty()) {
            return state;
        }
        Progress progress = Progress.NONE.withFirstFormatVersion(state.formatVersion());
        Artifacts artifacts = Artifacts.EMPTY;
        if (submit.forkPoint().isPresent()) {
            int tick = submit.forkPoint().get().tick();
            RunRecord parent =
                    state.findRun(submit.forkPoint().get().parentRunId()).orElse(null);
            if (parent == null
                    || tick < 0
                    || tick > Math.min(parent.getCommittedTick(), spec.finalTick())
                    || (parent.lifecycle().isSuspect(tick) && !state.isVersionOne())
                    || !parent.getSpec().graphId().equals(spec.graphId())
                    || !parent.getSpec().getSpecAt(tick).allowsFork()) {
                return state;
            }
            RunSpec originSpec = parent.getSpec().getSpecAt(tick);
            spec = spec.withOrigin(
                    state.isVersionOne()
                            ? new RunSpec.Origin(originSpec, tick, RunSpec.UNKNOWN_RUN_ID, RunSpec.UNKNOWN_RUN_ID)
                            : new RunSpec.Origin(originSpec, tick, parent.getExecutingRunId(tick), parent.id()));
            artifacts = parent.artifacts().createForFork(spec);
            progress = Forks.inheritProgress(state, parent, tick, artifacts);
        }
        int replicaCount = WorkerRegistry.computeReplicaCount(state, submit.machineCount());
        var submission = new Submission(submit.requestId(), submit.epochMillis(), spec, replicaCount, Optional.empty())
                .withLabels(submit.labels());
        return state.putRun(RunRecord.createQueued(state.nextRunId(), submission, progress, artifacts));
    }

    private static ClusterState applyAudited(ClusterState state, Command.Audited audited) {
        ClusterState result = applyCommand(state, audited.command());
        long runId = audited.entry().runId();
        if (!Sweeps.findSweep(result, runId).equals(Sweeps.findSweep(state, runId))) {
            return result.addAuditEntry(audited.entry());
        }
        Function<RunRecord, List<Object>> getControls =
                run -> List.of(run.lifecycle(), run.submission().labels());
        if (result.findRun(runId).map(getControls).equals(state.findRun(runId).map(getControls))) {
            return result;
        }
        if (audited.command() instanceof Command.SetPaused pause && !state.isBeforeVersionThree()) {
            result = changeRun(result, runId, run -> addPauseEvent(run, pause, audited.entry()));
        }
        return result.addAuditEntry(audited.entry());
    }

    private static RunRecord addPauseEvent(RunRecord run, Command.SetPaused pause, AuditEntry entry) {
        RunEvent event = run.createEvent(
                entry.epochMillis(),
                pause.isPaused() ? RunEvent.Type.PAUSE : RunEvent.Type.RESUME,
                (RunEvent.USER_REQUEST_PREFIX + " " + entry.user()).strip());
        return run.withActivity(run.activity().addEvents(List.of(event)));
    }

    private static RunRecord setPriority(RunRecord run, Priority priority) {
        RunLabels labels = run.submission().labels();
        return run.lifecycle().phase().isTerminal()
                ? run
                : run.withSubmission(run.submission()
                        .withLabels(new RunLabels(labels.name(), labels.owner(), priority, labels.source())));
    }

    /** A run that is not loaded has no coordinator that could retire it. */
    private static ClusterState cancelRun(ClusterState state, long runId) {
        ClusterState cancelled = changeRun(state, runId, ClusterStateMachine::markCancelled);
        return cancelled
                .findRun(runId)
                .filter(Residency::isLoading)
                .map(run -> Recomputations.applyRetirement(
                        cancelled.putRun(
                                RunUpdates.retireRun(run, run.lifecycle().markRetired())),
                        runId))
                .orElse(cancelled);
    }

    private static RunRecord markCancelled(RunRecord run) {
        if (run.lifecycle().phase().isTerminal()) {
            return run;
        }
        Lifecycle cancelled = run.lifecycle().withPhase(RunState.CANCELLED);
        return run.withLifecycle(run.lifecycle().isLive() ? cancelled : cancelled.markRetired());
    }

    private static ClusterState setDrained(ClusterState state, Command.SetDrained drain) {
        var names = new TreeSet<>(state.drainedWorkerNames());
        if (drain.isDrained()) {
            names.add(drain.workerName());
        } else {
            names.remove(drain.workerName());
        }
        return WorkerRegistry.limitRuns(state, state.withDrainedWorkers(List.copyOf(names)));
    }

    private static RunRecord admitRun(RunRecord run, Command.AdmitRun admit) {
        if (run.lifecycle().phase() != RunState.QUEUED || run.isAwaitingSnapshot()) {
            return run;
        }
        return run.withLifecycle(run.lifecycle().withPhase(RunState.RUNNING))
                .withActivity(run.activity().withLayout(admit.workerNames(), List.of(), "", false));
    }

    private static RunRecord setSuspension(ClusterState state, RunRecord run, Command.SetSuspension command) {
        if (!run.lifecycle().isLive() || run.ownership().epoch() != command.expectedEpoch()) {
            return run;
        }
        Progress progress = run.progress();
        var discards = new ArrayList<>(progress.discards());
        if (command.suspension() == Lifecycle.Suspension.REPLICAS) {
            // A worker keeps a replica whose log is ahead of the committed tick.
            discards.add(new Progress.Discard(
                    run.getCommittedTick(), state.isBeforeVersionFour() ? -1 : Progress.Discard.PREEMPTION_TICK));
        }
        return run.withProgress(progress.withDiscards(discards))
                .withLifecycle(run.lifecycle().withSuspension(command.suspension()))
                .withOwnership(run.ownership().startNextEpoch(run.ownership().coordinator()))
                .withActivity(run.activity().addEvents(List.of(command.event())));
    }

    private static RunRecord assignRun(RunRecord run, Command.AssignRun assign) {
        if (!run.lifecycle().isLive() || run.ownership().epoch() != assign.expectedEpoch()) {
            return run;
        }
        return run.withOwnership(run.ownership().startNextEpoch(Optional.of(assign.coordinator())))
                .withActivity(run.activity().addEvents(assign.events()));
    }

    /** Returns whether this release, or a later one, wrote the encoded state or command. */
    public static boolean hasCurrentFormat(byte[] encoded) {
        return VersionedCodec.getVersion(encoded) >= FORMAT_VERSION;
    }

    @Override
    public byte[] encodeState(ClusterState state) {
        return STATE_CODEC.encodeValue(state);
    }

    @Override
    public ClusterState decodeState(byte[] encoded) {
        return STATE_CODEC.decodeValue(encoded);
    }

    @Override
    public byte[] encodeCommand(Command command) {
        return COMMAND_CODEC.encodeValue(command);
    }

    @Override
    public Command decodeCommand(byte[] encoded) {
        Command command = COMMAND_CODEC.decodeValue(encoded);
        int version = VersionedCodec.getVersion(encoded);
        return version == FORMAT_VERSION ? command : new Command.FromVersion(version, command);
    }
}
