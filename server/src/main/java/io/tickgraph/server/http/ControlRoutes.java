package io.tickgraph.server.http;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.tickgraph.protocol.state.AuditEntry;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.AuditStatus;
import io.tickgraph.server.api.PriorityRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that change an existing run, and the audit log of them. */
final class ControlRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlRoutes.class);

    private final ClusterGateway cluster;
    private final RunRepository runs;

    ControlRoutes(ClusterGateway cluster, RunRepository runs) {
        this.cluster = cluster;
        this.runs = runs;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.post(Requests.RUN_PATH + "/pause", Access.RUN_OWNER, context -> setPaused(context, true));
        routes.post(Requests.RUN_PATH + "/resume", Access.RUN_OWNER, context -> setPaused(context, false));
        routes.post(
                Requests.RUN_PATH + "/cancel",
                Access.RUN_OWNER,
                context -> changeRun(context, "cancel", Command.CancelRun::new, _ -> false));
        routes.post(Requests.RUN_PATH + "/priority", Access.RUN_OWNER, this::setPriority);
        routes.delete(Requests.RUN_PATH, Access.RUN_OWNER, this::deleteRun);
        routes.get("/api/v1/audit-log", Access.READ, this::listAuditEntries);
    }

    /** A run's owner never changes and its id is never reused, so the result holds for the rest of the request. */
    void checkRunOwner(Context context, Caller caller) {
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        // A deletion can be repeated.
        if (!isDeleted(state, runId)) {
            caller.checkOwner(
                    "Run " + runId,
                    runs.requireRun(state, runId).submission().labels().owner());
        }
    }

    private static boolean isDeleted(ClusterState state, long runId) {
        return runId > 0 && runId < state.nextRunId() && !RunRepository.containsRun(state, runId);
    }

    private void setPaused(Context context, boolean isPaused) {
        changeRun(
                context,
                isPaused ? "pause" : "resume",
                runId -> new Command.SetPaused(runId, isPaused),
                run -> run.lifecycle().isPausedByUser() == isPaused);
    }

    /** Also checks that the caller may use it. */
    static Priority parsePriority(Context context) throws IOException {
        Priority priority = Priority.parseName(Requests.requireKey(
                "priority", Requests.parseBody(context, PriorityRequest.class).priority()));
        Caller.getFrom(context).checkPriority(priority);
        return priority;
    }

    private void setPriority(Context context) throws IOException {
        Priority priority = parsePriority(context);
        changeRun(
                context,
                "priority " + priority.formatName(),
                runId -> new Command.SetPriority(runId, priority),
                run -> run.submission().labels().priority() == priority);
    }

    /** Responds with the new status. A run that has ended is unchanged. */
    private void changeRun(
            Context context, String action, Function<Long, Command> createCommand, Predicate<RunRecord> isApplied) {
        long runId = Requests.parseRunId(context);
        ClusterState result = proposeAudited(context, action, createCommand.apply(runId), state -> {
            RunRecord run = runs.requireRun(state, runId);
            return run.lifecycle().phase().isTerminal() || isApplied.test(run);
        });
        context.json(RunViews.createRunDescriber(cluster, result).apply(runs.requireRun(result, runId)));
    }

    private void deleteRun(Context context) {
        long runId = Requests.parseRunId(context);
        proposeAudited(context, "delete", new Command.DeleteRun(runId), state -> isDeleted(state, runId));
        context.status(HttpStatus.NO_CONTENT);
    }

    private ClusterState proposeAudited(
            Context context, String action, Command command, Predicate<ClusterState> isApplied) {
        long runId = Requests.parseRunId(context);
        return cluster.proposeReversible(
                Requests.findClientSequence(context), FenceKey.forRun(runId), isApplied, state -> {
                    boolean deletesLostRun = command instanceof Command.DeleteRun && runs.isInMissingPage(state, runId);
                    RunLabels labels = deletesLostRun
                            ? RunLabels.NONE
                            : runs.requireRun(state, runId).submission().labels();
                    AuditEntry entry =
                            Caller.createAuditEntry(context, action, runId, labels.withSource(ScenarioSource.NONE));
                    LOGGER.info(
                            "user='{}' with tokenId={} at {} requests action='{}' for runId={} of owner='{}'",
                            entry.user(),
                            entry.tokenId(),
                            context.ip(),
                            action,
                            runId,
                            labels.owner());
                    return deletesLostRun
                            ? new Command.DeleteStoredRun(entry)
                            : runs.prependRestoration(state, runId, new Command.Audited(entry, command));
                });
    }

    private void listAuditEntries(Context context) {
        context.json(cluster.readState().auditLog().stream()
                .map(entry -> new AuditStatus(
                        Instant.ofEpochMilli(entry.epochMillis()).toString(),
                        entry.user(),
                        entry.action(),
                        entry.runId(),
                        entry.labels().name(),
                        entry.labels().owner(),
                        entry.tokenId()))
                .toList());
    }
}
