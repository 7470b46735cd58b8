package io.tickgraph.server.http;

import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.RunInputs;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** The status and the history of existing runs. */
final class RunRoutes {
    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final ScenarioLoader scenarios;
    private final ClusterBlobs blobs;
    private final FailureTranslator failures;
    private final Engine engine;

    RunRoutes(ClusterGateway cluster, RunRepository runs, ScenarioLoader scenarios, ClusterBlobs blobs, Engine engine) {
        this.scenarios = scenarios;
        this.blobs = blobs;
        failures = new FailureTranslator(blobs);
        this.cluster = cluster;
        this.runs = runs;
        this.engine = engine;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.get("/api/v1/runs", Access.READ, this::listRuns);
        routes.get(Requests.RUN_PATH, Access.READ, this::getRun);
        routes.get(Requests.RUN_PATH + "/inputs", Access.READ, this::getInputs);
        registerView(routes, "/calendar", run -> RunViews.describeCalendar(scenarios.loadScenario(run.getSpec())));
        registerView(
                routes,
                "/counter-names",
                run -> engine.decodeGlobalPlan(
                                scenarios.loadScenario(run.getSpec()).globalPlan())
                        .getCounterNames());
        registerView(routes, "/shards", RunViews::describeShards);
        routes.get(Requests.RUN_PATH + "/events", Access.READ, this::listEvents);
        registerView(routes, "/timings", run -> run.activity().timings());
        routes.get(Requests.RUN_PATH + "/tick-times", Access.READ, this::listTickTimes);
        routes.get(Requests.RUN_PATH + "/ticks", Access.READ, this::listTicks);
        routes.post(Requests.RUN_PATH + "/shards/{shard}/bit-flip", Access.ADMINISTRATOR, this::injectBitFlip);
    }

    private void registerView(ApiRoutes routes, String suffix, Function<RunRecord, Object> view) {
        routes.get(Requests.RUN_PATH + suffix, Access.READ, context -> context.json(view.apply(readRun(context))));
    }

    private RunRecord readRun(Context context) {
        long runId = Requests.parseRunId(context);
        return runs.requireRun(cluster.readState(), runId);
    }

    /** Streams the scenarios, so that concurrent requests do not each hold a copy. */
    private void getInputs(Context context) throws IOException {
        RunInputs inputs = scenarios.describeInputs(readRun(context));
        ApiJson.MAPPER.writeValue(
                context.contentType(ContentType.APPLICATION_JSON).outputStream(), inputs);
    }

    private void listRuns(Context context) {
        ClusterState state = cluster.readState();
        context.json(runs.listStatuses(state, RunViews.createRunDescriber(cluster, state)).stream()
                .map(status -> failures.translateStatus(status, state))
                .toList());
    }

    private void getRun(Context context) {
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        context.json(failures.translateStatus(
                RunViews.createRunDescriber(cluster, state).apply(runs.requireRun(state, runId)), state));
    }

    private void listEvents(Context context) {
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        RunRecord run = runs.requireRun(state, runId);
        context.json(RunViews.describeEvents(run, readEvents(run)).stream()
                .map(event -> event.withDetail(
                        failures.translateMessage(event.detail(), run.getSpec().graphId(), state)))
                .toList());
    }

    private void listTickTimes(Context context) {
        long runId = readRun(context).id();
        long firstTick = Requests.findQueryLong(context, "from").orElse(0);
        context.json(cluster.queryService(service -> service.listTickTimes(runId, firstTick)));
    }

    private void listTicks(Context context) throws IOException {
        int fromTick =
                Requests.clampToInt(Requests.findQueryLong(context, "from").orElse(0));
        int toTick = Requests.clampToInt(Requests.findQueryLong(context, "to").orElse(Long.MAX_VALUE));
        RunRecord run = readRun(context);
        TickHistory history = run.getHistory();
        int lastTick = Math.min(toTick, run.getLastTrustedTick());
        for (TickHistory.Segment segment : history.listSegments(fromTick, lastTick)) {
            blobs.openBlob(segment.blob()).close(); // An error status is possible only before the body starts.
        }
        Function<TickSummary, CommittedTick> describeTick = RunViews.createTickDescriber(
                scenarios.loadSchemas(run.getSpec().getSpecAt(lastTick), fromTick), engine);
        // The array is closed only on success, so that a client cannot take a part of it for the whole.
        SequenceWriter writer = ApiJson.MAPPER
                .writer()
                .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                .writeValuesAsArray(
                        context.contentType(ContentType.APPLICATION_JSON).outputStream());
        for (Iterator<TickSummary> ticks = history.streamRange(fromTick, lastTick, this::readSegment)
                        .iterator();
                ticks.hasNext(); ) {
            writer.write(describeTick.apply(ticks.next()));
        }
        writer.close();
    }

    /** Format version 1 stored the events of a finished run with its ticks. */
    private List<RunEvent> readEvents(RunRecord run) {
        return run.progress()
                .history()
                .findLastSegment()
                .filter(segment -> segment.runId() == run.id()
                        && run.lifecycle().isRetired()
                        && run.activity().events().isEmpty())
                .map(segment -> readSegment(segment).events())
                .orElse(run.activity().events());
    }

    private HistoryFile readSegment(TickHistory.Segment segment) {
        return HistoryFile.decode(blobs.readBlob(segment.blob()));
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
}
