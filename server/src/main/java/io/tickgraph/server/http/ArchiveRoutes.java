package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.ArchiveRequest;
import io.tickgraph.server.archive.Destinations;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The requests that start, repeat and end the archiving of a run. The leader does the work, so clients poll the run's status. */
final class ArchiveRoutes {
    private final ClusterGateway cluster;
    private final RunRepository runs;

    ArchiveRoutes(ClusterGateway cluster, RunRepository runs) {
        this.cluster = cluster;
        this.runs = runs;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.post(Requests.RUN_PATH + "/archives", Access.RUN_OWNER, this::requestUpdate);
        routes.delete(Requests.RUN_PATH + "/archives", Access.RUN_OWNER, this::detachArchive);
    }

    static ArchiveUrl parseUrl(@Nullable String url) {
        return new ArchiveUrl(Requests.requireKey("url", url));
    }

    /** Like {@link #parseUrl}, for a URL that the cluster is to read or write for {@code caller}. */
    static ArchiveUrl parseGrantedUrl(Caller caller, @Nullable String text) {
        ArchiveUrl url = parseUrl(text);
        caller.checkArchiveUrl(url);
        return url;
    }

    /** Refuses the archive of a submission, unless the run with {@code requestId} exists or a new run may write it. */
    void checkForNewRun(Caller caller, String requestId, ArchiveRequest request) {
        ArchiveUrl url = parseGrantedUrl(caller, request.url());
        ClusterState state = cluster.readState();
        if (runs.findRunByRequest(state, requestId).isEmpty()) {
            checkDestination(state, url, Optional.empty());
        }
    }

    /** Gives a submitted run its archive, unless an earlier repetition of the submission has. */
    void attachArchive(Context context, RunRecord run, ArchiveRequest request) {
        ArchiveUrl url = parseGrantedUrl(Caller.getFrom(context), request.url());
        if (run.archives().findTarget(url.text()).isEmpty()) {
            int intervalSeconds =
                    Objects.requireNonNullElse(request.intervalSeconds(), ArchiveRequest.DEFAULT_INTERVAL_SECONDS);
            proposeRequest(context, run.id(), url, OptionalInt.of(intervalSeconds));
        }
    }

    private void requestUpdate(Context context) throws IOException {
        ArchiveRequest request = Requests.parseBody(context, ArchiveRequest.class);
        ArchiveUrl url = parseGrantedUrl(Caller.getFrom(context), request.url());
        long runId = Requests.parseRunId(context);
        ClusterState state = cluster.readState();
        checkDestination(state, url, Optional.of(runs.requireRun(state, runId)));
        Integer intervalSeconds = request.intervalSeconds();
        sendStatus(
                context,
                proposeRequest(
                        context,
                        runId,
                        url,
                        intervalSeconds == null ? OptionalInt.empty() : OptionalInt.of(intervalSeconds)));
    }

    private ClusterState proposeRequest(Context context, long runId, ArchiveUrl url, OptionalInt intervalSeconds) {
        long readSequence = cluster.readState().sequence();
        return cluster.proposeFenced(
                Requests.findClientSequence(context),
                FenceKey.forArchive(url.text()),
                state -> runs.requireRun(state, runId)
                        .archives()
                        .findTarget(url.text())
                        .filter(target -> target.requestSequence() > readSequence
                                && target.intervalSeconds() == intervalSeconds.orElse(target.intervalSeconds()))
                        .isPresent(),
                state -> runs.prependRestoration(
                        state, runId, new Command.RequestArchive(runId, url.text(), intervalSeconds)));
    }

    /** The first manifest claims a URL. Until then, only the commit log shows that a run is about to write it. */
    private static void checkDestination(ClusterState state, ArchiveUrl url, Optional<RunRecord> writer) {
        for (RunRecord other : state.runs()) {
            if (!writer.map(RunRecord::id).equals(Optional.of(other.id()))
                    && other.archives()
                            .findTarget(url.text())
                            .filter(target -> target.isActive(other))
                            .isPresent()) {
                throw new ConflictResponse(
                        "Run " + other.id() + " is being archived to " + url + ". Choose another URL");
            }
        }
        long otherPeriodicCount = writer.stream()
                .flatMap(run -> run.archives().targets().stream())
                .filter(target -> target.intervalSeconds() > 0 && !target.url().equals(url.text()))
                .count();
        if (otherPeriodicCount >= RunArchives.MAX_TARGET_COUNT) {
            throw new ConflictResponse(
                    "The run has " + otherPeriodicCount + " archives with an interval, which is the limit");
        }
        Destinations.checkDestination(url, writer);
    }

    private void detachArchive(Context context) {
        ArchiveUrl url = parseUrl(context.queryParam("url"));
        long runId = Requests.parseRunId(context);
        sendStatus(
                context,
                cluster.proposeReversible(
                        Requests.findClientSequence(context),
                        FenceKey.forArchive(url.text()),
                        state -> runs.requireRun(state, runId)
                                .archives()
                                .findTarget(url.text())
                                .isEmpty(),
                        state -> runs.prependRestoration(state, runId, new Command.DetachArchive(runId, url.text()))));
    }

    private void sendStatus(Context context, ClusterState state) {
        context.json(RunViews.createRunDescriber(cluster, state)
                .apply(runs.requireRun(state, Requests.parseRunId(context))));
    }
}
