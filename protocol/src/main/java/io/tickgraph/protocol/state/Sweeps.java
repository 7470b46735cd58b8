package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the sweeps of a state, and applies each {@link SweepChange}. */
public final class Sweeps {
    private Sweeps() {}

    public static Optional<SweepRecord> findSweep(ClusterState state, long sweepId) {
        return state.sweeps().stream().filter(sweep -> sweep.id() == sweepId).findFirst();
    }

    public static Optional<SweepRecord> findByRequest(ClusterState state, String requestId) {
        return state.sweeps().stream()
                .filter(sweep -> sweep.requestId().equals(requestId))
                .findFirst();
    }

    /** Returns the task with {@code runId} if it has a result, and has never had a {@link RunRecord}. */
    public static Optional<SweepRecord.Member> findUnregisteredMember(ClusterState state, long runId) {
        return state.sweeps().stream()
                .flatMap(sweep -> sweep.findMember(runId).stream())
                .filter(member -> member.getTask().result().isPresent()
                        && !member.getTask().isRegistered())
                .findFirst();
    }

    public static List<Long> listSweepIds(ClusterState state, String graphId) {
        return state.sweeps().stream()
                .filter(sweep -> sweep.graphId().equals(graphId))
                .map(SweepRecord::id)
                .toList();
    }

    static ClusterState applyChange(ClusterState state, SweepChange change) {
        return switch (change) {
            case SweepChange.Submit submit -> submitTasks(state, submit);
            case SweepChange.AddResults(long sweepId, Map<Long, BlobRef> results) ->
                changeResults(state, sweepId, results, (previous, blob) -> previous.or(() -> Optional.of(blob)));
            case SweepChange.RemoveResults(long sweepId, Map<Long, BlobRef> results) ->
                changeResults(state, sweepId, results, (previous, blob) -> previous.filter(kept -> !kept.equals(blob)));
            case SweepChange.Fail(long sweepId, long session, SweepRecord.Failure failure) ->
                changeSweep(
                        state,
                        sweepId,
                        sweep -> sweep.session() == session && sweep.failure().isEmpty()
                                ? sweep.withStatus(Optional.of(failure), "")
                                : sweep);
            case SweepChange.SetReason(long sweepId, String reason) ->
                changeSweep(state, sweepId, sweep -> sweep.withStatus(sweep.failure(), reason));
            case SweepChange.SetPriority(long sweepId, Priority priority) ->
                changeSweep(
                                state,
                                sweepId,
                                sweep -> sweep.withLabels(new RunLabels(
                                        sweep.labels().name(), sweep.labels().owner(), priority)))
                        .advanceFences(List.of(FenceKey.forRun(sweepId)));
            case SweepChange.Delete(long sweepId) ->
                findSweep(state, sweepId)
                        .map(deleted -> state.withSweeps(
                                        state.sweeps().stream()
                                                .filter(sweep -> sweep.id() != sweepId)
                                                .toList(),
                                        state.nextRunId())
                                .advanceFences(List.of(FenceKey.forRequest(deleted.requestId()))))
                        .orElse(state);
            case SweepChange.RegisterRun register ->
                findUnregisteredMember(state, register.runId())
                        .map(member -> registerRun(state, member, register))
                        .orElse(state);
        };
    }

    private static ClusterState submitTasks(ClusterState state, SweepChange.Submit submit) {
        SweepRecord previous = findByRequest(state, submit.requestId()).orElse(null);
        if (state.findGraph(submit.graphId()).isEmpty()
                || (previous != null
                        && (previous.session() > submit.session()
                                || !previous.graphId().equals(submit.graphId())))) {
            return state;
        }
        SweepRecord sweep = previous != null && previous.session() == submit.session()
                ? previous
                : new SweepRecord(
                        previous == null ? state.nextRunId() : previous.id(),
                        submit.requestId(),
                        submit.graphId(),
                        submit.labels(),
                        submit.session(),
                        Optional.empty(),
                        "",
                        previous == null ? List.of() : previous.batches());
        Predicate<SweepRecord.Task> isKnown = task -> submit.knownRequestIds().contains(task.requestId());
        sweep = sweep.changeTasks(batch -> batch.tasks().stream().anyMatch(isKnown), member -> {
            SweepRecord.Task task = member.getTask();
            return isKnown.test(task)
                    ? new SweepRecord.Task(
                            task.requestId(), submit.session(), task.result(), state.sequence(), task.isRegistered())
                    : task;
        });
        long nextRunId = Math.max(state.nextRunId(), sweep.id() + 1);
        SweepRecord.Batch batch = submit.batch().orElse(null);
        if (batch != null && !containsAnyTask(sweep, batch)) {
            var added = new SweepRecord.Batch(
                    batch.blob(), batch.epochMillis(), batch.taskMemoryBytes(), nextRunId, batch.tasks());
            sweep = sweep.withBatches(
                    Stream.concat(sweep.batches().stream(), Stream.of(added)).toList());
            nextRunId = added.getEndRunId();
        }
        return putSweep(state, sweep, nextRunId);
    }

