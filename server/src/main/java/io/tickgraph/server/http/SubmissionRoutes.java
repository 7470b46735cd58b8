package io.tickgraph.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.server.api.RunEstimate;
import io.tickgraph.server.api.RunRequest;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The requests that validate a scenario: submission, fork and estimate. */
final class SubmissionRoutes {
    private static final int MAX_REQUEST_ID_LENGTH = 200;
    private static final long MAX_MODEL_JAR_BYTES = 64 << 20;

    private final ClusterGateway cluster;
    private final ClusterBlobs blobs;
    private final Engine engine;
    private final VertexIdChecker vertexIdChecker;

    SubmissionRoutes(ClusterGateway cluster, ClusterBlobs blobs, Engine engine) {
        this.cluster = cluster;
        this.blobs = blobs;
        this.engine = engine;
        vertexIdChecker = new VertexIdChecker(blobs);
    }

    void registerRoutes(RoutesConfig routes) {
        routes.post("/api/v1/runs", this::submitRun);
        routes.post(Requests.RUN_PATH + "/fork", this::forkRun);
        routes.post("/api/v1/estimate", this::estimateRun);
    }

    private void submitRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        if (request.tick() != null) {
            throw new InvalidInputException("'tick' is valid only in a fork");
        }
        String graphId = Requests.requireKey("graph_id", request.graphId());
        Scenario scenario = resolveScenario(request, null);
        RunRecord run = queueRun(context, request, Optional.empty(), state -> {
            GraphRecord graph = GraphRoutes.requireGraph(state, graphId);
            byte[] modelJar = readModelJar(request.modelJar());
            if (!request.vertexIdsChecked()) {
                GraphManifest manifest = GraphManifest.parse(graph.manifestJson());
                vertexIdChecker.checkVertexIds(
                        ModelLoader.loadModel(scenario, manifest, modelJar), Set.of(), graph, manifest);
            }
            return RunSpecs.createSpec(engine, graph, scenario, modelJar);
        });
        checkSameRequest(run, graphId, scenario, -1);
        context.json(RunViews.describeRun(run));
    }

    private void forkRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        RunRecord parent = Requests.requireRun(cluster.readState(), Requests.parseRunId(context));
        String graphId = parent.getSpec().graphId();
        if (request.graphId() != null && !request.graphId().equals(graphId)) {
            throw new InvalidInputException("A fork runs on the graph of its parent, " + graphId);
        }
        int tick = Requests.requireCommittedTick(parent, Requests.requireKey("tick", request.tick()));
        Scenario scenario = resolveScenario(request, parent.getSpec().scenarioJson());
        if (scenario.getTickCount() < tick) {
            throw new InvalidInputException("ticks=" + scenario.getTickCount() + " is before the fork's tick=" + tick);
        }
        RunRecord run = queueRun(context, request, Optional.of(new Command.ForkPoint(parent.id(), tick)), state -> {
            RunSpec parentSpec = Requests.requireRun(state, parent.id()).getSpec();
            GraphRecord graph = GraphRoutes.requireGraph(state, graphId);
            GraphManifest manifest = GraphManifest.parse(graph.manifestJson());
            byte[] modelJar = readModelJar(Optional.ofNullable(request.modelJar())
                    .or(parentSpec::modelJar)
                    .orElse(null));
            ModelDefinition model = ModelLoader.loadModel(scenario, manifest, modelJar);
            ModelDefinition parentModel = loadModel(parentSpec.getSpecAt(tick), manifest);
            model.checkForkOf(parentModel);
            vertexIdChecker.checkVertexIds(model, VertexIdChecker.listRequiredIds(parentModel), graph, manifest);
            return RunSpecs.createSpec(engine, graph, scenario, modelJar);
        });
        checkSameRequest(run, graphId, scenario, tick);
        context.json(RunViews.describeRun(run));
    }

    private void estimateRun(Context context) throws IOException {
        RunRequest request = Requests.parseBody(context, RunRequest.class);
        GraphRecord graph =
                GraphRoutes.requireGraph(cluster.readState(), Requests.requireKey("graph_id", request.graphId()));
        RunSpec spec =
                RunSpecs.createSpec(engine, graph, resolveScenario(request, null), readModelJar(request.modelJar()));
        context.json(RunEstimate.create(graph, spec));
    }

    /** Returns the run with the request's id, after creating it if there is none. */
    private RunRecord queueRun(
            Context context,
            RunRequest request,
            Optional<Command.ForkPoint> forkPoint,
            Function<ClusterState, RunSpec> createSpec) {
        String requestId = Objects.requireNonNullElseGet(
                request.requestId(), () -> UUID.randomUUID().toString());
        if (requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
            throw new InvalidInputException(
                    "request_id has " + requestId.length() + " characters, expected 1.." + MAX_REQUEST_ID_LENGTH);
        }
        ClusterState result = cluster.proposeFenced(
                Requests.findClientSequence(context),
                state -> state.findRunByRequest(requestId).isPresent(),
                state -> {
                    RunSpec spec = createSpec.apply(state);
                    spec.modelJar().map(List::of).ifPresent(blobs::replicateBlobs);
                    return new Command.SubmitRun(
                            requestId, System.currentTimeMillis(), spec, countMachines(state), forkPoint);
                });
        return result.findRunByRequest(requestId).orElseThrow();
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

    private static void checkSameRequest(RunRecord run, String graphId, Scenario scenario, int forkTick) {
        RunSpec spec = run.getSpec();
        if (!spec.graphId().equals(graphId)
                || !spec.scenarioJson().equals(scenario.toJson())
                || RunViews.getForkTick(spec) != forkTick) {
            throw new ConflictResponse("request_id '" + run.submission().requestId() + "' belongs to run " + run.id()
                    + ", which has other inputs");
        }
    }

    private static Scenario resolveScenario(RunRequest request, @Nullable String defaultJson) {
        String toml = request.scenarioToml();
        String json = request.scenarioJson() == null && toml == null ? defaultJson : request.scenarioJson();
        List<String> overrides = Objects.requireNonNullElse(request.overrides(), List.of());
        if (overrides.stream().anyMatch(Objects::isNull)) {
            throw new InvalidInputException("'overrides' must be an array of KEY=VALUE strings");
        }
        if (toml != null && json == null) {
            // Without a base directory, the scenario cannot refer to a file of this machine.
            return Scenario.parseToml(toml, "scenario_toml", null, overrides);
        }
        if (json != null && toml == null) {
            return Scenario.parseJson(json).withOverrides(overrides);
        }
        throw new InvalidInputException("The request must have either 'scenario_toml' or 'scenario_json'");
    }

    private ModelDefinition loadModel(RunSpec spec, GraphManifest manifest) {
        return ModelLoader.loadModel(
                Scenario.parseJson(spec.scenarioJson()),
                manifest,
                readModelJar(spec.modelJar().orElse(null)));
    }

    private byte[] readModelJar(@Nullable BlobRef modelJar) {
        if (modelJar == null) {
            return new byte[0];
        }
        if (modelJar.sizeBytes() > MAX_MODEL_JAR_BYTES) {
            throw new ContentTooLargeResponse(
                    "model_jar has " + modelJar.sizeBytes() + " bytes, the limit is " + MAX_MODEL_JAR_BYTES);
        }
        return blobs.readBlob(modelJar);
    }
}
