package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The state of the commit log. Immutable.
 *
 * @param sequence the number of commands applied
 * @param fenceSequence the sequence at which every key that is not in {@code fences} counts as fenced
 * @param nextRunId every lower id belongs to a run, a sweep or a task that exists or was deleted
 * @param runs ascending by id, including internal runs, but not those in {@code catalog}
 * @param formatVersion the highest format version of the applied commands; version 1 stored 0
 * @param fences the most recently fenced keys, oldest first
 * @param auditLog the most recent entries, oldest first
 * @param workers ascending by name; empty before format version 4. See {@link WorkerRegistry}
 * @param partialCommands the least recently extended first
 * @param missingSecondsByBlob for how long leaders have seen blobs without a live holder, rounded down; the keys are the
 *     hash codes of their SHA-256 strings
 */
public record ClusterState(
        long sequence,
        long fenceSequence,
        long nextRunId,
        List<GraphRecord> graphs,
        List<RunRecord> runs,
        List<String> drainedWorkerNames,
        int formatVersion,
        List<Fence> fences,
        RunCatalog catalog,
        List<AuditEntry> auditLog,
        List<WorkerRecord> workers,
        List<PartialCommand> partialCommands,
        Map<Integer, Integer> missingSecondsByBlob,
        AccessRecords access,
        List<SweepRecord> sweeps) {
    public static final ClusterState INITIAL = new ClusterState(
            0,
            0,
            1,
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of(),
            RunCatalog.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            AccessRecords.EMPTY,
            List.of());

    /** Above this size, large runs pause. Coordinators hold the state on the heap and send it in a frame of at most 1 GiB. */
    public static final long MAX_SIZE_BYTES = 384L << 20;

    /** Leaves room for the runs that are already submitted. */
    public static final long MAX_SIZE_BYTES_AT_SUBMISSION = 256L << 20;

    static final int MAX_FENCE_COUNT = 4096;
    private static final int MAX_AUDIT_ENTRY_COUNT = 4096;

    /** The last command that invalidated earlier reads of {@code key}. */
    public record Fence(FenceKey key, long sequence) {}

    /** Returns whether one of {@code keys} was fenced after {@code readSequence}. */
    public boolean isFenced(long readSequence, List<FenceKey> keys) {
        return fenceSequence > readSequence
                || fences.reversed().stream()
                        .takeWhile(fence -> fence.sequence() > readSequence)
                        .anyMatch(fence -> keys.contains(fence.key()));
    }

    /** Returns the last sequence at which {@code key} was fenced, or an upper bound if that fence has been dropped. */
    public long findFenceSequence(FenceKey key) {
        return fences.stream()
                .filter(fence -> fence.key().equals(key))
                .mapToLong(Fence::sequence)
                .reduce(fenceSequence, Math::max);
    }

    /** Returns whether all commands so far have format version 1, whose rules then apply. */
    public boolean isVersionOne() {
        return formatVersion < 2;
    }

    /** Returns whether all commands so far have format version 1 or 2, whose rules then apply. */
    boolean isBeforeVersionThree() {
        return formatVersion < 3;
    }

    /** Returns whether all commands so far have format version 1, 2 or 3, whose rules then apply. */
    public boolean isBeforeVersionFour() {
        return formatVersion < 4;
    }

    /** Returns whether all commands so far have a format version up to 4, whose rules then apply. */
    public boolean isBeforeVersionFive() {
        return formatVersion < 5;
    }

    /**
     * Returns whether every execution of {@code run} gives the same log positions, so that its tick summaries hash them. Each
     * position depends on all earlier ones, and no release reproduces the bytes of another, so tick 0 decides.
     */
    public boolean hasReproduciblePositions(RunRecord run) {
        return run.getSpec().startsAfterThirdVersion()
                && (isBeforeVersionFive() || run.progress().firstFormatVersion() == formatVersion);
    }

    /** Returns whether the live {@code run} has neither committed a tick nor adopted a snapshot since an upgrade. */
    public boolean awaitsUpgrade(RunRecord run) {
        return !isBeforeVersionFive()
                && run.lifecycle().isLive()
                && Progress.Discard.findFirstValidGeneration(run.progress().discards()) > 0
                && run.progress()
                        .frontier()
                        .filter(frontier -> frontier.formatVersion() < formatVersion)
                        .isPresent();
    }

    /** Returns the approximate encoded size of the runs, graphs and sweeps. */
    public long estimateSizeBytes() {
        return runs.stream().mapToLong(RunRecord::estimateSizeBytes).sum()
                + graphs.stream().mapToLong(GraphRecord::estimateRecordBytes).sum()
                + sweeps.stream().mapToLong(SweepRecord::estimateSizeBytes).sum();
    }

    public Optional<GraphRecord> findGraph(String graphId) {
        return graphs.stream().filter(graph -> graph.id().equals(graphId)).findFirst();
    }

    public Optional<RunRecord> findRun(long runId) {
        int index = findInsertionIndex(runId);
        return index < runs.size() && runs.get(index).id() == runId ? Optional.of(runs.get(index)) : Optional.empty();
    }

    public Optional<RunRecord> findRunByRequest(String requestId) {
        return runs.stream()
                .filter(run -> !run.isInternal() && run.submission().requestId().equals(requestId))
                .findFirst();
    }

    /** Returns the internal runs, unfinished or failed, that recompute ticks of {@code runId}. */
    public List<RunRecord> getRecomputations(long runId) {
        return runs.stream().filter(run -> run.isRecomputationOf(runId)).toList();
    }

    /** Returns those with {@code goal}, and those of a snapshot at a fork's tick, from which the former may have to start. */
    public List<RunRecord> getRecomputations(RunRecord target, Submission.Goal goal) {
        return getRecomputations(target.id()).stream()
                .filter(run -> run.submission().hasGoal(goal)
                        || (run.submission().hasGoal(Submission.Goal.SNAPSHOT)
                                && target.getSpec().listLineage().stream()
                                        .anyMatch(spec -> spec.getForkTick()
                                                == run.getSpec().finalTick())))
                .toList();
    }

    public List<RunRecord> getLiveRuns() {
        return runs.stream().filter(run -> run.lifecycle().isLive()).toList();
    }

    /** Returns the run whose ticks {@code run} recomputes. */
    public Optional<RunRecord> findTarget(RunRecord run) {
        return run.submission().recomputation().flatMap(purpose -> findRun(purpose.targetRunId()));
    }

    /** Returns the user's run that {@code run} is, or serves directly or indirectly. */
    public RunRecord getUserRun(RunRecord run) {
        return findTarget(run).map(this::getUserRun).orElse(run);
    }

    /** A recomputation has the labels of the run that it serves. */
    public RunLabels getLabels(RunRecord run) {
        return getUserRun(run).submission().labels();
    }

    /** Returns whether {@code run} is a user's run for which no work is pending, so that it may leave the commit log. */
    public boolean isSettled(RunRecord run) {
        return run.lifecycle().isRetired()
                && !run.isInternal()
                && (run.lifecycle().hasFailure() || !run.lacksOutputs())
                && getRecomputations(run.id()).isEmpty();
    }

    /** Returns the index of the first run whose id is at least {@code runId}. */
    private int findInsertionIndex(long runId) {
        int low = 0;
        for (int high = runs.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).id() < runId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Replaces the run with the same id, or inserts a new one. */
    @SuppressWarnings("ReferenceEquality") // A command without effect returns the same instance.
    ClusterState putRun(RunRecord run) {
        RunRecord previous = findRun(run.id()).orElse(null);
        if (previous == run) {
            return this;
        }
        var newRuns = new ArrayList<>(runs);
        RunRecord changed = Residency.evictCopies(run).withChangeSequence(isVersionOne() ? 0 : sequence);
        if (previous == null) {
            newRuns.add(findInsertionIndex(run.id()), changed);
        } else {
            newRuns.set(findInsertionIndex(run.id()), changed);
        }
        return copyWith(copy -> {
            copy.runs = newRuns;
            copy.nextRunId = Math.max(nextRunId, run.id() + 1);
        });
    }

    /** Removes a run, and the recomputations that serve it directly or indirectly. */
    ClusterState removeRun(long runId) {
        ClusterState state =
                withRuns(runs.stream().filter(run -> run.id() != runId).toList());
        for (RunRecord recomputation : getRecomputations(runId)) {
            state = state.removeRun(recomputation.id());
        }
        return state;
    }

    public ClusterState withRuns(List<RunRecord> value) {
        return copyWith(copy -> copy.runs = value);
    }

    ClusterState withCatalog(RunCatalog value) {
        return copyWith(copy -> copy.catalog = value);
    }

    ClusterState addAuditEntry(AuditEntry entry) {
        return copyWith(copy -> copy.auditLog = Stream.concat(auditLog.stream(), Stream.of(entry))
                .skip(auditLog.size() < MAX_AUDIT_ENTRY_COUNT ? 0 : 1)
                .toList());
    }

    ClusterState withSweeps(List<SweepRecord> value, long newNextRunId) {
        return copyWith(copy -> {
            copy.sweeps = value;
            copy.nextRunId = newNextRunId;
        });
    }

    ClusterState withGraphs(List<GraphRecord> value) {
        return copyWith(copy -> copy.graphs = value);
    }

    ClusterState withDrainedWorkers(List<String> value) {
        return copyWith(copy -> copy.drainedWorkerNames = value);
    }

    ClusterState withWorkers(List<WorkerRecord> value) {
        return copyWith(copy -> copy.workers = value);
    }

    ClusterState withPartialCommands(List<PartialCommand> value) {
        return copyWith(copy -> copy.partialCommands = value);
    }

    ClusterState withMissingBlobs(Map<Integer, Integer> value) {
        return copyWith(copy -> copy.missingSecondsByBlob = value);
    }

    ClusterState withAccess(AccessRecords value) {
        return copyWith(copy -> copy.access = value);
    }

    /** Invalidates earlier reads of {@code keys}. Format version 1 has one fence for all keys. */
    ClusterState advanceFences(List<FenceKey> keys) {
        if (isVersionOne()) {
            return advanceAllFences();
        }
        Set<FenceKey> keySet = Set.copyOf(keys);
        List<Fence> allFences = Stream.concat(
                        fences.stream().filter(fence -> !keySet.contains(fence.key())),
                        keys.stream().map(key -> new Fence(key, sequence)))
                .toList();
        int excessCount = Math.max(0, allFences.size() - MAX_FENCE_COUNT);
        return copyWith(copy -> {
            copy.fences = List.copyOf(allFences.subList(excessCount, allFences.size()));
            copy.fenceSequence = excessCount == 0
                    ? fenceSequence
                    : Math.max(fenceSequence, allFences.get(excessCount - 1).sequence());
        });
    }

    ClusterState advanceAllFences() {
        return copyWith(copy -> copy.fenceSequence = sequence);
    }

    ClusterState incrementSequence(int commandFormatVersion) {
        return copyWith(copy -> {
            copy.sequence++;
            copy.formatVersion = Math.max(formatVersion, commandFormatVersion);
        });
    }

    private ClusterState copyWith(Consumer<Components> change) {
        var copy = new Components(this);
        change.accept(copy);
        return new ClusterState(
                copy.sequence,
                copy.fenceSequence,
                copy.nextRunId,
                copy.graphs,
                copy.runs,
                copy.drainedWorkerNames,
                copy.formatVersion,
                copy.fences,
                copy.catalog,
                copy.auditLog,
                copy.workers,
                copy.partialCommands,
                copy.missingSecondsByBlob,
                copy.access,
                copy.sweeps);
    }

    /** A mutable copy of the components. */
    private static final class Components {
        long sequence;
        long fenceSequence;
        long nextRunId;
        List<GraphRecord> graphs;
        List<RunRecord> runs;
        List<String> drainedWorkerNames;
        int formatVersion;
        List<Fence> fences;
        RunCatalog catalog;
        List<AuditEntry> auditLog;
        List<WorkerRecord> workers;
        List<PartialCommand> partialCommands;
        Map<Integer, Integer> missingSecondsByBlob;
        AccessRecords access;
        List<SweepRecord> sweeps;

        Components(ClusterState state) {
            sequence = state.sequence;
            fenceSequence = state.fenceSequence;
            nextRunId = state.nextRunId;
            graphs = state.graphs;
            runs = state.runs;
            drainedWorkerNames = state.drainedWorkerNames;
            formatVersion = state.formatVersion;
            fences = state.fences;
            catalog = state.catalog;
            auditLog = state.auditLog;
            workers = state.workers;
            partialCommands = state.partialCommands;
            missingSecondsByBlob = state.missingSecondsByBlob;
            access = state.access;
            sweeps = state.sweeps;
        }
    }
}
