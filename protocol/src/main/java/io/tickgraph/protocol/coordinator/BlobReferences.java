package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunBlobs;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the blobs that a state refers to, directly or through its {@link RunCatalog}, whose pages it indexes. */
final class BlobReferences {
    private static final int MAX_CONCURRENT_READ_COUNT = 2;

    private final LocalBlobs localBlobs;
    private final LogBlobs logBlobs;
    private final Map<BlobRef, List<RunBlobs>> runsByPage = new HashMap<>();
    private final Set<BlobRef> loadingPages = new HashSet<>();
    private List<BlobRef> requiredBlobs = List.of();

    BlobReferences(LocalBlobs localBlobs, LogBlobs logBlobs) {
        this.localBlobs = localBlobs;
        this.logBlobs = logBlobs;
    }

    /** Has this coordinator fetch and keep all pages and histories. Called periodically. */
    void retainLogBlobs(ClusterState state) {
        runsByPage.keySet().retainAll(streamPageBlobs(state).collect(Collectors.toSet()));
        loadPages(state.catalog());
        List<BlobRef> blobs = Stream.concat(
                        streamPageBlobs(state), streamRuns(state).flatMap(run -> run.histories().stream()))
                .toList();
        if (!blobs.equals(requiredBlobs)) {
            requiredBlobs = blobs;
            localBlobs.requireBlobs("histories", Set.copyOf(blobs), () -> {});
        }
    }

    /** Returns the required blobs that this coordinator has not yet verified, and the pages that it has not read. */
    List<BlobRef> pollPendingBlobs(ClusterState state) {
        return Stream.concat(
                        requiredBlobs.stream().filter(blob -> !localBlobs.pollVerification(blob)),
                        streamPageBlobs(state).filter(blob -> !runsByPage.containsKey(blob)))
                .toList();
    }

    /** Returns whether every page of {@code state} is indexed. Until then, the lists omit references. */
    boolean isComplete(ClusterState state) {
        return streamPageBlobs(state).allMatch(runsByPage::containsKey);
    }

    /** Returns the blobs that must survive all workers: graphs, pages, histories, model jars and live runs' backups. */
    List<List<BlobRef>> listInputGroups(ClusterState state) {
        Stream<BlobRef> runBlobs =
                streamRuns(state).flatMap(run -> Stream.concat(run.histories().stream(), run.modelJars().stream()));
        Stream<List<BlobRef>> backups = state.getLiveRuns().stream()
                .flatMap(run -> run.archive().listBackups().stream())
                .map(Archive.Snapshot::shards);
        return Stream.concat(
                        Stream.concat(state.graphs().stream().map(GraphRecord::listBlobs), backups),
                        Stream.concat(streamPageBlobs(state), runBlobs)
                                .distinct()
                                .map(List::of))
                .toList();
    }

    /** Returns the blobs that can be recomputed: snapshots and output parts. */
    List<List<BlobRef>> listDerivedGroups(ClusterState state) {
        var groups = new ArrayList<List<BlobRef>>();
        streamRuns(state).forEach(run -> {
            groups.addAll(run.snapshots());
            groups.add(run.outputParts());
        });
        groups.removeIf(List::isEmpty);
        return groups;
    }

    /** Returns those of the derived groups whose loss only delays a request: the snapshots that only reproducible runs have. */
    Set<List<BlobRef>> listReproducibleSnapshots(ClusterState state) {
        Map<Boolean, Set<List<BlobRef>>> snapshotsByReproducibility = streamRuns(state)
                .collect(Collectors.partitioningBy(
                        RunBlobs::isReproducible,
                        Collectors.flatMapping(
                                run -> run.snapshots().stream(), Collectors.toCollection(HashSet::new))));
        Set<List<BlobRef>> snapshots = Objects.requireNonNull(snapshotsByReproducibility.get(true));
        snapshots.removeAll(Objects.requireNonNull(snapshotsByReproducibility.get(false)));
        return snapshots;
    }

    /** Returns those of the derived groups that only shorten recomputations: the automatic snapshots. */
    static List<List<BlobRef>> listOptionalGroups(ClusterState state) {
        return state.runs().stream()
                .flatMap(run -> run.listAutomaticSnapshots().stream())
                .map(Archive.Snapshot::shards)
                .toList();
    }

    Stream<RunBlobs> streamPageRuns(RunCatalog.Page page) {
        List<RunBlobs> runs = runsByPage.getOrDefault(page.blob(), List.of());
        return page.countRuns() == runs.size()
                ? runs.stream()
                : runs.stream().filter(run -> page.containsRun(run.runId()));
    }

    /** Starts reading the pages that are not indexed. */
    void loadPages(RunCatalog catalog) {
        for (RunCatalog.Page page : catalog.pages()) {
            BlobRef blob = page.blob();
            if (loadingPages.size() < MAX_CONCURRENT_READ_COUNT
                    && !runsByPage.containsKey(blob)
                    && logBlobs.containsBlob(blob)
                    && loadingPages.add(blob)) {
                logBlobs.readBlob(
                        blob,
                        content -> catalog.decodePage(content).stream()
                                .map(RunRecord::listBlobs)
                                .toList(),
                        result -> {
                            loadingPages.remove(blob);
                            result.ifPresent(runs -> {
                                runsByPage.put(blob, runs);
                                loadPages(catalog);
                            });
                        });
            }
        }
    }

    private Stream<RunBlobs> streamRuns(ClusterState state) {
        return Stream.concat(
                state.catalog().pages().stream().flatMap(this::streamPageRuns),
                state.runs().stream().map(RunRecord::listBlobs));
    }

    private static Stream<BlobRef> streamPageBlobs(ClusterState state) {
        return state.catalog().pages().stream().map(RunCatalog.Page::blob);
    }
}
