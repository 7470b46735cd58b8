package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.InternalServerErrorResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.RestoreRequest;
import io.tickgraph.server.api.RestoreStatus;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.server.archive.Restoration;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Creates runs from archives. A restoration continues between the repetitions of its request, in the coordinator that got it. */
final class RestoreRoutes {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    /** For how long the failure of a restoration is kept for its client. */
    private static final Duration FAILURE_RETENTION = Duration.ofMinutes(1);

    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final ArchiveRoutes archives;
    private final Supplier<Restoration> createRestoration;
    private final Map<JobKey, Job> jobsByRequest = new ConcurrentHashMap<>();

    private record JobKey(Caller caller, RestoreRequest request) {}

    private record Job(Restoration restoration, CompletableFuture<RunRecord> result) {}

    RestoreRoutes(
            ClusterGateway cluster,
            RunRepository runs,
            ArchiveRoutes archives,
            Supplier<Restoration> createRestoration) {
        this.cluster = cluster;
        this.runs = runs;
        this.archives = archives;
        this.createRestoration = createRestoration;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.post("/api/v1/restorations", Access.WRITE, this::restoreRun);
    }

    private void restoreRun(Context context) throws Exception {
        RestoreRequest request = Requests.parseBody(context, RestoreRequest.class);
        String requestId = Requests.requireKey("request_id", request.requestId());
        SubmissionChecks.checkRequestId(requestId);
        Caller caller = Caller.getFrom(context);
        ArchiveUrl url = ArchiveRoutes.parseGrantedUrl(caller, request.url());
        ClusterState state = cluster.readState();
        RunRecord run = runs.findRunByRequest(state, requestId).orElse(null);
        if (run == null) {
            var key = new JobKey(caller, request);
            Job job = jobsByRequest.computeIfAbsent(key, _ -> startJob(key, requestId, state.sequence()));
            try {
                run = job.result().get(RESPONSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException running) {
                context.json(new RestoreStatus(
                        job.restoration().getCopiedBytes(), job.restoration().getTotalBytes(), null));
                return;
            } catch (ExecutionException failure) {
                jobsByRequest.remove(key, job);
                throw translateFailure(failure);
            }
            jobsByRequest.remove(key, job);
        }
        SubmissionChecks.checkRequester(caller, run);
        if (!run.archives().source().map(RunArchives.Source::url).equals(Optional.of(url.text()))) {
            throw new ConflictResponse("request_id '" + requestId + "' belongs to run " + run.id()
                    + ", which was not restored from " + url);
        }
        if (request.archive() != null) {
            archives.attachArchive(context, run, request.archive());
        }
        ClusterState result = cluster.readState();
        context.json(new RestoreStatus(
                0, 0, RunViews.createRunDescriber(cluster, result).apply(runs.requireRun(result, run.id()))));
    }

    /** A store's failure does not get status 503, on which a client would repeat the whole restoration for as long as it fails. */
    private static Exception translateFailure(ExecutionException failure) {
        return switch (failure.getCause()) {
            case IOException cause -> new InternalServerErrorResponse("Cannot restore the run. " + cause.getMessage());
            case RuntimeException cause -> cause;
            case null, default -> failure;
        };
    }

    private Job startJob(JobKey key, String requestId, long readSequence) {
        var job = new Job(createRestoration.get(), new CompletableFuture<>());
        Thread.ofPlatform().name("restore").daemon().start(() -> {
            try {
                // The previous job of this request may have ended since the caller read its state.
                RunRecord existing =
                        runs.findRunByRequest(cluster.readState(), requestId).orElse(null);
                job.result()
                        .complete(
                                existing != null
                                        ? existing
                                        : executeRestoration(job.restoration(), key, requestId, readSequence));
                jobsByRequest.remove(key, job);
            } catch (IOException | RuntimeException | OutOfMemoryError failure) {
                job.result().completeExceptionally(failure);
                CompletableFuture.delayedExecutor(FAILURE_RETENTION.toNanos(), TimeUnit.NANOSECONDS)
                        .execute(() -> jobsByRequest.remove(key, job));
            }
        });
        return job;
    }

    /** The graph is registered for all users, so an edited archive must not give its id to other content. */
    private static void checkInputs(Caller caller, ArchivedRun.Inputs inputs) {
        if (!inputs.spec().listModelJars().isEmpty()) {
            caller.checkJars();
        }
        GraphRecord graph = inputs.graph();
        GraphRecord expected = RunSpecs.createGraphRecord(GraphManifest.parseJson(graph.manifestJson()));
        if (!graph.id().equals(expected.id()) || !graph.shards().equals(expected.shards())) {
            throw new InvalidInputException("The archive's graph " + graph.id() + " does not match its graph.json");
        }
    }

    private RunRecord executeRestoration(Restoration restoration, JobKey key, String requestId, long readSequence)
            throws IOException {
        RestoreRequest request = key.request();
        Caller caller = key.caller();
        ArchiveUrl url = ArchiveRoutes.parseUrl(request.url());
        RunLabels labels = caller.authorizeLabels(new RunLabels(
                Objects.requireNonNullElse(request.name(), ""),
                Objects.requireNonNullElse(request.owner(), ""),
                request.priority() == null ? Priority.NORMAL : Priority.parseName(request.priority())));
        if (request.archive() != null
                && !ArchiveRoutes.parseUrl(request.archive().url()).equals(url)) {
            archives.checkForNewRun(caller, requestId, request.archive());
        }
        Restoration.Result copied = restoration.copyArchive(url, inputs -> checkInputs(caller, inputs));
        ArchivedRun archived = copied.archive().run();
        GraphRecord graph = copied.inputs().graph();
        RunSpec spec = copied.inputs().spec();
        ClusterState result = cluster.proposeLargeFenced(
                OptionalLong.of(readSequence),
                FenceKey.forRequest(requestId),
                state -> runs.findRunByRequest(state, requestId).isPresent(),
                state -> {
                    SubmissionChecks.checkCapacity(cluster, state, labels.owner());
                    if (state.findGraph(graph.id()).isEmpty()) {
                        GraphRoutes.checkCapacity(state, graph);
                    }
                    Command importRun = archived.createImport(
                            requestId,
                            System.currentTimeMillis(),
                            SubmissionChecks.countMachines(cluster, state),
                            labels,
                            url.text(),
                            spec,
                            request.readOnly());
                    return new Command.Batch(List.of(new Command.RegisterGraph(graph, caller.getUser()), importRun));
                });
        return runs.findRunByRequest(result, requestId).orElseThrow();
    }
}
