package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunBlobs;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotFiles;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the blobs that a state refers to, directly or through its pages and snapshot manifests, which it indexes. */
final class BlobReferences {
    private static final int MAX_CONCURRENT_READ_COUNT = 2;

    private final LocalBlobs localBlobs;
    private final LogBlobs logBlobs;
    private final ManifestIndex manifests;
    private final Map<BlobRef, List<RunBlobs>> runsByPage = new HashMap<>();
    private final Set<BlobRef> loadingPages = new HashSet<>();
    private List<BlobRef> requiredBlobs = List.of();

    BlobReferences(LocalBlobs localBlobs, LogBlobs logBlobs, ManifestIndex manifests) {
        this.manifests = manifests;
        this.localBlobs = localBlobs;
        this.logBlobs = logBlobs;
    }

    /** Has this coordinator fetch and keep all pages, histories, scenario files and manifests. Called periodically. */
    void retainLogBlobs(ClusterState state) {
        runsByPage.keySet().retainAll(streamPageBlobs(state).collect(Collectors.toSet()));
        loadPages(state.catalog());
        List<RunBlobs> runs = streamRuns(state).toList();
        if (hasAllPages(state)) {
            manifests.retainManifests(
                    runs.stream().flatMap(RunBlobs::streamManifests).collect(Collectors.toSet()));
        }
        manifests.loadManifests(runs.stream().flatMap(RunBlobs::streamManifests));
        List<BlobRef> blobs = Stream.concat(
                        streamPageBlobs(state), runs.stream().flatMap(RunBlobs::streamLogBlobs))
                .distinct()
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

    /** Returns whether every page and required manifest of {@code state} is indexed. Until then, the lists omit references. */
    boolean isComplete(ClusterState state) {
        return hasAllPages(state)
                && streamRuns(state)
                        .flatMap(run -> run.snapshots().stream())
                        .flatMap(snapshot -> snapshot.findRequiredManifest().stream())
                        .allMatch(manifests::containsManifest);
    }

    private boolean hasAllPages(ClusterState state) {
        return streamPageBlobs(state).allMatch(runsByPage::containsKey);
    }

    /** Returns the blobs that must survive all workers: graphs, the commit log's blobs, model jars, tasks' inputs and live runs' backups. */
    List<List<BlobRef>> listInputGroups(ClusterState state) {
        Stream<BlobRef> runBlobs =
                streamRuns(state).flatMap(run -> Stream.concat(run.streamLogBlobs(), run.modelJars().stream()));
        Stream<BlobRef> taskInputs = state.sweeps().stream()
                .flatMap(sweep -> sweep.batches().stream())
                .map(SweepRecord.Batch::blob);
        Stream<List<BlobRef>> backups = state.getLiveRuns().stream()
                .flatMap(run -> run.artifacts().listBackups().stream())
                .map(Artifacts.Snapshot::getFiles)
                .map(manifests::listShards);
        return Stream.concat(
                        Stream.concat(state.graphs().stream().map(GraphRecord::listBlobs), backups),
                        Stream.of(streamPageBlobs(state), runBlobs, taskInputs)
                                .flatMap(blobs -> blobs)
                                .distinct()
                                .map(List::of))
                .toList();
    }

    /** Returns the blobs that can be recomputed: snapshots, output parts and the results of tasks. */
    List<List<BlobRef>> listDerivedGroups(ClusterState state) {
        var groups = new ArrayList<List<BlobRef>>();
        streamRuns(state).forEach(run -> {
            run.snapshots().forEach(snapshot -> groups.add(manifests.listShards(snapshot)));
            groups.add(run.outputParts());
        });
        state.sweeps().forEach(sweep -> groups.addAll(sweep.listResultGroups()));
        groups.removeIf(List::isEmpty);
        return groups;
    }

    /** Returns those of the derived groups whose loss only delays a request: the snapshots that only reproducible runs have. */
    Set<List<BlobRef>> listReproducibleSnapshots(ClusterState state) {
        Map<Boolean, Set<List<BlobRef>>> snapshotsByReproducibility = streamRuns(state)
                .collect(Collectors.partitioningBy(
                        RunBlobs::isReproducible,
                        Collectors.flatMapping(
                                run -> run.snapshots().stream().map(manifests::listShards),
                                Collectors.toCollection(HashSet::new))));
        Set<List<BlobRef>> snapshots = Objects.requireNonNull(snapshotsByReproducibility.get(true));
        snapshots.removeAll(Objects.requireNonNull(snapshotsByReproducibility.get(false)));
        return snapshots;
    }

    /** Returns those of the derived groups that only shorten recomputations: the automatic snapshots. */
    List<List<BlobRef>> listOptionalGroups(ClusterState state) {
        return state.runs().stream()
                .flatMap(run -> run.listAutomaticSnapshots().stream())
                .map(Artifacts.Snapshot::getFiles)
                .map(manifests::listShards)
                .toList();
    }

    boolean hasMissingBlob(SnapshotFiles snapshot, Predicate<BlobRef> isMissing) {
        return manifests.hasMissingBlob(snapshot, isMissing);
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
