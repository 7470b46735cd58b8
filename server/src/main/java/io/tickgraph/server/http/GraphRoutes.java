package io.tickgraph.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.ConflictResponse;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Sweeps;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.RunSpecs;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.StringReader;
import java.util.List;

/** Generation, registration, listing and deletion of graphs. */
final class GraphRoutes {
    private static final int MAX_NAMED_RUN_COUNT = 20;

    private final ClusterGateway cluster;
    private final ClusterBlobs blobs;
    private final ManifestBudget manifestBudget = new ManifestBudget();

    /** Separate, because a registration may wait minutes for its client or for the replication of its files. */
    private final ManifestBudget registrationBudget = new ManifestBudget();

    GraphRoutes(ClusterGateway cluster, ClusterBlobs blobs) {
        this.cluster = cluster;
        this.blobs = blobs;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.get("/api/v1/graphs", Access.READ, this::listGraphs);
        routes.post("/api/v1/graphs", Access.WRITE, this::registerGraph);
        routes.post("/api/v1/graph-generations", Access.WRITE, this::requestGeneration);
        routes.get("/api/v1/graphs/{graph}", Access.READ, this::getManifest);
        routes.delete("/api/v1/graphs/{graph}", Access.WRITE, this::deleteGraph);
    }

    static GraphRecord requireGraph(ClusterState state, String graphId) {
        return state.findGraph(graphId)
                .orElseThrow(() -> new NotFoundResponse("Graph " + graphId + " is not registered"));
    }

    private void listGraphs(Context context) {
        ClusterState state = cluster.readState();
        context.json(state.graphs().stream()
                .map(graph -> manifestBudget.executeTask(
                        graph, () -> describeGraph(state, GraphManifest.parseJson(graph.manifestJson()))))
                .toList());
    }

    /** Streams the manifest, so that concurrent requests do not each hold a copy. */
    private void getManifest(Context context) throws IOException {
        GraphRecord graph = requireGraph(cluster.readState(), context.pathParam("graph"));
        var writer = new OutputStreamWriter(
                context.contentType(ContentType.APPLICATION_JSON).outputStream(), UTF_8);
        new StringReader(graph.manifestJson()).transferTo(writer);
        writer.flush();
    }

    private void registerGraph(Context context) throws IOException {
        try (ManifestBudget.Reservation _ =
                registrationBudget.reserveCharacters(context.req().getContentLengthLong())) {
            registerManifest(context, GraphManifest.parseJson(new String(Requests.readBudgetedBody(context), UTF_8)));
        }
    }

    private void registerManifest(Context context, GraphManifest manifest) {
        GraphRecord graph = RunSpecs.createGraphRecord(manifest);
        ClusterState result = cluster.proposeReversible(
                Requests.findClientSequence(context),
                FenceKey.forGraph(graph.id()),
                state -> state.findGraph(graph.id()).isPresent(),
                state -> {
                    checkCapacity(state, graph);
                    cluster.checkDiskSpace(state);
                    blobs.replicateBlobs(graph.listBlobs());
                    return new Command.Fenced(
                            state.sequence(),
                            new Command.RegisterGraph(
                                    graph, Caller.getFrom(context).getUser()),
                            List.of(FenceKey.GRAPH_FILES));
                });
        // The files of a graph that was already registered may have been lost, and unreferenced ones may have expired.
        blobs.replicateBlobs(graph.listBlobs());
        context.json(describeGraph(result, manifest));
    }

    static void checkCapacity(ClusterState state, GraphRecord graph) {
        long sizeBytes = state.estimateSizeBytes() + graph.estimateRecordBytes();
        if (sizeBytes > ClusterState.MAX_SIZE_BYTES_AT_SUBMISSION) {
            throw new ConflictResponse("With this graph's manifest, the commit log would hold " + (sizeBytes >> 20)
                    + " MiB, the limit is " + (ClusterState.MAX_SIZE_BYTES_AT_SUBMISSION >> 20)
                    + " MiB. Delete graphs or runs");
        }
    }

    private void requestGeneration(Context context) throws IOException {
        GeneratorSpec spec = GeneratorSpec.parseJson(new String(Requests.readBody(context), UTF_8));
        cluster.readState(); // An isolated coordinator sees no workers, and must answer 503 instead.
        context.json(cluster.queryService(service -> service.requestGeneration(spec)));
    }

    private void deleteGraph(Context context) {
        String graphId = context.pathParam("graph");
        cluster.proposeReversible(
                Requests.findClientSequence(context),
                FenceKey.forGraph(graphId),
                state -> state.findGraph(graphId).isEmpty(),
                state -> {
                    Caller.getFrom(context)
                            .checkOwner("Graph " + graphId, state.access().getGraphOwner(graphId));
                    List<Long> runIds = RunRepository.listRunIds(state, graphId);
                    if (!runIds.isEmpty()) {
                        throw new ConflictResponse("Graph " + graphId + " is used by the runs "
                                + runIds.stream().limit(MAX_NAMED_RUN_COUNT).toList()
                                + (runIds.size() > MAX_NAMED_RUN_COUNT ? " and others" : "") + ". Delete them first.");
                    }
                    List<Long> sweepIds = Sweeps.listSweepIds(state, graphId);
                    if (!sweepIds.isEmpty()) {
                        throw new ConflictResponse(
                                "Graph " + graphId + " is used by the sweeps " + sweepIds + ". Delete them first.");
                    }
                    return new Command.DeleteGraph(graphId);
                });
        context.status(HttpStatus.NO_CONTENT);
    }

    private GraphStatus describeGraph(ClusterState state, GraphManifest manifest) {
        return new GraphStatus(
                manifest.graphId(),
                manifest.vertexCount(),
                manifest.edgeCount(),
                manifest.shardCount(),
                manifest.computeSizeBytes(),
                RunRepository.listRunIds(state, manifest.graphId()).size()
                        + (long) Sweeps.listSweepIds(state, manifest.graphId()).size(),
                state.findFenceSequence(FenceKey.forGraph(manifest.graphId())));
    }
}
