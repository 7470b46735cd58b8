package io.tickgraph.server.http;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.state.Sweeps;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.SweepStatus;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Predicate;

/** The requests that list, change and delete sweeps. */
record SweepRoutes(ClusterGateway cluster) {
    static final String SWEEPS_PATH = "/api/v1/sweeps";
    private static final String SWEEP_PATH = SWEEPS_PATH + "/{sweep}";

    void registerRoutes(ApiRoutes routes) {
        routes.get(SWEEPS_PATH, Access.READ, this::listSweeps);
        routes.get(SWEEP_PATH, Access.READ, this::getSweep);
        routes.post(SWEEP_PATH + "/cancel", Access.WRITE, this::cancelSweep);
        routes.post(SWEEP_PATH + "/priority", Access.WRITE, this::setPriority);
        routes.delete(SWEEP_PATH, Access.WRITE, this::deleteSweep);
    }

    static SweepRecord requireSweep(ClusterState state, long sweepId) {
        return Sweeps.findSweep(state, sweepId)
                .orElseThrow(() -> new NotFoundResponse("Sweep " + sweepId + " does not exist"));
    }

    static SweepStatus describeSweep(ClusterState state, SweepRecord sweep) {
        return SweepStatus.describeSweep(sweep, state.sequence(), Long.MAX_VALUE);
    }

    private void listSweeps(Context context) {
        ClusterState state = cluster.readState();
        context.json(state.sweeps().stream()
                .map(sweep -> describeSweep(state, sweep))
                .toList());
    }

    private void getSweep(Context context) {
        ClusterState state = cluster.readState();
        context.json(SweepStatus.describeSweep(
                requireSweep(state, parseSweepId(context)),
                state.sequence(),
                Requests.findQueryLong(context, "changed_after").orElse(Long.MAX_VALUE)));
    }

    private void cancelSweep(Context context) {
        respondWithStatus(
                context,
                proposeAudited(
                        context,
                        "cancel",
                        sweep -> new SweepChange.Fail(
                                sweep.id(), sweep.session(), new SweepRecord.Failure(0, "Cancelled by the user")),
                        state -> describeSweep(state, requireSweep(state, parseSweepId(context)))
                                .state()
                                .isTerminal()));
    }

    private void setPriority(Context context) throws IOException {
        Priority priority = ControlRoutes.parsePriority(context);
        respondWithStatus(
                context,
                proposeAudited(
                        context,
                        "priority " + priority.formatName(),
                        sweep -> new SweepChange.SetPriority(sweep.id(), priority),
                        state -> requireSweep(state, parseSweepId(context))
                                        .labels()
                                        .priority()
                                == priority));
    }

    private void deleteSweep(Context context) {
        long sweepId = parseSweepId(context);
        proposeAudited(
                context,
                "delete",
                _ -> new SweepChange.Delete(sweepId),
                state -> sweepId > 0
                        && sweepId < state.nextRunId()
                        && !RunRepository.containsRun(state, sweepId)
                        && Sweeps.findSweep(state, sweepId).isEmpty());
        context.status(HttpStatus.NO_CONTENT);
    }

    private void respondWithStatus(Context context, ClusterState state) {
        context.json(describeSweep(state, requireSweep(state, parseSweepId(context))));
    }

    private ClusterState proposeAudited(
            Context context,
            String action,
            Function<SweepRecord, SweepChange> createChange,
            Predicate<ClusterState> isApplied) {
        long sweepId = parseSweepId(context);
        return cluster.proposeReversible(
                Requests.findClientSequence(context),
                FenceKey.forRun(sweepId),
                state -> {
                    Sweeps.findSweep(state, sweepId)
                            .ifPresent(sweep -> Caller.getFrom(context)
                                    .checkOwner(
                                            "Sweep " + sweepId, sweep.labels().owner()));
                    return isApplied.test(state);
                },
                state -> {
                    SweepRecord sweep = requireSweep(state, sweepId);
                    return new Command.Audited(
                            Caller.createAuditEntry(context, action, sweepId, sweep.labels()),
                            new Command.ChangeSweep(createChange.apply(sweep)));
                });
    }

    private static long parseSweepId(Context context) {
        return Requests.parseLong("sweep", context.pathParam("sweep"));
    }
}
