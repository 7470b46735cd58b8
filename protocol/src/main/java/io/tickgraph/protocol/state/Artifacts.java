package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The blobs that outlive a run's replicas.
 *
 * @param snapshots in order of registration
 * @param sealedTick the output rows of all ticks up to this one are in {@code outputParts}
 */
public record Artifacts(List<Snapshot> snapshots, List<OutputPart> outputParts, int sealedTick) {
    static final Artifacts EMPTY = new Artifacts(List.of(), List.of(), -1);

    /** How many snapshots are kept beside the pinned ones, so that concurrent exports can download theirs. */
    private static final int UNPINNED_SNAPSHOT_COUNT = 4;

    /** The older backup serves while coordinators are fetching the newer one. */
    private static final int BACKUP_COUNT = 2;

    /** Thinning leaves gaps of at most this part of the execution time, and so at most twice as many automatic snapshots. */
    private static final int GAP_DIVISOR = 24;

    private static final long RECOVERY_NANOS = -1;

    /**
     * The state of every shard after {@code frontier.tick()}; {@code CheckpointFile} reads the blobs.
     *
     * @param frontier only its {@linkplain Frontier#createHeader header} unless the snapshot {@link #isResident}
     * @param residentShards one blob per shard; empty unless the snapshot is resident
     * @param isBackup whether coordinators keep a copy of this automatic snapshot while it is among the latest such
     * @param executionNanos the execution time of the run that took it automatically; 0 if it was requested, and
     *     {@link #RECOVERY_NANOS} while a run restores its replicas from it
     * @param manifest has the frontier and the blobs; see {@link Residency}
     */
    public record Snapshot(
            Frontier frontier,
            List<BlobRef> residentShards,
            boolean isBackup,
            long executionNanos,
            Optional<SnapshotManifest.Reference> manifest) {
        public Snapshot(Frontier frontier, List<BlobRef> shards, boolean isBackup, long executionNanos) {
            this(frontier, shards, isBackup, executionNanos, Optional.empty());
        }

        public Snapshot(Frontier frontier, List<BlobRef> shards) {
            this(frontier, shards, false, 0);
        }

        private Snapshot withExecutionNanos(long nanos) {
            return new Snapshot(frontier, residentShards, isBackup, nanos, manifest);
        }

        public boolean isResident() {
            return manifest.isEmpty() || frontier.isResident();
        }

        public SnapshotFiles getFiles() {
            return new SnapshotFiles(manifest.map(SnapshotManifest.Reference::blob), residentShards);
        }

        public long sumSizeBytes() {
            return manifest.map(SnapshotManifest.Reference::shardBytes)
                    .orElseGet(() -> residentShards.stream()
                            .mapToLong(BlobRef::sizeBytes)
                            .sum());
        }

        /** Returns whether the run of {@code spec} keeps it only to shorten recomputations. */
        public boolean isAutomatic(RunSpec spec) {
            return executionNanos > 0 && getTick() != spec.getForkTick();
        }

        public int getTick() {
            return frontier.tick();
        }

        Snapshot withManifest(BlobRef blob) {
            return new Snapshot(
                    frontier,
                    residentShards,
                    isBackup,
                    executionNanos,
                    Optional.of(new SnapshotManifest.Reference(blob, sumSizeBytes())));
        }

        Snapshot evictManifest() {
            return manifest.isPresent() && isResident()
                    ? new Snapshot(frontier.createHeader(), List.of(), isBackup, executionNanos, manifest)
                    : this;
        }

        public Snapshot loadManifest(SnapshotManifest content) {
            return new Snapshot(content.frontier(), content.shards(), isBackup, executionNanos, manifest);
        }
    }

    /**
     * A sequence of big-endian {@code int shard, int tick, int length, byte[length] rows}. A reader skips ticks after
     * {@code lastTick}, which occur in a part that a fork shares with its parent.
     *
     * @param tableName the only table that has rows in it, or {@link #ALL_TABLES}
     */
    public record OutputPart(BlobRef blob, int firstTick, int lastTick, String tableName) {
        public static final String ALL_TABLES = "";

        public OutputPart {
            // A coordinator of release 0.2.0 does not send it to clients.
            tableName = Objects.requireNonNullElse(tableName, ALL_TABLES);
        }
    }

    public Optional<Snapshot> findSnapshot(int tick) {
        return findLatestSnapshot(tick, tick);
    }

    Optional<Snapshot> findLatestSnapshot(int firstTick, int lastTick) {
        return snapshots.stream()
                .filter(snapshot -> snapshot.getTick() >= firstTick && snapshot.getTick() <= lastTick)
                .max(Comparator.comparingInt(Snapshot::getTick));
    }

    /** Returns the snapshots of which coordinators keep a copy while the run is live, the oldest first. */
    public List<Snapshot> listBackups() {
        List<Snapshot> backups = snapshots.stream().filter(Snapshot::isBackup).toList();
        return backups.subList(Math.max(0, backups.size() - BACKUP_COUNT), backups.size());
    }

