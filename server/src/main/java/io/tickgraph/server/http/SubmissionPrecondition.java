package io.tickgraph.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.PreconditionFailedResponse;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.server.api.RunStatus;

/**
 * Refuses a request about a run unless that has the {@code request_id} and {@code submitted_at} of the query, if any. A
 * cluster that is restored from a backup assigns the ids of the later runs again.
 */
record SubmissionPrecondition(ClusterGateway cluster, RunRepository runs) {
    void registerRoutes(RoutesConfig routes) {
        routes.before(Requests.RUN_PATH, this::checkRequest);
        routes.before(Requests.RUN_PATH + "/*", this::checkRequest);
    }

    private void checkRequest(Context context) {
        String requestId = context.queryParam("request_id");
        String submittedAt = context.queryParam("submitted_at");
        if (requestId == null && submittedAt == null) {
            return;
        }
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        if (runId >= state.nextRunId()) {
            // Another run could get the id before the route reads the state.
            throw Requests.createRunNotFound(Long.toString(runId));
        }
        // A deletion or a fork can be repeated after the run's deletion, and a run in a lost page can be deleted.
        if (!RunRepository.containsRun(state, runId) || runs.isInMissingPage(state, runId)) {
            return;
        }
        Submission submission = runs.requireRun(state, runId).submission();
        if ((requestId != null && !requestId.equals(submission.requestId()))
                || (submittedAt != null && !submittedAt.equals(RunViews.formatSubmissionTime(submission)))) {
            throw new PreconditionFailedResponse(RunStatus.describeReusedId(runId));
        }
    }
}
