package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.server.access.Caller;
import java.nio.charset.StandardCharsets;

/** What every request that creates a run checks and computes. */
final class SubmissionChecks {
    private static final int MAX_REQUEST_ID_LENGTH = 200;

    private SubmissionChecks() {}

    static void checkRequestId(String requestId) {
        if (requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
            throw new InvalidInputException(
                    "request_id has " + requestId.length() + " characters, expected 1.." + MAX_REQUEST_ID_LENGTH);
        }
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(requestId)) {
            throw new InvalidInputException("request_id has an unpaired surrogate, expected valid Unicode text");
        }
    }

    /** Without this check, a repetition of another user's request could give that user's run an archive. */
    static void checkRequester(Caller caller, RunRecord run) {
        caller.checkRepeatedRequest(
                run.submission().requestId(), run.submission().labels().owner());
    }

    static void checkCapacity(ClusterGateway cluster, ClusterState state, String owner) {
        checkQueueSize(state, owner);
        HistoryHeap.checkCapacity(
                state.catalog(),
                cluster.queryService(service -> service.getBlobCatalog().estimateHeapBytes()),
                Runtime.getRuntime().maxMemory());
    }

    /** One owner may take half of the space that the other owners' runs leave, so that there is always room for theirs. */
    private static void checkQueueSize(ClusterState state, String owner) {
        long ownerBytes = state.runs().stream()
                        .filter(run -> state.getLabels(run).owner().equals(owner))
                        .mapToLong(RunRecord::estimateSizeBytes)
                        .sum()
                + state.sweeps().stream()
                        .filter(sweep -> sweep.labels().owner().equals(owner))
                        .mapToLong(SweepRecord::estimateSizeBytes)
                        .sum();
        if (ownerBytes > ClusterState.MAX_SIZE_BYTES_AT_SUBMISSION - state.estimateSizeBytes()) {
            throw new ConflictResponse(
                    "The runs of owner '" + owner + "' occupy " + (ownerBytes >> 20)
                            + " MiB of the commit log, which is more than remains free. Wait for runs to end, cancel some, or delete sweeps");
        }
    }

    /** Includes unreachable workers, so that an outage does not reduce the number of replicas of a new run. */
    static int countMachines(ClusterGateway cluster, ClusterState state) {
        return (int) cluster.queryService(ClusterService::getWorkers).stream()
                .map(WorkerView::identity)
                .filter(worker -> !state.drainedWorkerNames().contains(worker.name()))
                .map(NodeIdentity::machine)
                .distinct()
                .count();
    }
}
