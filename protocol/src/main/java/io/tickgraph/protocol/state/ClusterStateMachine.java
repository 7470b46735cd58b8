package io.tickgraph.protocol.state;

import io.tickgraph.protocol.StateMachine;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Applies commands to the {@link ClusterState}, and defines the stored form of both. */
public final class ClusterStateMachine implements StateMachine<ClusterState, Command> {

    private static final VersionedCodec<ClusterState> STATE_CODEC = new VersionedCodec<>(ClusterState.class);
    private static final VersionedCodec<Command> COMMAND_CODEC = new VersionedCodec<>(Command.class);

    @Override
    public ClusterState createInitialState() {
        return ClusterState.INITIAL;
    }

    @Override
    public ClusterState apply(ClusterState previous, Command command) {
        return applyCommand(previous.incrementSequence(), command);
    }

    private static ClusterState applyCommand(ClusterState state, Command command) {
        return switch (command) {
            case Command.UnlessDeletedSince guarded ->
                state.deletionSequence() > guarded.readSequence() ? state : applyCommand(state, guarded.command());
            case Command.RegisterGraph(GraphRecord graph) -> registerGraph(state, graph);
            case Command.DeleteGraph(String graphId) ->
                deleteGraph(state, graphId).advanceFence();
            case Command.SubmitRun submit -> submitRun(state, submit);
            case Command.SetPaused(long runId, boolean isPaused) ->
                changeRun(state, runId, run -> run.withLifecycle(run.lifecycle().withUserPause(isPaused)))
                        .advanceFence();
            case Command.CancelRun(long runId) -> changeRun(state, runId, ClusterStateMachine::cancelRun);
            case Command.DeleteRun(long runId) -> state.removeRun(runId).advanceFence();
            case Command.Recompute recompute ->
                Recomputations.startRecomputation(state, recompute.purpose(), recompute.tick());
            case Command.DropSnapshot(long runId, int tick) ->
                changeRun(state, runId, run -> run.withArchive(run.archive().removeSnapshot(tick)));
            case Command.StoreHistory store -> StoredHistories.storeHistory(state, store);
            case Command.RestoreHistory restore -> StoredHistories.restoreHistory(state, restore);
            case Command.SetDrained drain -> setDrained(state, drain).advanceFence();
            case Command.AdmitRun admit ->
                changeRun(state, admit.runId(), run -> state.isAwaitingHistory(run) ? run : admitRun(run, admit));
            case Command.AssignRun assign -> changeRun(state, assign.runId(), run -> assignRun(run, assign));
            case Command.UpdateRun update ->
                Recomputations.applyRetirement(
                        changeRun(state, update.runId(), run -> RunUpdates.applyUpdate(run, update)), update.runId());
        };
    }

    private static ClusterState changeRun(ClusterState state, long runId, UnaryOperator<RunRecord> change) {
        return state.findRun(runId).map(change).map(state::putRun).orElse(state);
    }

    private static ClusterState registerGraph(ClusterState state, GraphRecord graph) {
        if (state.findGraph(graph.id()).isPresent()) {
            return state;
        }
        return state.withGraphs(
                Stream.concat(state.graphs().stream(), Stream.of(graph)).toList());
    }

    private static ClusterState deleteGraph(ClusterState state, String graphId) {
        if (state.runs().stream().anyMatch(run -> run.getSpec().graphId().equals(graphId))) {
            return state;
        }
        return state.withGraphs(state.graphs().stream()
                .filter(graph -> !graph.id().equals(graphId))
                .toList());
    }

    private static ClusterState submitRun(ClusterState state, Command.SubmitRun submit) {
        RunSpec spec = submit.spec();
        if (state.findRunByRequest(submit.requestId()).isPresent()
                || state.findGraph(spec.graphId()).isEmpty()) {
            return state;
        }
        Progress progress = Progress.NONE;
        Archive archive = Archive.EMPTY;
        if (submit.forkPoint().isPresent()) {
            int tick = submit.forkPoint().get().tick();
            RunRecord parent =
                    state.findRun(submit.forkPoint().get().parentRunId()).orElse(null);
            if (parent == null
                    || tick < 0
                    || tick > Math.min(parent.getCommittedTick(), spec.finalTick())
                    || !parent.getSpec().graphId().equals(spec.graphId())
                    || parent.getSpec().getSpecAt(tick).listLineage().size() > RunSpec.MAX_ANCESTOR_COUNT) {
                return state;
            }
            spec = spec.withOrigin(new RunSpec.Origin(parent.getSpec().getSpecAt(tick), tick));
            archive = parent.archive().truncateAfter(tick);
            progress = new Progress(
                    parent.progress().history().truncateAfter(tick),
                    archive.findSnapshot(tick).map(Archive.Snapshot::frontier),
                    List.of());
        }
        // A cluster whose workers have not yet started must not be taken for a small one.
        int replicaCount = submit.machineCount() == 0
                ? Submission.FULL_REPLICA_COUNT
                : Math.min(submit.machineCount(), Submission.FULL_REPLICA_COUNT);
        var submission = new Submission(submit.requestId(), submit.epochMillis(), spec, replicaCount, Optional.empty());
        return state.putRun(RunRecord.createQueued(state.nextRunId(), submission, progress, archive));
    }

    private static RunRecord cancelRun(RunRecord run) {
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
        return state.withDrainedWorkers(List.copyOf(names));
    }

    private static RunRecord admitRun(RunRecord run, Command.AdmitRun admit) {
        if (run.lifecycle().phase() != RunState.QUEUED || run.isAwaitingSnapshot()) {
            return run;
        }
        return run.withLifecycle(run.lifecycle().withPhase(RunState.RUNNING))
                .withActivity(run.activity().withLayout(admit.workerNames(), List.of()));
    }

    private static RunRecord assignRun(RunRecord run, Command.AssignRun assign) {
        if (!run.lifecycle().isLive() || run.ownership().epoch() != assign.expectedEpoch()) {
            return run;
        }
        return run.withOwnership(run.ownership().startNextEpoch(Optional.of(assign.coordinator())));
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
        return COMMAND_CODEC.decodeValue(encoded);
    }
}
