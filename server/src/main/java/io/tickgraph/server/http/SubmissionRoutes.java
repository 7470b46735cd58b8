package io.tickgraph.server.http;

import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.ArchiveRequest;
import io.tickgraph.server.api.RunEstimate;
import io.tickgraph.server.api.RunRequest;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests that configure a model: submission, fork, estimate and the recovery of a result schema. */
final class SubmissionRoutes {
    private static final long MAX_MODEL_JAR_BYTES = 64 << 20;

    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final ScenarioLoader scenarios;
    private final ClusterBlobs blobs;
    private final Engine engine;
    private final ArchiveRoutes archives;
    private final VertexIdChecker vertexIdChecker;
    private final ManifestBudget manifestBudget = new ManifestBudget();

    SubmissionRoutes(
            ClusterGateway cluster,
            RunRepository runs,
            ScenarioLoader scenarios,
            ClusterBlobs blobs,
            Engine engine,
            ArchiveRoutes archives) {
        this.archives = archives;
        this.scenarios = scenarios;
        this.cluster = cluster;
        this.runs = runs;
        this.blobs = blobs;
        this.engine = engine;
        vertexIdChecker = new VertexIdChecker(blobs);
    }

    void registerRoutes(ApiRoutes routes) {
        routes.post("/api/v1/runs", Access.WRITE, this::submitRun);
        routes.post(Requests.RUN_PATH + "/fork", Access.WRITE, this::forkRun);
        routes.post("/api/v1/estimate", Access.WRITE, this::estimateRun);
        routes.get(Requests.RUN_PATH + "/result-schema", Access.READ, this::getResultSchema);
    }

