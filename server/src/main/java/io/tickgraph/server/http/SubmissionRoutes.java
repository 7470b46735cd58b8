package io.tickgraph.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.server.api.RunEstimate;
import io.tickgraph.server.api.RunRequest;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
    private static final int MAX_REQUEST_ID_LENGTH = 200;
    private static final long MAX_MODEL_JAR_BYTES = 64 << 20;

    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final ClusterBlobs blobs;
    private final Engine engine;
    private final VertexIdChecker vertexIdChecker;
    private final ManifestBudget manifestBudget = new ManifestBudget();

    SubmissionRoutes(ClusterGateway cluster, RunRepository runs, ClusterBlobs blobs, Engine engine) {
        this.cluster = cluster;
        this.runs = runs;
        this.blobs = blobs;
        this.engine = engine;
        vertexIdChecker = new VertexIdChecker(blobs);
    }

    void registerRoutes(RoutesConfig routes) {
        routes.post("/api/v1/runs", this::submitRun);
        routes.post(Requests.RUN_PATH + "/fork", this::forkRun);
        routes.post("/api/v1/estimate", this::estimateRun);
        routes.get(Requests.RUN_PATH + "/result-schema", this::getResultSchema);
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
                        GraphRoutes.requireGraph(state, graphId),
                        scenario,
                        request.modelJar(),
                        List.of(),
                        !request.vertexIdsChecked()));
        RepeatedRequests.checkSubmission(run, graphId, scenario);
        context.json(describeRun(run.id()));
    }

    private void forkRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        long parentRunId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        // The parent of an existing fork may have been deleted, or may have become suspect.
        RunRecord run = Optional.ofNullable(request.requestId())
                .flatMap(requestId -> runs.findRunByRequest(state, requestId))
                .orElseGet(() -> queueFork(context, request, runs.requireRun(state, parentRunId)));
        Optional<RunRecord> parent = RunRepository.containsRun(state, parentRunId)
                ? Optional.of(runs.requireRun(state, parentRunId))
                : Optional.empty();
        RepeatedRequests.checkFork(run, request, parentRunId, parent);
        context.json(describeRun(run.id()));
    }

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
            RunSpec parentSpec = runs.requireRun(state, parent.id()).getSpec();
            List<RunSpec> ancestors = parentSpec.getSpecAt(tick).listLineage();
            if (ancestors.size() > RunSpec.MAX_ANCESTOR_COUNT) {
                throw new InvalidInputException("The fork would have " + ancestors.size() + " ancestors, the limit is "
                        + RunSpec.MAX_ANCESTOR_COUNT + ". Fork an earlier run instead");
            }
            BlobRef modelJar = Optional.ofNullable(request.modelJar())
                    .or(parentSpec::modelJar)
                    .orElse(null);
            return createSpec(GraphRoutes.requireGraph(state, graphId), scenario, modelJar, ancestors, true);
        });
    }

    /** Lets a client write the results of a run without a stored schema, and not execute its jar. */
    private void getResultSchema(Context context) {
        ClusterState state = cluster.readState();
        int tick = Requests.clampToInt(Requests.parseLong("tick", context.queryParam("tick")));
        RunSpec spec =
                runs.requireRun(state, Requests.parseRunId(context)).getSpec().getSpecAt(tick);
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
        RunSpec spec = createSpec(graph, resolveScenario(request, null), request.modelJar(), List.of(), false);
        int machineCount = countMachines(cluster.readState());
        context.json(manifestBudget.executeTask(graph, () -> RunEstimate.create(graph, spec, machineCount)));
    }

    private RunStatus describeRun(long runId) {
        ClusterState state = cluster.readState();
        return RunViews.createRunDescriber(cluster, state).apply(runs.requireRun(state, runId));
    }

    /** Returns the run with the request's id, after creating it if there is none. */
    private RunRecord queueRun(
            Context context,
            RunRequest request,
            RunLabels labels,
            Optional<Command.ForkPoint> forkPoint,
            Function<ClusterState, RunSpec> createSpec) {
        String requestId = Objects.requireNonNullElseGet(
                request.requestId(), () -> UUID.randomUUID().toString());
        if (requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
            throw new InvalidInputException(
                    "request_id has " + requestId.length() + " characters, expected 1.." + MAX_REQUEST_ID_LENGTH);
        }
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(requestId)) {
            throw new InvalidInputException("request_id has an unpaired surrogate, expected valid Unicode text");
        }
        // Validation can take seconds, so it is not repeated with the proposal.
        Map<String, RunSpec> specsByRequestId = new HashMap<>();
        ClusterState result = cluster.proposeFenced(
                Requests.findClientSequence(context),
                FenceKey.forRequest(requestId),
                state -> runs.findRunByRequest(state, requestId).isPresent(),
                state -> {
                    checkQueueSize(state, labels.owner());
                    HistoryHeap.checkCapacity(
                            state.catalog(),
                            cluster.queryService(
                                    service -> service.getBlobCatalog().countBlobs()),
                            Runtime.getRuntime().maxMemory());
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
                                    countMachines(state),
                                    forkPoint,
                                    labels),
                            spec.modelJar().map(FenceKey::forBlob).stream().toList());
                    return forkPoint
                            .map(point -> runs.prependRestoration(state, point.parentRunId(), command))
                            .orElse(command);
                });
        return runs.findRunByRequest(result, requestId).orElseThrow();
    }

    /** One owner may take half of the space that the other owners' runs leave, so that there is always room for theirs. */
    private static void checkQueueSize(ClusterState state, String owner) {
        long ownerBytes = state.runs().stream()
                .filter(run -> state.getLabels(run).owner().equals(owner))
                .mapToLong(RunRecord::estimateSizeBytes)
                .sum();
        if (ownerBytes > ClusterState.MAX_SIZE_BYTES_AT_SUBMISSION - state.estimateSizeBytes()) {
            throw new ConflictResponse("The runs of owner '" + owner + "' occupy " + (ownerBytes >> 20)
                    + " MiB of the commit log, which is more than remains free. Wait for runs to end, or cancel some."
                    + " An ended run whose record exceeds 64 MiB stays in the commit log until it is deleted");
        }
    }

    /** Includes unreachable workers, so that an outage does not reduce the number of replicas of a new run. */
    private int countMachines(ClusterState state) {
        return (int) cluster.queryService(ClusterService::getWorkers).stream()
                .map(WorkerView::identity)
                .filter(worker -> !state.drainedWorkerNames().contains(worker.name()))
                .map(NodeIdentity::machine)
                .distinct()
                .count();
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
            GraphRecord graph,
            Scenario scenario,
            @Nullable BlobRef modelJar,
            List<RunSpec> ancestors,
            boolean checksVertexIds) {
        Map<String, byte[]> jars = new HashMap<>();
        Stream.concat(Stream.ofNullable(modelJar), ancestors.stream().flatMap(spec -> spec.modelJar().stream()))
                .distinct()
                .forEach(jar -> jars.put(jar.sha256(), readModelJar(jar)));
        var validator = new ModelValidator(
                graph,
                scenario.toJson(),
                ancestors.stream().map(RunSpec::resolveScenarioJson).toList(),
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
