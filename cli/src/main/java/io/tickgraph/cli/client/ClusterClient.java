package io.tickgraph.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.generation.GenerationProgress;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.ArchiveRequest;
import io.tickgraph.server.api.AuditStatus;
import io.tickgraph.server.api.ClusterStatus;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.DrainStatus;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.PriorityRequest;
import io.tickgraph.server.api.Readiness;
import io.tickgraph.server.api.RestoreRequest;
import io.tickgraph.server.api.RestoreStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunRequest;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.server.api.TokenRequest;
import io.tickgraph.server.api.TokenStatus;
import io.tickgraph.server.api.VerificationStatus;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client of the HTTP API. Thread-safe.
 *
 * <p>Every method blocks, fails over between coordinators, and is safe to repeat. It throws {@link
 * InvalidInputException} if the cluster refuses the request, and {@link ClusterUnavailableException} if no coordinator
 * answers within the retry timeout.
 *
 * <p>A run id denotes the run whose status this client got first under that id. If a restored cluster has given the id
 * to another run, every method throws instead of reading or changing that run.
 */
public final class ClusterClient implements RunSource, AutoCloseable {
    public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

    /** The JDK gives "?" for a user id without an account, as in many containers. */
    public static final String LOGIN_NAME = System.getProperty("user.name");

    static final String USER_PARAMETER = "user=" + encodeSegment(LOGIN_NAME);
    private static final String RUNS_PATH = "/api/v1/runs";
    private static final String GRAPHS_PATH = "/api/v1/graphs";
    private static final String TOKENS_PATH = "/api/v1/tokens";
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_UPLOAD_ATTEMPTS = 4;

    private final HttpClient httpClient;
    private final FailoverSession session;
    private final BlobTransfers blobs;
    private final Map<Long, String> submissionTimesByRunId = new ConcurrentHashMap<>();
    private @Nullable GraphManifest cachedManifest;

    @FunctionalInterface
    private interface Upload<T> {
        T executeUpload() throws IOException;
    }

    public ClusterClient(ClusterFile cluster) {
        this(cluster, DEFAULT_RETRY_TIMEOUT);
    }

    public ClusterClient(ClusterFile cluster, Duration retryTimeout) {
        httpClient = HttpClients.createHttpClient(cluster);
        session = new FailoverSession(
                httpClient,
                cluster,
                retryTimeout,
                PROBE_TIMEOUT,
                ThreadLocalRandom.current().nextInt(cluster.apiUrls().size()));
        blobs = new BlobTransfers(session);
    }

    public ClusterStatus getClusterStatus() throws IOException {
        return getJson("/api/v1/cluster", ClusterStatus.class);
    }

    /** Starts moving all work off a worker, or lets it take work again. */
    public void setDrained(String workerName, boolean isDrained) throws IOException {
        sendFenced(isDrained ? "POST" : "DELETE", getDrainPath(workerName), BodyPublishers.noBody());
    }

