package io.tickgraph.protocol.state;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Estimates the encoded sizes that the limits of the commit log apply to, without encoding anything. An estimate is at least
 * the encoded size if all texts are ASCII. {@code EncodedSizesTest} enlarges each component in turn.
 */
public final class EncodedSizes {
    public static final long BLOB_BYTES = 80;

    /** The fixed components of a record without a blob. */
    private static final long SMALL_RECORD_BYTES = 56;

    private static final long RUN_BYTES = 512;
    private static final long INTEGER_BYTES = 5;

    private EncodedSizes() {}

    static long estimateRunBytes(RunRecord run) {
        Progress progress = run.progress();
        RunLabels labels = run.submission().labels();
        return RUN_BYTES
                + sumTextBytes(List.of(
                        run.submission().requestId(),
                        labels.name(),
                        labels.owner(),
                        labels.source().name(),
                        run.lifecycle().failure(),
                        run.lifecycle().getStallReason()))
                + sumTextBytes(labels.source().overrides())
                + run.getSpec()
                        .streamStoredSpecs()
                        .mapToLong(EncodedSizes::estimateSpecBytes)
                        .sum()
                + run.getHistory().estimateResidentBytes()
                + run.getHistory().storedSegments().size() * (BLOB_BYTES + 4 * INTEGER_BYTES)
                + progress.frontier().map(EncodedSizes::estimateFrontierBytes).orElse(0L)
                + sumBytes(progress.discards(), discard -> 5 * INTEGER_BYTES + sumTextBytes(discard.machines()))
                + progress.verifiedRanges().size() * 3L * INTEGER_BYTES
                + sumBytes(run.artifacts().snapshots(), EncodedSizes::estimateSnapshotBytes)
                + sumBytes(
                        run.artifacts().outputParts(),
                        part -> BLOB_BYTES
                                + 2 * INTEGER_BYTES
                                + part.tableName().length())
                + estimateActivityBytes(run.activity())
                + estimateArchivesBytes(run.archives());
    }

    private static long estimateArchivesBytes(RunArchives archives) {
        return sumBytes(
                        archives.targets(),
                        target -> 2 * SMALL_RECORD_BYTES
                                + sumTextBytes(List.of(
                                        target.url(), target.lastAttempt().error())))
                + sumBytes(
                        archives.source().stream().toList(),
                        source -> SMALL_RECORD_BYTES
                                + sumTextBytes(
                                        List.of(source.url(), source.identity().requestId())));
    }

    public static long estimateSnapshotBytes(Artifacts.Snapshot snapshot) {
        return estimateFrontierBytes(snapshot.frontier())
                + (snapshot.residentShards().size()
                                + snapshot.manifest().stream().count())
                        * BLOB_BYTES;
    }

    public static long estimateGraphBytes(GraphRecord graph) {
        return BLOB_BYTES * (1L + graph.shards().size() + graph.idFiles().size())
                + graph.manifestJson().length();
    }

    private static long estimateFrontierBytes(Frontier frontier) {
        return SMALL_RECORD_BYTES
                + (long) frontier.globals().length * Long.BYTES
                + sumBytes(
                        frontier.shards(),
                        shard -> 7 * INTEGER_BYTES + shard.destinations().getEncodedBytes());
    }

    /** Excludes the ancestors. */
    private static long estimateSpecBytes(RunSpec spec) {
        return 4 * BLOB_BYTES
                + spec.sumResidentScenarioBytes()
                + spec.snapshotTicks().size() * INTEGER_BYTES
                + 2L * spec.getShardCount() * Long.BYTES;
    }

    private static long estimateActivityBytes(Activity activity) {
        return sumTextBytes(activity.workerNames())
                + sumTextBytes(activity.examinedWorkerNames())
                + activity.waitReason().length()
                + (long) activity.recoveryCounts().length * Integer.BYTES
                + sumBytes(
                        activity.shards(),
                        shard -> 2 * INTEGER_BYTES + shard.worker().length() + sumTextBytes(shard.replicas()))
                + sumBytes(
                        activity.events(),
                        event -> SMALL_RECORD_BYTES
                                + event.worker().length()
                                + event.detail().length());
    }

    private static long sumTextBytes(List<String> texts) {
        return sumBytes(texts, text -> 2L + text.length());
    }

    private static <T> long sumBytes(List<T> values, ToLongFunction<T> estimate) {
        long sizeBytes = 0;
        for (T value : values) {
            sizeBytes += estimate.applyAsLong(value);
        }
        return sizeBytes;
    }
}