    private void submitRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        if (request.tick() != null) {
            throw new InvalidInputException("'tick' is valid only in a fork");
        }
        String graphId = Requests.requireKey("graph_id", request.graphId());
        Scenario scenario = resolveScenario(request, null);
        RunRecord run = queueRun(
                context,
                request,
                request.parseLabels(""),
                Optional.empty(),
                state -> createSpec(
                        Caller.getFrom(context),
                        GraphRoutes.requireGraph(state, graphId),
                        scenario,
                        request.modelJar(),
                        List.of(),
                        !request.vertexIdsChecked()));
        SubmissionChecks.checkRequester(Caller.getFrom(context), run);
        RepeatedRequests.checkSubmission(run.withSpec(scenarios.loadScenario(run.getSpec())), graphId, scenario);
        finishSubmission(context, request, run);
    }

    private void forkRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        long parentRunId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        // The parent of an existing fork may have been deleted, or may have become suspect.
        RunRecord run = Optional.ofNullable(request.requestId())
                .flatMap(requestId -> runs.findRunByRequest(state, requestId))
                .orElseGet(() -> scenarios.executeForkTask(
                        runs.requireRun(state, parentRunId),
                        Requests.requireKey("tick", request.tick()),
                        parent -> queueFork(context, request, parent)));
        SubmissionChecks.checkRequester(Caller.getFrom(context), run);
        Optional<RunSpec> parent = RunRepository.containsRun(state, parentRunId)
                ? Optional.of(scenarios.loadScenario(
                        runs.requireRun(state, parentRunId).getSpec()))
                : Optional.empty();
        RepeatedRequests.checkFork(
                run.withSpec(scenarios.loadSince(run.getSpec(), run.getSpec().getForkTick())),
                request,
                parentRunId,
                parent);
        finishSubmission(context, request, run);
    }

    /** {@code parent} is an argument of {@link ScenarioLoader#executeForkTask}. */
    private RunRecord queueFork(Context context, RunRequest request, RunRecord parent) {
        String graphId = parent.getSpec().graphId();
        if (request.graphId() != null && !request.graphId().equals(graphId)) {
            throw new InvalidInputException("A fork runs on the graph of its parent, " + graphId);
        }
        int tick = Requests.requireCommittedTick(parent, Requests.requireKey("tick", request.tick()));
        StoredForks.checkForkTick(parent.getSpec(), tick);
        Scenario scenario = resolveScenario(request, parent.getSpec().scenarioJson())
                .asForkOf(Scenario.parseJson(parent.getSpec().getSpecAt(tick).resolveScenarioJson()), tick);
        if (scenario.getFinalTick() < tick) {
            throw new InvalidInputException("ticks=" + scenario.getFinalTick() + " is before the fork's tick=" + tick);
        }
        RunLabels labels =
                request.parseLabels(parent.submission().labels().source().name());
        var forkPoint = new Command.ForkPoint(parent.id(), tick);
        return queueRun(context, request, labels, Optional.of(forkPoint), state -> {
            RunSpec parentSpec = parent.getSpec();
            RunSpec origin = parentSpec.getSpecAt(tick);
            if (!origin.allowsFork()) {
                throw new InvalidInputException("A lineage that started before release 0.3.0 can have only "
                        + Lineages.MAX_LISTED_ANCESTOR_COUNT + " ancestors. Fork an earlier run instead");
            }
            ScenarioLoader.checkLineageBytes(ScenarioLoader.sumListedBytes(origin), "Fork an earlier run instead");
            BlobRef modelJar = Optional.ofNullable(request.modelJar())
                    .or(parentSpec::modelJar)
                    .orElse(null);
            return createSpec(
                    Caller.getFrom(context),
                    GraphRoutes.requireGraph(state, graphId),
                    scenario,
                    modelJar,
                    origin.listLineage(),
                    true);
        });
    }

    /** Lets a client write the results of a run without a stored schema, and not execute its jar. */
    private void getResultSchema(Context context) {
        ClusterState state = cluster.readState();
        int tick = Requests.clampToInt(Requests.parseLong("tick", context.queryParam("tick")));
        RunSpec spec = scenarios.loadScenario(
                runs.requireRun(state, Requests.parseRunId(context)).getSpec().getSpecAt(tick));
        byte[] schema = spec.resultSchema();
        if (schema.length == 0) {
            GraphRecord graph = GraphRoutes.requireGraph(state, spec.graphId());
            byte[] modelJar = spec.modelJar().map(this::readModelJar).orElse(new byte[0]);
            schema = ValidatorProcess.recoverSchema(
                    new SchemaRecovery(graph.manifestJson(), spec.resolveScenarioJson(), modelJar));
        }
        context.contentType("application/octet-stream").result(schema);
    }

    private void estimateRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        GraphRecord graph =
                GraphRoutes.requireGraph(cluster.readState(), Requests.requireKey("graph_id", request.graphId()));
        RunSpec spec = createSpec(
                Caller.getFrom(context), graph, resolveScenario(request, null), request.modelJar(), List.of(), false);
        int machineCount = SubmissionChecks.countMachines(cluster, cluster.readState());
        context.json(manifestBudget.executeTask(graph, () -> RunEstimate.create(graph, spec, machineCount)));
    }

    private void finishSubmission(Context context, RunRequest request, RunRecord run) {
        if (request.archive() != null) {
            archives.attachArchive(context, run, request.archive());
        }
        ClusterState state = cluster.readState();
        context.json(RunViews.createRunDescriber(cluster, state).apply(runs.requireRun(state, run.id())));
    }

    /** Returns the run with the request's id, after creating it if there is none. */
    private RunRecord queueRun(
            Context context,
            RunRequest request,
            RunLabels requestedLabels,
            Optional<Command.ForkPoint> forkPoint,
            Function<ClusterState, RunSpec> createSpec) {
        Caller caller = Caller.getFrom(context);
        RunLabels labels = caller.authorizeLabels(requestedLabels);
        String requestId = Objects.requireNonNullElseGet(
                request.requestId(), () -> UUID.randomUUID().toString());
        SubmissionChecks.checkRequestId(requestId);
        ArchiveRequest archive = request.archive();
        if (archive != null) {
            archives.checkForNewRun(caller, requestId, archive);
        }
        // Validation can take seconds, so it is not repeated with the proposal.
        Map<String, RunSpec> specsByRequestId = new HashMap<>();
        ClusterState result = cluster.proposeFenced(
                Requests.findClientSequence(context),
                FenceKey.forRequest(requestId),
                state -> runs.findRunByRequest(state, requestId).isPresent(),
                state -> {
                    SubmissionChecks.checkCapacity(cluster, state, labels.owner());
                    RunSpec spec = specsByRequestId.computeIfAbsent(requestId, _ -> createSpec.apply(state));
                    GraphRoutes.requireGraph(state, spec.graphId());
                    forkPoint.ifPresent(point ->
                            Requests.requireCommittedTick(runs.requireRun(state, point.parentRunId()), point.tick()));
                    spec.modelJar().map(List::of).ifPresent(blobs::replicateBlobs);
                    Command command = new Command.Fenced(
                            state.sequence(),
                            new Command.SubmitRun(
                                    requestId,
                                    System.currentTimeMillis(),
                                    spec,
                                    SubmissionChecks.countMachines(cluster, state),
                                    forkPoint,
                                    labels),
                            spec.modelJar().map(FenceKey::forBlob).stream().toList());
                    return forkPoint
                            .map(point -> runs.prependRestoration(state, point.parentRunId(), command))
                            .orElse(command);
                });
        return runs.findRunByRequest(result, requestId).orElseThrow();
    }

    static Scenario resolveScenario(RunRequest request, @Nullable String defaultJson) {
        String toml = request.scenarioToml();
        String json = request.scenarioJson() == null && toml == null ? defaultJson : request.scenarioJson();
        List<String> overrides = request.parseOverrides();
        if (toml != null && json == null) {
            // Without a base directory, the scenario cannot refer to a file of this machine.
            return Scenario.parseToml(toml, "scenario_toml", null, overrides);
        }
        if (json != null && toml == null) {
            return Scenario.parseJson(json).asNewRun().withOverrides(overrides);
        }
        throw new InvalidInputException("The request must have either 'scenario_toml' or 'scenario_json'");
    }

    private RunSpec createSpec(
            Caller caller,
            GraphRecord graph,
            Scenario scenario,
            @Nullable BlobRef modelJar,
            List<RunSpec> ancestors,
            boolean checksVertexIds) {
        Map<String, byte[]> jars = new HashMap<>();
        Stream.concat(Stream.ofNullable(modelJar), ancestors.stream().flatMap(spec -> spec.modelJar().stream()))
                .distinct()
                .forEach(jar -> {
                    caller.checkJars();
                    jars.put(jar.sha256(), readModelJar(jar));
                });
        var validator = new ModelValidator(
                graph,
                scenario.toJson(),
                ancestors.stream()
                        .limit(Lineages.isListed(ancestors.size()) ? ancestors.size() : 1)
                        .map(RunSpec::resolveScenarioJson)
                        .toList(),
                jars,
                Set.of());
        ModelValidator.Result result = manifestBudget.executeTask(graph, () -> validator.validateModel(engine));
        Set<Long> absentIds = checksVertexIds && !result.requiredVertexIds().isEmpty()
                ? vertexIdChecker.findAbsentIds(result.requiredVertexIds(), graph)
                : Set.of();
        // Only the model can name the key of an absent id, so the error comes from a second validation.
        return (absentIds.isEmpty()
                        ? result
                        : manifestBudget.executeTask(
                                graph,
                                () -> validator.withAbsentVertexIds(absentIds).validateModel(engine)))
                .spec();
    }

    private byte[] readModelJar(BlobRef modelJar) {
        if (modelJar.sizeBytes() > MAX_MODEL_JAR_BYTES) {
            throw new ContentTooLargeResponse(
                    "model_jar has " + modelJar.sizeBytes() + " bytes, the limit is " + MAX_MODEL_JAR_BYTES);
        }
        return blobs.readBlob(modelJar);
    }
}