    /** The request must have a token id, so that its retries leave one token. */
    public TokenStatus createToken(TokenRequest request) throws IOException {
        BodyPublisher body = BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(request));
        return Endpoint.parseJson(sendFenced("POST", TOKENS_PATH, body), TokenStatus.class);
    }

    public List<TokenStatus> listTokens() throws IOException {
        return List.of(getJson(TOKENS_PATH, TokenStatus[].class));
    }

    public void revokeToken(String tokenId) throws IOException {
        sendFenced("DELETE", TOKENS_PATH + "/" + encodeSegment(tokenId), BodyPublishers.noBody());
    }

    public DrainStatus getDrainStatus(String workerName) throws IOException {
        return getJson(getDrainPath(workerName), DrainStatus.class);
    }

    /**
     * Uploads the files that the cluster lacks, and registers the graph. For a registered graph, {@code directory}
     * needs only the manifest.
     */
    public GraphStatus uploadGraph(Path directory, TransferListener listener) throws IOException {
        GraphManifest manifest = GraphDirectory.readManifest(directory);
        GraphRecord graph = RunSpecs.createGraphRecord(manifest);
        return repeatUpload(() -> {
            blobs.uploadGraphFiles(graph, listFilesToUpload(graph, directory), listener);
            return registerGraph(manifest);
        });
    }

    /** Like {@link #uploadGraph}, but does not wait for workers if the graph is registered and no file can be added. */
    public GraphStatus ensureGraph(Path directory, TransferListener listener) throws IOException {
        GraphRecord graph = RunSpecs.createGraphRecord(GraphDirectory.readManifest(directory));
        if (isRegistered(graph.id()) && listFilesToUpload(graph, directory).isEmpty()) {
            for (GraphStatus status : listGraphs()) {
                if (status.graphId().equals(graph.id())) {
                    return status;
                }
            }
        }
        return uploadGraph(directory, listener);
    }

    /** Registers a graph. Throws {@link MissingBlobException} unless the cluster holds all of its shards. */
    public GraphStatus registerGraph(GraphManifest manifest) throws IOException {
        return Endpoint.parseJson(
                sendFenced("POST", GRAPHS_PATH, BodyPublishers.ofString(manifest.toJson())), GraphStatus.class);
    }

    /** Has the workers generate a graph. The caller repeats the call until the result has shards or failures. */
    public GenerationProgress requestGeneration(GeneratorSpec spec) throws IOException {
        return postJson("/api/v1/graph-generations", spec.toJson(), GenerationProgress.class);
    }

    public List<GraphStatus> listGraphs() throws IOException {
        return List.of(getJson(GRAPHS_PATH, GraphStatus[].class));
    }

    public GraphManifest getGraphManifest(String graphId) throws IOException {
        return GraphManifest.parseJson(
                new String(sendRequest("GET", GRAPHS_PATH + "/" + encodeSegment(graphId)), UTF_8));
    }

    /** Like {@link #getGraphManifest}, for a graph that is known to exist. A graph id determines its manifest. */
    @Override
    public synchronized GraphManifest getCachedManifest(String graphId) throws IOException {
        GraphManifest manifest = cachedManifest;
        if (manifest == null || !manifest.graphId().equals(graphId)) {
            manifest = getGraphManifest(graphId);
            cachedManifest = manifest;
        }
        return manifest;
    }

    /** Deletes a graph that no run uses. */
    public void deleteGraph(String graphId) throws IOException {
        sendFenced("DELETE", GRAPHS_PATH + "/" + encodeSegment(graphId), BodyPublishers.noBody());
    }

    /** Queues a run on a registered graph, or returns the run that has {@code requestId}. */
    public RunStatus submitRun(String requestId, String graphId, Scenario scenario) throws IOException {
        return submitRun(requestId, graphId, scenario, false, RunLabels.NONE);
    }

    /** With {@code vertexIdsChecked}, the coordinator does not fetch shards to look up the scenario's vertex ids. */
    public RunStatus submitRun(
            String requestId, String graphId, Scenario scenario, boolean vertexIdsChecked, RunLabels labels)
            throws IOException {
        return submitRun(requestId, graphId, scenario, vertexIdsChecked, labels, null);
    }

    /** The run is written to {@code archive}, unless that is null. */
    public RunStatus submitRun(
            String requestId,
            String graphId,
            Scenario scenario,
            boolean vertexIdsChecked,
            RunLabels labels,
            @Nullable ArchiveRequest archive)
            throws IOException {
        return sendScenario(
                RUNS_PATH,
                scenario,
                modelJar -> new RunRequest(
                        requestId,
                        graphId,
                        null,
                        scenario.toJson(),
                        null,
                        modelJar.orElse(null),
                        null,
                        vertexIdsChecked,
                        labels.name(),
                        labels.owner(),
                        labels.priority().formatName(),
                        labels.source().name(),
                        labels.source().overrides(),
                        archive));
    }

    /**
     * Queues a run that shares the ticks {@code 0..tick} of its parent, or returns the run that has {@code requestId}.
     *
     * @param overrides {@code KEY=VALUE} changes to the parent's scenario; paths are relative to the working directory
     */
    public RunStatus forkRun(String requestId, long parentRunId, int tick, List<String> overrides, RunLabels labels)
            throws IOException {
        Scenario parent =
                Scenario.parseJson(getInputs(parentRunId).segments().getLast().scenarioJson());
        // An override of the whole [model] table inherits the parent's transmission_method too.
        Scenario scenario = parent.asNewRun()
                .withOverrides(overrides, Path.of(""))
                .asForkOf(parent, tick)
                .asNewRun();
        return forkRun(requestId, parentRunId, tick, scenario, labels.withSource(new ScenarioSource("", overrides)));
    }

    /** Queues a fork that continues under {@code scenario}, or returns the run that has {@code requestId}. */
    public RunStatus forkRun(String requestId, long parentRunId, int tick, Scenario scenario, RunLabels labels)
            throws IOException {
        return sendScenario(
                getRunPath(parentRunId, "/fork"),
                scenario,
                modelJar -> new RunRequest(
                        requestId,
                        null,
                        null,
                        scenario.toJson(),
                        null,
                        modelJar.orElse(null),
                        tick,
                        false,
                        labels.name(),
                        labels.owner(),
                        labels.priority().formatName(),
                        labels.source().name().isEmpty()
                                ? null
                                : labels.source().name(),
                        labels.source().overrides(),
                        null));
    }

    /** Starts an update of the run's archive, which has ended once the archive is no longer pending in the run's status. */
    public RunStatus requestArchive(long runId, ArchiveRequest request) throws IOException {
        BodyPublisher body = BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(request));
        return checkSubmission(
                runId, Endpoint.parseJson(sendFenced("POST", getRunPath(runId, "/archives"), body), RunStatus.class));
    }

    /** Ends the updates of the run's archive at {@code url}. */
    public void detachArchive(long runId, String url) throws IOException {
        sendFenced("DELETE", getRunPath(runId, "/archives?url=" + encodeSegment(url)), BodyPublishers.noBody());
    }

    /** Creates a run from an archive, or returns the run that has the request's id. */
    public RunStatus restoreRun(RestoreRequest request, TransferListener listener) throws IOException {
        BodyPublisher body = BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(request));
        while (true) {
            RestoreStatus status =
                    Endpoint.parseJson(sendFenced("POST", "/api/v1/restorations", body), RestoreStatus.class);
            RunStatus run = status.run();
            if (run != null) {
                return checkSubmission(run.runId(), run);
            }
            if (status.totalBytes() > 0) {
                listener.reportProgress(status.copiedBytes(), status.totalBytes());
            }
        }
    }

    public List<RunStatus> listRuns() throws IOException {
        return List.of(getJson(RUNS_PATH, RunStatus[].class));
    }

    @Override
    public RunStatus getRun(long runId) throws IOException {
        return checkSubmission(runId, getJson(RUNS_PATH + "/" + runId, RunStatus.class));
    }

    /** Makes {@code runId} denote the run whose {@link RunStatus#submittedAt} is {@code submittedAt}. */
    public void expectSubmission(long runId, String submittedAt) {
        submissionTimesByRunId.put(runId, submittedAt);
    }

    private RunStatus checkSubmission(long runId, RunStatus status) throws IOException {
        if (!Objects.equals(
                status.submittedAt(), submissionTimesByRunId.computeIfAbsent(runId, _ -> status.submittedAt()))) {
            throw new IOException(RunStatus.describeReusedId(runId));
        }
        return status;
    }

    /** Returns the current status of the run of {@code earlier}. Throws if its id now belongs to another run. */
    public RunStatus refreshStatus(RunStatus earlier) throws IOException {
        RunStatus status = getRun(earlier.runId());
        if (!Objects.equals(status.requestId(), earlier.requestId())
                || !Objects.equals(status.submittedAt(), earlier.submittedAt())) {
            throw new IOException(RunStatus.describeReusedId(earlier.runId()));
        }
        return status;
    }

    /** Polls until the run has ended or {@code condition}, which sees every polled status, holds. */
    public RunStatus waitUntil(long runId, Predicate<RunStatus> condition) throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        RunStatus status = getRun(runId);
        while (!condition.test(status) && !status.state().isTerminal()) {
            backoff.sleepBeforeRetry();
            status = refreshStatus(status);
        }
        return status;
    }

    @Override
    public RunInputs getInputs(long runId) throws IOException {
        if (!submissionTimesByRunId.containsKey(runId)) {
            getRun(runId); // The caller's later requests must concern the run that has these inputs.
        }
        return getJson(getRunPath(runId, "/inputs"), RunInputs.class);
    }

    /** Returns the encoded schema of {@code tick}. If the run has none, the coordinator executes its jar. */
    @Override
    public byte[] getResultSchema(long runId, int tick) throws IOException {
        return sendRequest("GET", getRunPath(runId, "/result-schema?tick=" + tick));
    }

    @Override
    public List<CommittedTick> getTicks(long runId, int fromTick, int toTick) throws IOException {
        return List.of(getJson(getRunPath(runId, "/ticks?from=" + fromTick + "&to=" + toTick), CommittedTick[].class));
    }

    public List<ShardStatus> getShards(long runId) throws IOException {
        return List.of(getJson(getRunPath(runId, "/shards"), ShardStatus[].class));
    }

    public List<EventStatus> getEvents(long runId) throws IOException {
        return List.of(getJson(getRunPath(runId, "/events"), EventStatus[].class));
    }

    public TickTimings getTimings(long runId) throws IOException {
        return getJson(getRunPath(runId, "/timings"), TickTimings.class);
    }

    /** Pauses or resumes a run. A run that has ended is returned unchanged. */
    public RunStatus setPaused(long runId, boolean isPaused) throws IOException {
        return Endpoint.parseJson(
                sendFenced(
                        "POST",
                        getRunPath(runId, (isPaused ? "/pause?" : "/resume?") + USER_PARAMETER),
                        BodyPublishers.noBody()),
                RunStatus.class);
    }

    public RunStatus cancelRun(long runId) throws IOException {
        return Endpoint.parseJson(sendRequest("POST", getRunPath(runId, "/cancel?" + USER_PARAMETER)), RunStatus.class);
    }

    public RunStatus setPriority(long runId, Priority priority) throws IOException {
        byte[] body = ApiJson.MAPPER.writeValueAsBytes(new PriorityRequest(priority.formatName()));
        return Endpoint.parseJson(
                sendFenced("POST", getRunPath(runId, "/priority?" + USER_PARAMETER), BodyPublishers.ofByteArray(body)),
                RunStatus.class);
    }

    public List<AuditStatus> listAuditEntries() throws IOException {
        return List.of(getJson("/api/v1/audit-log", AuditStatus[].class));
    }

    public void deleteRun(long runId) throws IOException {
        sendRequest("DELETE", getRunPath(runId, "?" + USER_PARAMETER));
    }

    @Override
    public VerificationStatus requestVerification(long runId, int tick) throws IOException {
        return Endpoint.parseJson(
                sendRequest("POST", getRunPath(runId, "/verification/" + tick)), VerificationStatus.class);
    }

    @Override
    public SnapshotStatus requestSnapshot(long runId, int tick) throws IOException {
        SnapshotStatus snapshot =
                Endpoint.parseJson(sendRequest("POST", getRunPath(runId, "/snapshots/" + tick)), SnapshotStatus.class);
        failOverIfDelayed(snapshot.reason());
        return snapshot;
    }

    @Override
    public OutputStatus getOutputs(long runId) throws IOException {
        OutputStatus outputs = getJson(getRunPath(runId, "/outputs"), OutputStatus.class);
        failOverIfDelayed(outputs.reason());
        return outputs;
    }

    @Override
    public void downloadBlobs(List<BlobRef> blobRefs, Path directory, TransferListener listener) throws IOException {
        blobs.downloadAll(blobRefs, directory, listener);
    }

    @Override
    public byte[] downloadModelJar(RunInputs.Segment segment) throws IOException {
        return segment.modelJar() == null ? new byte[0] : blobs.downloadBytes(segment.modelJar());
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    /** A coordinator that has a quorum but does not reach the holders of a blob reports a delay indefinitely. */
    private void failOverIfDelayed(String delayReason) {
        if (!delayReason.isEmpty()) {
            session.preferNextCoordinator();
        }
    }

    private SortedMap<Integer, Path> listFilesToUpload(GraphRecord graph, Path directory) throws IOException {
        boolean isRegistered = isRegistered(graph.id());
        List<BlobRef> graphBlobs = graph.listBlobs();
        Set<BlobRef> missing = blobs.findMissing(graphBlobs);
        SortedMap<Integer, Path> files = new TreeMap<>();
        for (int index = 0; index < graphBlobs.size(); index++) {
            BlobRef blob = graphBlobs.get(index);
            Path file = index < graph.shards().size()
                    ? GraphDirectory.getShardPath(directory, index)
                    : GraphDirectory.getIdFilePath(
                            directory, index - graph.shards().size());
            if (!missing.contains(blob) || (isRegistered && !Files.exists(file))) {
                continue;
            }
            if (!Files.isReadable(file) || Files.size(file) != blob.sizeBytes()) {
                throw new InvalidInputException("The cluster lacks a file of the graph, and " + file
                        + " is not a readable file of " + blob.sizeBytes()
                        + " bytes. Restore it, or generate or import the graph again.");
            }
            files.put(index, file);
        }
        return files;
    }

    private boolean isRegistered(String graphId) throws IOException {
        try {
            sendRequest("GET", GRAPHS_PATH + "/" + graphId);
            return true;
        } catch (NotFoundException exception) {
            return false;
        }
    }

    private RunStatus sendScenario(
            String path, Scenario scenario, Function<Optional<BlobRef>, RunRequest> createRequest) throws IOException {
        byte[] jarContent = scenario.getModelJar();
        Optional<BlobRef> modelJar = RunSpecs.findJarBlob(scenario, jarContent).filter(blob -> blob.sizeBytes() > 0);
        BodyPublisher body =
                BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(createRequest.apply(modelJar)));
        return repeatUpload(() -> {
            if (modelJar.isPresent()) {
                blobs.uploadIfMissing(modelJar.get(), jarContent);
            }
            RunStatus status = Endpoint.parseJson(sendFenced("POST", path, body), RunStatus.class);
            return checkSubmission(status.runId(), status);
        });
    }

    /** Repeats {@code upload} if a coordinator failed before it had passed on the blobs that it received. */
    private static <T> T repeatUpload(Upload<T> upload) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return upload.executeUpload();
            } catch (MissingBlobException exception) {
                if (attempt == MAX_UPLOAD_ATTEMPTS) {
                    throw exception;
                }
            }
        }
    }

    /** Sends a change with the current commit-log sequence, so that an abandoned attempt cannot undo a later change. */
    byte[] sendFenced(String method, String path, BodyPublisher body) throws IOException {
        return session.executeCall(endpoint -> {
            Readiness readiness = Endpoint.parseJson(endpoint.sendRequest("GET", "/health/ready"), Readiness.class);
            return endpoint.sendRequest(method, appendParameter(path, "sequence=" + readiness.sequence()), body);
        });
    }

    <T> T getJson(String path, Class<T> type) throws IOException {
        return Endpoint.parseJson(sendRequest("GET", path), type);
    }

    private <T> T postJson(String path, String json, Class<T> type) throws IOException {
        BodyPublisher body = BodyPublishers.ofString(json);
        return Endpoint.parseJson(session.executeCall(endpoint -> endpoint.sendRequest("POST", path, body)), type);
    }

    private byte[] sendRequest(String method, String path) throws IOException {
        return session.executeCall(endpoint -> endpoint.sendRequest(method, path));
    }

    private String getRunPath(long runId, String suffix) {
        String path = RUNS_PATH + "/" + runId + suffix;
        String submittedAt = submissionTimesByRunId.get(runId);
        return submittedAt == null ? path : appendParameter(path, "submitted_at=" + encodeSegment(submittedAt));
    }

    private static String appendParameter(String path, String parameter) {
        return path + (path.contains("?") ? "&" : "?") + parameter;
    }

    private static String getDrainPath(String workerName) {
        return "/api/v1/workers/" + encodeSegment(workerName) + "/drain";
    }

    private static String encodeSegment(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