    private static boolean containsAnyTask(SweepRecord sweep, SweepRecord.Batch batch) {
        Set<String> requestIds =
                batch.tasks().stream().map(SweepRecord.Task::requestId).collect(Collectors.toSet());
        return sweep.streamMembers()
                .anyMatch(member -> requestIds.contains(member.getTask().requestId()));
    }

    private static ClusterState changeResults(
            ClusterState state,
            long sweepId,
            Map<Long, BlobRef> blobsByRunId,
            BiFunction<Optional<BlobRef>, BlobRef, Optional<BlobRef>> change) {
        return changeTasks(
                state,
                sweepId,
                blobsByRunId.keySet(),
                (runId, task) -> new SweepRecord.Task(
                        task.requestId(),
                        task.session(),
                        change.apply(task.result(), Objects.requireNonNull(blobsByRunId.get(runId))),
                        state.sequence(),
                        task.isRegistered()));
    }

    private static ClusterState registerRun(
            ClusterState state, SweepRecord.Member member, SweepChange.RegisterRun command) {
        var submission = new Submission(
                        member.getTask().requestId() + "-" + command.runId(),
                        member.batch().epochMillis(),
                        linkLineage(command),
                        WorkerRegistry.computeReplicaCount(state, command.machineCount()),
                        Optional.empty())
                .withLabels(command.labels());
        var progress = new Progress(
                        TickHistory.EMPTY.appendTicks(command.ticks()),
                        Optional.empty(),
                        List.of(),
                        command.ticks().size())
                .withFirstFormatVersion(state.formatVersion());
        RunRecord run = RunRecord.createQueued(command.runId(), submission, progress, Artifacts.EMPTY)
                .withLifecycle(Lifecycle.QUEUED.withPhase(RunState.COMPLETED).markRetired());
        return changeTasks(
                state.putRun(run),
                member.sweep().id(),
                Set.of(command.runId()),
                (_, task) -> new SweepRecord.Task(
                        task.requestId(), task.session(), task.result(), task.changeSequence(), true));
    }

    /** As in a restored run, the run itself stands for all of its ancestors. */
    private static RunSpec linkLineage(SweepChange.RegisterRun command) {
        var specsByFirstTick = new TreeMap<>(command.lineage());
        RunSpec spec = specsByFirstTick.pollFirstEntry().getValue();
        for (var fork : specsByFirstTick.entrySet()) {
            spec = fork.getValue()
                    .withOrigin(
                            new RunSpec.Origin(spec, fork.getKey() - 1, command.runId(), Archiving.NO_PARENT_RUN_ID));
        }
        return spec;
    }

    private static ClusterState changeTasks(
            ClusterState state,
            long sweepId,
            Set<Long> runIds,
            BiFunction<Long, SweepRecord.Task, SweepRecord.Task> change) {
        return changeSweep(
                state,
                sweepId,
                sweep -> sweep.changeTasks(
                        batch -> runIds.stream()
                                .anyMatch(runId -> runId >= batch.firstRunId() && runId < batch.getEndRunId()),
                        member -> runIds.contains(member.getRunId())
                                ? change.apply(member.getRunId(), member.getTask())
                                : member.getTask()));
    }

    private static ClusterState changeSweep(ClusterState state, long sweepId, UnaryOperator<SweepRecord> change) {
        return findSweep(state, sweepId)
                .map(sweep -> putSweep(state, change.apply(sweep), state.nextRunId()))
                .orElse(state);
    }

    private static ClusterState putSweep(ClusterState state, SweepRecord changed, long nextRunId) {
        return state.withSweeps(
                Stream.concat(state.sweeps().stream().filter(sweep -> sweep.id() != changed.id()), Stream.of(changed))
                        .sorted(Comparator.comparingLong(SweepRecord::id))
                        .toList(),
                nextRunId);
    }
}
