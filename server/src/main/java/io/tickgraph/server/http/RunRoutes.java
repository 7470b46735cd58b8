package io.tickgraph.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.TickHistory;
import java.util.List;
import java.util.function.Function;

/** Status and control of existing runs. */
final class RunRoutes {
    private final ClusterGateway cluster;
    private final ClusterBlobs blobs;
    private final Engine engine;

    RunRoutes(ClusterGateway cluster, ClusterBlobs blobs, Engine engine) {
        this.blobs = blobs;
        this.cluster = cluster;
        this.engine = engine;
    }

    void registerRoutes(RoutesConfig routes) {
        routes.get("/api/v1/runs", this::listRuns);
        routes.get(Requests.RUN_PATH, this::getRun);
        registerView(routes, "/inputs", RunViews::describeInputs);
        registerView(routes, "/shards", RunViews::describeShards);
        registerView(routes, "/events", run -> RunViews.describeEvents(readEvents(run)));
        registerView(routes, "/timings", run -> run.activity().timings());
        routes.get(Requests.RUN_PATH + "/tick-times", this::listTickTimes);
        routes.get(Requests.RUN_PATH + "/ticks", this::listTicks);
        routes.post(Requests.RUN_PATH + "/pause", context -> setPaused(context, true));
        routes.post(Requests.RUN_PATH + "/resume", context -> setPaused(context, false));
        routes.post(Requests.RUN_PATH + "/cancel", this::cancelRun);
        routes.delete(Requests.RUN_PATH, this::deleteRun);
        routes.post(Requests.RUN_PATH + "/shards/{shard}/bit-flip", this::injectBitFlip);
    }

    private void registerView(RoutesConfig routes, String suffix, Function<RunRecord, Object> view) {
        routes.get(Requests.RUN_PATH + suffix, context -> context.json(view.apply(readRun(context))));
    }

    private RunRecord readRun(Context context) {
        long runId = Requests.parseRunId(context);
        return Requests.requireRun(cluster.readState(), runId);
    }

    private void listRuns(Context context) {
        ClusterState state = cluster.readState();
        context.json(RunViews.listVisibleRuns(state).stream()
                .map(run -> RunViews.describeRun(run, state))
                .toList());
    }

    private void getRun(Context context) {
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        context.json(RunViews.describeRun(Requests.requireRun(state, runId), state));
    }

    private void listTickTimes(Context context) {
        long runId = readRun(context).id();
        long firstTick = Requests.findQueryLong(context, "from").orElse(0);
        context.json(cluster.queryService(service -> service.listTickTimes(runId, firstTick)));
    }

    private void listTicks(Context context) {
        int fromTick =
                Requests.clampToInt(Requests.findQueryLong(context, "from").orElse(0));
        int toTick = Requests.clampToInt(Requests.findQueryLong(context, "to").orElse(Long.MAX_VALUE));
        RunRecord run = readRun(context);
        TickHistory history = run.progress().history();
        while (history.getFirstResidentTick() > Math.max(0, fromTick)) {
            history = history.restoreLastSegment(
                    readSegment(history.storedSegments().getLast()));
        }
        context.writeJsonStream(RunViews.streamTicks(run, history, engine, fromTick, toTick));
    }

    private List<RunEvent> readEvents(RunRecord run) {
        return run.progress()
                .history()
                .findLastSegment()
                .filter(segment -> segment.runId() == run.id())
                .map(segment -> readSegment(segment).events())
                .orElse(run.activity().events());
    }

    private HistoryFile readSegment(TickHistory.Segment segment) {
        return HistoryFile.decode(blobs.readBlob(segment.blob()));
    }

    private void setPaused(Context context, boolean isPaused) {
        long runId = Requests.parseRunId(context);
        ClusterState result = cluster.proposeFenced(
                Requests.findClientSequence(context),
                FenceKey.forRun(runId),
                state -> {
                    Lifecycle lifecycle = Requests.requireRun(state, runId).lifecycle();
                    return lifecycle.phase().isTerminal() || lifecycle.isPausedByUser() == isPaused;
                },
                _ -> new Command.SetPaused(runId, isPaused));
        context.json(RunViews.describeRun(Requests.requireRun(result, runId)));
    }

    private void cancelRun(Context context) {
        long runId = readRun(context).id();
        context.json(
                RunViews.describeRun(Requests.requireRun(cluster.proposeCommand(new Command.CancelRun(runId)), runId)));
    }

    private void injectBitFlip(Context context) {
        RunRecord run = readRun(context);
        long shard = Requests.parseLong("shard", context.pathParam("shard"));
        long bitIndex = Requests.findQueryLong(context, "bit").orElse(0);
        if (shard < 0 || shard >= run.getSpec().getShardCount() || bitIndex < 0) {
            throw new InvalidInputException("Expected 0 <= shard < "
                    + run.getSpec().getShardCount() + " and bit >= 0, found shard=" + shard + " and bit=" + bitIndex);
        }
        context.status(cluster.<HttpStatus>queryService(service -> {
            service.injectBitFlip(run.id(), (int) shard, bitIndex);
            return HttpStatus.ACCEPTED;
        }));
    }

    private void deleteRun(Context context) {
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        boolean isDeleted =
                runId > 0 && runId < state.nextRunId() && state.findRun(runId).isEmpty();
        if (!isDeleted) {
            cluster.proposeCommand(
                    new Command.DeleteRun(Requests.requireRun(state, runId).id()));
        }
        context.status(HttpStatus.NO_CONTENT);
    }
}
