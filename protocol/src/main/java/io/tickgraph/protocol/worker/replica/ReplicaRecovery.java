package io.tickgraph.protocol.worker.replica;

import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.LogSegments;
import io.tickgraph.storage.RunFiles;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a run's replicas from its directory, in a task. Whatever it finds, old or partial, is a true prefix of some
 * execution; the coordinator decides by hash whether that is the committed one.
 */
public final class ReplicaRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRecovery.class);
    private static final Pattern SEGMENT_NAME =
            Pattern.compile(RunFiles.SEGMENT_PREFIX + "(\\d{1,9})(?:" + LogStore.LIMIT_SEPARATOR + "(\\d{1,18}))?");

    final Replica[] replicas;
    final List<LogStore.Segment> segments = new ArrayList<>();
    final Map<Integer, String> damageByShard = new TreeMap<>();
    int firstFreeSegmentNumber;
    /** The last segment, if it could not be written again. Its records are readable, but may not be durable. */
    Optional<String> unconfirmedSegmentPath = Optional.empty();

    final RunDescription run;
    final RunDirectory directory;
    private final Map<Link, Located> successors = new HashMap<>();

    private record Link(int shard, LogPosition previous) {}

    private record Located(LogStore.Segment segment, LogSegments.ScannedRecord scanned) {}

    private record SegmentName(String name, int number, long limitBytes) {}

    public ReplicaRecovery(RunDescription run, RunDirectory directory) {
        this.run = run;
        this.directory = directory;
        replicas = new Replica[run.spec().getShardCount()];
        Arrays.setAll(replicas, Replica::new);
    }

    /** Reads the directory. Everything that it accepts is synced first, since a killed process may not have done so. */
    public ReplicaRecovery readDirectory() throws IOException {
        Disk disk = directory.getDisk();
        Set<String> names = directory.removeDiscardedFiles();
        if (names.isEmpty()) {
            return this;
        }
        directory.syncDirectory();
        var segmentNames = new ArrayList<SegmentName>();
        for (String name : names) {
            Matcher matcher = SEGMENT_NAME.matcher(name);
            if (matcher.matches()) {
                long limitBytes = matcher.group(2) == null ? Long.MAX_VALUE : Long.parseLong(matcher.group(2));
                segmentNames.add(new SegmentName(name, Integer.parseInt(matcher.group(1)), limitBytes));
            } else if (name.startsWith(RunFiles.TEMPORARY_PREFIX)) {
                disk.deletePath(directory.resolvePath(name));
            }
        }
        segmentNames.sort(Comparator.comparingInt(SegmentName::number));
        if (!segmentNames.isEmpty()) {
            String path = directory.resolvePath(segmentNames.getLast().name());
            try {
                rewriteSegment(directory, path);
            } catch (IOException exception) {
                // A worker with a full disk must still serve its replicas to others.
                LOGGER.warn("Cannot rewrite the log segment {}: {}", path, exception.toString());
                unconfirmedSegmentPath = Optional.of(path);
            }
        }
        segmentNames.forEach(this::scanSegment);
        for (Replica replica : replicas) {
            if (names.contains(RunFiles.CHECKPOINT_PREFIX + replica.shard)) {
                verifyCheckpoint(replica, names);
            }
            followChain(replica);
        }
        return this;
    }

    /**
     * The previous process may have died between a failed fsync of its last segment and marking it. Another fsync would
     * then succeed without writing the lost pages, so the content is written again.
     */
    static void rewriteSegment(RunDirectory directory, String path) throws IOException {
        Disk disk = directory.getDisk();
        String copyPath = directory.resolvePath(RunFiles.TEMPORARY_PREFIX + "segment");
        try (DiskFile source = disk.openFile(path);
                DiskFile copy = disk.createFile(copyPath)) {
            DiskStreams.openInput(source).transferTo(DiskStreams.openOutput(copy));
            copy.syncContent();
        } catch (IOException exception) {
            disk.deletePath(copyPath);
            throw exception;
        }
        disk.renamePath(copyPath, path);
        directory.syncDirectory();
    }

    private void scanSegment(SegmentName name) {
        String path = directory.resolvePath(name.name());
        firstFreeSegmentNumber = name.number() + 1;
        try {
            var segment = new LogStore.Segment(path, directory.getDisk().openFile(path));
            segments.add(segment);
            segment.file.syncContent();
            for (LogSegments.ScannedRecord scanned : LogSegments.scanRecords(segment.file, run.runKey())) {
                LogRecord.Header header = scanned.header();
                if (scanned.offset() < name.limitBytes() && !isDiscarded(header)) {
                    successors.put(new Link(header.shard(), header.previous()), new Located(segment, scanned));
                }
            }
        } catch (IOException exception) {
            LOGGER.warn("Ignoring the unreadable log segment {}: {}", path, exception.toString());
        }
    }

    private boolean isDiscarded(LogRecord.Header header) {
        return header.generation() < run.discards().size()
                && header.position().tick()
                        > run.discards().get(header.generation()).committedTick();
    }

    private void verifyCheckpoint(Replica replica, Set<String> names) {
        try (StoredCheckpoint checkpoint = directory.openCheckpoint(replica.shard)) {
            if (checkpoint.getLayout().isSnapshot()
                    && !names.contains(
                            RunFiles.getSnapshotMarkerName(run.runKey(), replica.shard, checkpoint.getLayout()))) {
                throw new IOException(
                        "The checkpoint of shard=" + replica.shard + " is damaged, or is another run's snapshot");
            }
            checkpoint.syncContent();
            // CheckpointServer verifies heavy checkpoints later, so that reading gigabytes does not delay a restart.
            replica.checkpoint = run.spec().isHeavy(replica.shard)
                    ? checkpoint.readPosition(run.runKey(), replica.shard)
                    : checkpoint.verifyBlocks(run.runKey(), replica.shard);
            replica.layout = checkpoint.getLayout();
        } catch (IOException exception) {
            damageByShard.put(replica.shard, exception.toString());
        }
    }

    private void followChain(Replica replica) {
        Located next;
        while ((next = successors.remove(new Link(replica.shard, replica.getLastPosition()))) != null) {
            var entry = new LogEntry(next.scanned().header(), next.scanned().sizeBytes());
            entry.setLocation(next.segment(), next.scanned().offset());
            replica.addEntry(entry);
        }
    }
}
