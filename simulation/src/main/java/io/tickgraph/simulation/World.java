package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The clock, randomness and trace that all parts of one simulation share. */
final class World {
    private static final boolean PRINTS_TRACE = Boolean.getBoolean("trace");

    final EventQueue queue = new EventQueue();
    final SplittableRandom random;

    /** How often each fault and recovery path occurred. */
    final Map<String, Long> pathCounts = new TreeMap<>();

    /** Frees each executor and mapping that is open. */
    final Set<Runnable> nativeResources = new LinkedHashSet<>();

    /** The content of each blob of which a disk has held an intact copy, by path. */
    final Map<String, byte[]> blobContents = new HashMap<>();

    ProtocolSettings settings = ProtocolSettings.DEFAULTS;

    private long traceHash;

    World(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Records {@code content} under the path of its own hash, so that a damaged copy never stands for its blob. */
    void recordBlob(byte[] content) {
        blobContents.putIfAbsent(BlobFiles.getPath(BlobFiles.computeReference(content)), content);
    }

    boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Draws a duration whose logarithm is uniform between those of the bounds. */
    long drawNanos(double minMillis, double maxMillis) {
        return (long) (minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble()) * MILLISECOND_NANOS);
    }

    void recordPath(String path, Object detail) {
        pathCounts.merge(path, 1L, Long::sum);
        extendTrace(path.hashCode());
        if (PRINTS_TRACE) {
            System.out.printf(Locale.ROOT, "%10.3f %s: %s%n", queue.getNanos() / 1e9, path, detail);
        }
    }

    void extendTrace(long value) {
        traceHash = 31 * traceHash + (value ^ queue.getNanos());
    }

    long getTraceHash() {
        return traceHash;
    }

    void checkInvariant(boolean isSatisfied, Supplier<String> violation) {
        if (!isSatisfied) {
            throw new AssertionError(violation.get() + " at simulated second " + queue.getNanos() / 1e9);
        }
    }

    /** Returns {@code snapshot} with the content that its manifest was stored with. */
    Artifacts.Snapshot loadSnapshot(Artifacts.Snapshot snapshot) {
        return snapshot.getFiles()
                .findRequiredManifest()
                .map(blob -> snapshot.loadManifest(
                        SnapshotManifest.decode(Objects.requireNonNull(blobContents.get(BlobFiles.getPath(blob))))))
                .orElse(snapshot);
    }

    List<BlobRef> listShards(Artifacts.Snapshot snapshot) {
        return loadSnapshot(snapshot).residentShards();
    }

    /** Returns the shards' blobs of each snapshot of {@code run}. */
    List<List<BlobRef>> listSnapshotShards(RunRecord run) {
        return run.artifacts().snapshots().stream().map(this::listShards).toList();
    }
}
