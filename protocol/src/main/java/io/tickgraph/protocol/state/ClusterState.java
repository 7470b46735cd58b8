package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * The state of the commit log. Immutable.
 *
 * @param sequence the number of commands applied
 * @param deletionSequence the sequence of the last deletion, pause, resumption or drain
 * @param nextRunId every lower id belongs to a run that exists or was deleted
 * @param runs ascending by id, including internal runs
 */
public record ClusterState(
        long sequence,
        long deletionSequence,
        long nextRunId,
        List<GraphRecord> graphs,
        List<RunRecord> runs,
        List<String> drainedWorkerNames) {
    public static final ClusterState INITIAL = new ClusterState(0, 0, 1, List.of(), List.of(), List.of());

    /** Above this size, runs pause. Coordinators hold the state on the heap and send it in a frame of at most 1 GiB. */
    public static final long MAX_SIZE_BYTES = 384L << 20;

    /** Leaves room for the runs that are already submitted. */
    public static final long MAX_SIZE_BYTES_AT_SUBMISSION = 256L << 20;

    /** Returns the approximate encoded size of the runs. */
    public long estimateSizeBytes() {
        return runs.stream().mapToLong(RunRecord::estimateSizeBytes).sum();
    }

    public Optional<GraphRecord> findGraph(String graphId) {
        return graphs.stream().filter(graph -> graph.id().equals(graphId)).findFirst();
    }

    public Optional<RunRecord> findRun(long runId) {
        return runs.reversed().stream().filter(run -> run.id() == runId).findFirst();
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

    public List<RunRecord> getLiveRuns() {
        return runs.stream().filter(run -> run.lifecycle().isLive()).toList();
    }

    /** Returns whether a recomputation is, or at any time may have to be, verified against the history of {@code run}. */
    public boolean needsResidentHistory(RunRecord run) {
        return !run.lifecycle().isRetired() || !getRecomputations(run.id()).isEmpty();
    }

    /** Returns whether {@code run} is a recomputation that cannot start until the history of its target is restored. */
    public boolean isAwaitingHistory(RunRecord run) {
        return run.submission()
                .recomputation()
                .flatMap(purpose -> findRun(purpose.targetRunId()))
                .flatMap(target -> target.progress().history().findLastSegment())
                .isPresent();
    }

    public List<BlobRef> getHistoryBlobs() {
        return runs.stream()
                .flatMap(run -> run.progress().history().storedSegments().stream())
                .map(TickHistory.Segment::blob)
                .toList();
    }

    /** Returns the referenced blobs that cannot be recomputed: graphs, histories and model jars. */
    public List<List<BlobRef>> getInputBlobGroups() {
        var groups = new LinkedHashSet<List<BlobRef>>();
        graphs.forEach(graph -> groups.add(graph.shards()));
        getHistoryBlobs().forEach(blob -> groups.add(List.of(blob)));
        for (RunRecord run : runs) {
            for (RunSpec spec : run.getSpec().listLineage()) {
                spec.modelJar().ifPresent(jar -> groups.add(List.of(jar)));
            }
        }
        return List.copyOf(groups);
    }

    /** Returns the referenced blobs that can be recomputed: snapshots and output parts. */
    public List<List<BlobRef>> getDerivedBlobGroups() {
        var groups = new ArrayList<List<BlobRef>>();
        for (RunRecord run : runs) {
            run.archive().snapshots().forEach(snapshot -> groups.add(snapshot.shards()));
            groups.add(run.archive().outputParts().stream()
                    .map(Archive.OutputPart::blob)
                    .toList());
        }
        groups.removeIf(List::isEmpty);
        return groups;
    }

    /** Replaces the run with the same id, or appends a new one. */
    ClusterState putRun(RunRecord run) {
        var newRuns = new ArrayList<>(runs);
        if (run.id() == nextRunId) {
            newRuns.add(run);
        } else {
            newRuns.replaceAll(other -> other.id() == run.id() ? run : other);
        }
        return new ClusterState(
                sequence, deletionSequence, Math.max(nextRunId, run.id() + 1), graphs, newRuns, drainedWorkerNames);
    }

    /** Removes a run, and the recomputations that serve it directly or indirectly. */
    ClusterState removeRun(long runId) {
        var state = new ClusterState(
                sequence,
                deletionSequence,
                nextRunId,
                graphs,
                runs.stream().filter(run -> run.id() != runId).toList(),
                drainedWorkerNames);
        for (RunRecord recomputation : getRecomputations(runId)) {
            state = state.removeRun(recomputation.id());
        }
        return state;
    }

    ClusterState withGraphs(List<GraphRecord> value) {
        return new ClusterState(sequence, deletionSequence, nextRunId, value, runs, drainedWorkerNames);
    }

    ClusterState withDrainedWorkers(List<String> value) {
        return new ClusterState(sequence, deletionSequence, nextRunId, graphs, runs, value);
    }

    ClusterState advanceFence() {
        return new ClusterState(sequence, sequence, nextRunId, graphs, runs, drainedWorkerNames);
    }

    ClusterState incrementSequence() {
        return new ClusterState(sequence + 1, deletionSequence, nextRunId, graphs, runs, drainedWorkerNames);
    }
}