    /** Returns the automatic snapshots in the order of their ticks. */
    public List<Snapshot> listAutomaticSnapshots(RunSpec spec) {
        return snapshots.stream()
                .filter(snapshot -> snapshot.isAutomatic(spec))
                .sorted(Comparator.comparingInt(Snapshot::getTick))
                .toList();
    }

    Artifacts addSnapshot(Snapshot added, RunSpec spec) {
        if (added.isAutomatic(spec) && findSnapshot(added.getTick()).isPresent()) {
            return this;
        }
        var kept = new ArrayList<>(removeSnapshot(added.getTick()).snapshots());
        kept.add(added);
        var extended = new Artifacts(kept, outputParts, sealedTick);
        return added.isAutomatic(spec)
                ? extended.removeAll(SnapshotThinning.listRemovals(
                        extended.listAutomaticSnapshots(spec),
                        extended.listBackups(),
                        spec,
                        added.executionNanos() / GAP_DIVISOR)
                        .stream())
                : extended.removeOldestUnpinned(spec);
    }

    /** Returns {@code recovered} with the mark of {@link #releaseRecoverySnapshots}, unless its tick has been requested. */
    Snapshot markForRecovery(Snapshot recovered, RunSpec spec) {
        int tick = recovered.getTick();
        boolean isRequested = tick == spec.finalTick()
                || spec.snapshotTicks().contains(tick)
                || findSnapshot(tick).filter(lost -> lost.executionNanos() == 0).isPresent();
        return isRequested ? recovered : recovered.withExecutionNanos(RECOVERY_NANOS);
    }

    /** Makes the snapshots of recoveries automatic, and thus evictable, once the run no longer restores its replicas from them. */
    Artifacts releaseRecoverySnapshots(long executionNanos) {
        List<Snapshot> released = snapshots.stream()
                .map(snapshot -> snapshot.executionNanos() == RECOVERY_NANOS
                        ? snapshot.withExecutionNanos(Math.max(1, executionNanos))
                        : snapshot)
                .toList();
        return snapshots.stream().anyMatch(snapshot -> snapshot.executionNanos() == RECOVERY_NANOS)
                ? new Artifacts(released, outputParts, sealedTick)
                : this;
    }

    private Artifacts removeOldestUnpinned(RunSpec spec) {
        List<Integer> ticks = snapshots.stream()
                .filter(snapshot -> !snapshot.isAutomatic(spec))
                .map(Snapshot::getTick)
                .filter(tick -> tick != spec.finalTick()
                        && tick != spec.getForkTick()
                        && !spec.snapshotTicks().contains(tick))
                .toList();
        return ticks.size() > UNPINNED_SNAPSHOT_COUNT ? removeSnapshot(ticks.getFirst()) : this;
    }

    /** Returns what the fork of {@code spec} inherits. Its record stays small, because a sweep queues thousands. */
    Artifacts createForFork(RunSpec spec) {
        Artifacts shared = truncateAfter(spec.getForkTick());
        List<Snapshot> backups = shared.listBackups();
        return shared.removeAll(shared.listAutomaticSnapshots(spec).reversed().stream()
                .skip(1)
                .filter(snapshot -> !backups.contains(snapshot)));
    }

    Artifacts removeAll(Stream<Snapshot> removed) {
        return removeSnapshots(removed.map(Snapshot::getTick).toList());
    }

    Artifacts removeSnapshot(int tick) {
        return removeSnapshots(List.of(tick));
    }

    Artifacts removeSnapshots(List<Integer> ticks) {
        return new Artifacts(
                snapshots.stream()
                        .filter(snapshot -> !ticks.contains(snapshot.getTick()))
                        .toList(),
                outputParts,
                sealedTick);
    }

    /** Makes {@code parts} the only parts of {@code firstTick..lastTick}. */
    Artifacts replaceOutputs(int firstTick, int lastTick, List<OutputPart> parts) {
        Stream<OutputPart> others =
                outputParts.stream().filter(part -> part.lastTick() < firstTick || part.firstTick() > lastTick);
        return new Artifacts(
                snapshots,
                Stream.concat(others, parts.stream())
                        .sorted(Comparator.comparingInt(OutputPart::firstTick))
                        .toList(),
                Math.max(sealedTick, lastTick));
    }

    public Artifacts truncateAfter(int tick) {
        return new Artifacts(
                snapshots.stream()
                        .filter(snapshot -> snapshot.getTick() <= tick)
                        .toList(),
                outputParts.stream()
                        .filter(part -> part.firstTick() <= tick)
                        .map(part -> new OutputPart(
                                part.blob(), part.firstTick(), Math.min(tick, part.lastTick()), part.tableName()))
                        .toList(),
                Math.min(sealedTick, tick));
    }
}
