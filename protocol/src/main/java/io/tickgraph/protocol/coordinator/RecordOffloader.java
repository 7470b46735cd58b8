package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.EncodedSizes;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.ScenarioFile;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, stores the scenarios and snapshot manifests of users' runs in blobs; see {@link Residency}. */
final class RecordOffloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordOffloader.class);
    private static final int MAX_CONCURRENT_RUN_COUNT = 8;
    private static final int MAX_CONCURRENT_SNAPSHOT_COUNT = 16;

    /** The small scenarios of this many first ancestors stay in a fork's record. */
    private static final int RESIDENT_ANCESTOR_COUNT = 8;

    /** A run's snapshots stay resident up to this fraction of {@link #maxResidentBytes}. */
    private static final int ALL_SNAPSHOTS_DIVISOR = 4;

    /** A snapshot below this fraction is hardly larger than its reference. */
    private static final int SNAPSHOT_DIVISOR = 128;

    private final CommitLog<ClusterState, Command> commitLog;
    private final LogBlobs blobs;
    private final ManifestIndex manifests;
    private final long maxResidentBytes;
    private final Map<Long, Integer> writeCountsByRun = new HashMap<>();

    RecordOffloader(
            CommitLog<ClusterState, Command> commitLog,
            LogBlobs blobs,
            ManifestIndex manifests,
            long maxResidentBytes) {
        this.commitLog = commitLog;
        this.blobs = blobs;
        this.manifests = manifests;
        this.maxResidentBytes = maxResidentBytes;
    }

    /** Returns whether {@code run} has a value that must still be stored. */
    boolean hasPendingValues(RunRecord run) {
        return !run.isInternal()
                && !(listPendingSpecs(run).isEmpty()
                        && listPendingSnapshots(run).isEmpty());
    }

    void offloadValues(ClusterState state) {
        for (RunRecord run : state.runs()) {
            if (writeCountsByRun.size() < MAX_CONCURRENT_RUN_COUNT
                    && !writeCountsByRun.containsKey(run.id())
                    && hasPendingValues(run)) {
                listPendingSpecs(run).forEach(spec -> storeScenario(state.sequence(), run.id(), spec));
                listPendingSnapshots(run).stream()
                        .limit(MAX_CONCURRENT_SNAPSHOT_COUNT)
                        .forEach(snapshot -> storeSnapshot(state.sequence(), run.id(), snapshot));
            }
        }
    }

    /**
     * A page compresses the similar small scenarios of a sweep far better than a blob for each would. But every later fork
     * would copy those of a long lineage. The run's own stays, so that its forks start without loading it.
     */
    private List<RunSpec> listPendingSpecs(RunRecord run) {
        return run.getSpec().listLineage().stream()
                .filter(spec -> spec.scenarioFile().isEmpty()
                        && (spec.getScenarioBytes() > maxResidentBytes
                                || (spec.ancestors().getCount() >= RESIDENT_ANCESTOR_COUNT
                                        && spec.getForkTick() < run.getSpec().getForkTick())))
                .toList();
    }

    private List<Artifacts.Snapshot> listPendingSnapshots(RunRecord run) {
        List<Artifacts.Snapshot> snapshots = run.artifacts().snapshots().stream()
                .filter(snapshot -> snapshot.manifest().isEmpty()
                        && EncodedSizes.estimateSnapshotBytes(snapshot) > maxResidentBytes / SNAPSHOT_DIVISOR)
                .toList();
        long sizeBytes = snapshots.stream()
                .mapToLong(EncodedSizes::estimateSnapshotBytes)
                .sum();
        return sizeBytes > maxResidentBytes / ALL_SNAPSHOTS_DIVISOR ? snapshots : List.of();
    }

    private void storeScenario(long readSequence, long runId, RunSpec spec) {
        storeValue(
                runId,
                "scenario",
                ScenarioFile.create(runId, readSequence, spec)::encode,
                blob -> new Command.StoreScenario(runId, spec.getForkTick(), blob));
    }

    private void storeSnapshot(long readSequence, long runId, Artifacts.Snapshot snapshot) {
        List<BlobRef> shards = snapshot.residentShards();
        storeValue(
                runId,
                "manifest",
                new SnapshotManifest(runId, readSequence, snapshot.frontier(), shards)::encode,
                blob -> {
                    manifests.addManifest(blob, shards); // No blob is collected until the manifest is indexed.
                    return new Command.StoreSnapshot(
                            runId, snapshot.getTick(), SnapshotManifest.hashShards(shards), blob);
                });
    }

    private void storeValue(
            long runId, String kind, Supplier<byte[]> encoder, Function<BlobRef, Command> createCommand) {
        writeCountsByRun.merge(runId, 1, Integer::sum);
        Runnable finishWrite =
                () -> writeCountsByRun.computeIfPresent(runId, (_, count) -> count == 1 ? null : count - 1);
        blobs.writeBlob(
                encoder,
                LogBlobs.DISK_RESERVE_BYTES,
                result -> result.ifPresentOrElse(
                        blob -> commitLog.propose(createCommand.apply(blob), state -> {
                            state.ifPresent(_ -> LOGGER.info(
                                    "runId={} stored a {} outside the commit log: sizeBytes={}",
                                    runId,
                                    kind,
                                    blob.sizeBytes()));
                            finishWrite.run();
                        }),
                        finishWrite));
    }
}
