package io.tickgraph.server.http;

import io.javalin.http.FailedDependencyResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds users' runs, in the commit log or in the pages of its {@link RunCatalog}. Thread-safe. */
final class RunRepository {
    /** A larger record is restored separately, so that it does not count toward the size limit of the request. */
    private static final long MAX_PREPENDED_BYTES = 1 << 20;

    /** A new suspect tick may change the records of any page. */
    private record PageVersion(BlobRef blob, int suspectTickCount) {
        PageVersion(RunCatalog catalog, RunCatalog.Page page) {
            this(page.blob(), catalog.suspectTicks().size());
        }
    }

    private record DecodedPage(PageVersion version, List<RunRecord> runs) {}

    private final ClusterGateway cluster;
    private final ClusterBlobs blobs;

    /** These bound the heap of concurrent requests, since a record of an earlier release may have 64 MiB. */
    private final Object decodingMonitor = new Object();

    private final Object restorationMonitor = new Object();
    private final Map<PageVersion, List<RunStatus>> statusesByPage = new ConcurrentHashMap<>();
    private volatile @Nullable DecodedPage lastPage;

    RunRepository(ClusterGateway cluster, ClusterBlobs blobs) {
        this.cluster = cluster;
        this.blobs = blobs;
    }

    static boolean containsRun(ClusterState state, long runId) {
        return state.findRun(runId).isPresent()
                || state.catalog().findPage(runId).isPresent();
    }

    /** Returns the ids of the users' runs on {@code graphId} in ascending order, without reading a page. */
    static List<Long> listRunIds(ClusterState state, String graphId) {
        return Stream.concat(
                        state.catalog().pages().stream().flatMap(page -> page.listRunIds(graphId::equals).stream()),
                        state.runs().stream()
                                .filter(run -> !run.isInternal()
                                        && run.getSpec().graphId().equals(graphId))
                                .map(RunRecord::id))
                .sorted()
                .toList();
    }

    /** Returns whether the run is in a page that no live process is known to hold. */
    boolean isInMissingPage(ClusterState state, long runId) {
        return state.catalog()
                .findPage(runId)
                .filter(page -> !blobs.findMissing(List.of(page.blob())).isEmpty())
                .isPresent();
    }

    RunRecord requireRun(ClusterState state, long runId) {
        return state.findRun(runId)
                .filter(run -> !run.isInternal())
                .or(() -> state.catalog().findPage(runId).stream()
                        .flatMap(page -> readPage(state.catalog(), page).stream())
                        .filter(run -> run.id() == runId)
                        .findFirst())
                .orElseThrow(() -> Requests.createRunNotFound(Long.toString(runId)));
    }

    Optional<RunRecord> findRunByRequest(ClusterState state, String requestId) {
        return state.findRunByRequest(requestId)
                .or(() -> streamCatalog(state.catalog(), page -> page.mayContainRequest(requestId))
                        .filter(status -> status.requestId().equals(requestId))
                        .findFirst()
                        .map(status -> requireRun(state, status.runId())));
    }

    /** Returns the statuses of all runs, ascending by id. {@code describeRun} is applied to those in the commit log. */
    List<RunStatus> listStatuses(ClusterState state, Function<RunRecord, RunStatus> describeRun) {
        return Stream.concat(
                        streamCatalog(state.catalog(), _ -> true),
                        state.runs().stream().filter(run -> !run.isInternal()).map(describeRun))
                .sorted(Comparator.comparingLong(RunStatus::runId))
                .toList();
    }

    /**
     * Returns {@code command}, preceded by the restoration of the run if it has left the commit log. A large record is
     * restored before this method returns, and may leave again before {@code command} is applied.
     */
    Command prependRestoration(ClusterState state, long runId, Command command) {
        Command.RestoreRuns restoration = findRestoration(state, runId).orElse(null);
        if (restoration == null) {
            return command;
        }
        if (restoration.runs().getFirst().estimateSizeBytes() <= MAX_PREPENDED_BYTES
                && ClusterGateway.measureCommand(restoration) <= MAX_PREPENDED_BYTES) {
            return new Command.Batch(List.of(restoration, command));
        }
        restoreLargeRun(runId);
        return command;
    }

    private Optional<Command.RestoreRuns> findRestoration(ClusterState state, long runId) {
        return state.catalog()
                .findPage(runId)
                .map(page -> new Command.RestoreRuns(page.blob(), List.of(requireRun(state, runId))));
    }

    private void restoreLargeRun(long runId) {
        synchronized (restorationMonitor) {
            ClusterState state = cluster.readState();
            findRestoration(state, runId).ifPresent(restoration -> {
                // Without this limit, requests could restore records faster than the leader moves them out again.
                if (state.estimateSizeBytes() + restoration.runs().getFirst().estimateSizeBytes()
                        > ClusterState.MAX_SIZE_BYTES) {
                    throw new ServiceUnavailableResponse("The commit log has no room for the record of run " + runId
                            + "; repeat the request after other runs have ended");
                }
                cluster.proposeInParts(restoration);
            });
        }
    }

    private Stream<RunStatus> streamCatalog(RunCatalog catalog, Predicate<RunCatalog.Page> pageFilter) {
        evictObsoletePages(catalog);
        return catalog.pages().stream().filter(pageFilter).flatMap(page -> {
            var version = new PageVersion(catalog, page);
            List<RunStatus> statuses = statusesByPage.get(version);
            if (statuses == null) {
                statuses = readPage(catalog, page).stream()
                        .map(RunViews::describeRun)
                        .toList();
                statusesByPage.put(version, statuses);
            }
            boolean areAllCurrent = page.countRuns() == statuses.size();
            return statuses.stream().filter(status -> areAllCurrent || page.containsRun(status.runId()));
        });
    }

    private void evictObsoletePages(RunCatalog catalog) {
        statusesByPage
                .keySet()
                .retainAll(catalog.pages().stream()
                        .map(page -> new PageVersion(catalog, page))
                        .collect(Collectors.toSet()));
    }

    private List<RunRecord> readPage(RunCatalog catalog, RunCatalog.Page page) {
        DecodedPage decoded = lastPage;
        if (decoded != null && decoded.version().equals(new PageVersion(catalog, page))) {
            return decoded.runs();
        }
        // A page that is slow to fetch must not delay the requests for the others.
        try (MappedFile file = blobs.openBlob(page.blob())) {
            synchronized (decodingMonitor) {
                return decodePage(catalog, page, file);
            }
        } catch (FailedDependencyResponse | IOException exception) {
            // The page may have been dissolved and collected since the state was read.
            throw new ServiceUnavailableResponse("Cannot read the finished runs: " + exception.getMessage()
                    + ". If no holder of that file will return, delete its runs: " + page.listRunIds(_ -> true));
        }
    }

    private List<RunRecord> decodePage(RunCatalog catalog, RunCatalog.Page page, MappedFile file) {
        var version = new PageVersion(catalog, page);
        DecodedPage decoded = lastPage;
        if (decoded == null || !decoded.version().equals(version)) {
            evictObsoletePages(catalog);
            decoded = new DecodedPage(
                    version, catalog.decodePage(file.getSegment().toArray(ValueLayout.JAVA_BYTE)));
            lastPage = decoded;
        }
        return decoded.runs();
    }
}
