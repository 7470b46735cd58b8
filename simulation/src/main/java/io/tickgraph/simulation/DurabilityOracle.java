package io.tickgraph.simulation;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.LogSegments;
import io.tickgraph.storage.RunFiles;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;

/** Reads the simulated disks directly, to know which positions would survive a power loss on which machines. */
final class DurabilityOracle {
    private final World world;
    private final Map<Key, Set<String>> machinesByPosition = new HashMap<>();
    private final Map<RunEpoch, RunDescription> descriptionsByEpoch = new HashMap<>();
    private final Map<Inode, Parsed> parsedFiles = new WeakHashMap<>();

    private final Map<Inode, Verified> verifiedCheckpoints = new WeakHashMap<>();

    private record Key(long runId, int shard, LogPosition position) {}

    private record Parsed(int syncedBytes, Map<Integer, Map<LogPosition, List<LogPosition>>> successors) {}

    /** The files of one generation of a run on one host. */
    private record DurableFiles(long runKey, String pathPrefix, Map<String, Inode> inodes, List<Parsed> segments) {}

    private record Verified(int syncedBytes, LogPosition position, CheckpointLayout layout) {}

    DurabilityOracle(World world) {
        this.world = world;
    }

    /** Returns the number of machines on which a replica has been durable through {@code position}. */
    int countMachines(long runId, int shard, LogPosition position) {
        return machinesByPosition
                .getOrDefault(new Key(runId, shard, position), Set.of())
                .size();
    }

    /** A worker reports on a run only after it has received a {@code descriptor}. */
    void recordDescriptor(Order.Descriptor descriptor) {
        descriptionsByEpoch.computeIfAbsent(
                descriptor.run(), _ -> RunDescription.create(descriptor, SimulatedCluster.CLUSTER_ID));
    }

    /** Checks that each position that a worker calls durable can be rebuilt from its synced files alone. */
    void checkStatus(Host host, Report.Status status) {
        long runId = status.sender().run().runId();
        if (status.replicas().isEmpty()) {
            return;
        }
        DurableFiles files = listDurableFiles(host, status.sender().run());
        for (Report.ReplicaStatus replica : status.replicas()) {
            LogPosition claimed = replica.durable();
            Set<LogPosition> reachable = findReachablePositions(host, files, replica.shard());
            // A checkpoint that is being installed may already supersede the claim.
            boolean isSuperseded = reachable.iterator().next().tick() > claimed.tick();
            world.checkInvariant(
                    reachable.contains(claimed) || isSuperseded || host.hasDamagedFiles,
                    () -> "Durability: " + host.name + " claims " + claimed + " of shard " + replica.shard()
                            + ", which a power loss would lose");
            reachable.add(claimed);
            for (LogPosition position : reachable) {
                machinesByPosition
                        .computeIfAbsent(new Key(runId, replica.shard(), position), _ -> new HashSet<>())
                        .add(host.machine);
            }
        }
    }

    private DurableFiles listDurableFiles(Host host, RunEpoch epoch) {
        RunDescription run = Objects.requireNonNull(descriptionsByEpoch.get(epoch));
        String directory = RunFiles.getDirectory(run.getId());
        Map<String, Inode> inodes = host.disk.getDurableFiles(directory);
        String pathPrefix = directory + "/" + RunFiles.getNamePrefix(run.getFirstValidGeneration());
        String segmentPrefix = pathPrefix + RunFiles.SEGMENT_PREFIX;
        List<Parsed> segments = inodes.entrySet().stream()
                .filter(file -> file.getKey().startsWith(segmentPrefix))
                .map(file -> parseSegment(host, file.getValue(), run.runKey()))
                .toList();
        return new DurableFiles(run.runKey(), pathPrefix, inodes, segments);
    }

    /** Returns the checkpoint's position, followed by those that the log leads to from there. */
    private Set<LogPosition> findReachablePositions(Host host, DurableFiles files, int shard) {
        Inode checkpoint = files.inodes().get(files.pathPrefix() + RunFiles.CHECKPOINT_PREFIX + shard);
        var positions = new ArrayList<LogPosition>();
        positions.add(Optional.ofNullable(checkpoint)
                .map(inode -> verifyCheckpoint(host, inode, files.runKey(), shard))
                .filter(verified -> !verified.layout().isSnapshot()
                        || files.inodes()
                                .containsKey(files.pathPrefix()
                                        + RunFiles.getSnapshotMarkerName(files.runKey(), shard, verified.layout())))
                .map(Verified::position)
                .orElse(LogPosition.INITIAL));
        List<Map<LogPosition, List<LogPosition>>> segments = files.segments().stream()
                .map(segment -> segment.successors().getOrDefault(shard, Map.of()))
                .toList();
        var reachable = new LinkedHashSet<>(positions);
        for (int index = 0; index < positions.size(); index++) {
            for (Map<LogPosition, List<LogPosition>> successors : segments) {
                for (LogPosition successor : successors.getOrDefault(positions.get(index), List.of())) {
                    if (reachable.add(successor)) {
                        positions.add(successor);
                    }
                }
            }
        }
        return reachable;
    }

    /** The position is {@link LogPosition#INITIAL} for an unreadable checkpoint. */
    private Verified verifyCheckpoint(Host host, Inode inode, long runKey, int shard) {
        int syncedBytes = inode.syncedBytes;
        Verified verified = verifiedCheckpoints.get(inode);
        if (verified != null && verified.syncedBytes() == syncedBytes) {
            return verified;
        }
        verified = new Verified(syncedBytes, LogPosition.INITIAL, CheckpointLayout.EMPTY);
        try (var checkpoint = new StoredCheckpoint(openSynced(host, inode))) {
            verified = new Verified(syncedBytes, checkpoint.verifyBlocks(runKey, shard), checkpoint.getLayout());
        } catch (IOException exception) {
            world.recordPath("observed: unreadable checkpoint file", exception);
        }
        verifiedCheckpoints.put(inode, verified);
        return verified;
    }

    private static DiskFile openSynced(Host host, Inode inode) {
        return host.disk.openInode(inode.copyPrefix(inode.syncedBytes));
    }

    private Parsed parseSegment(Host host, Inode inode, long runKey) {
        Parsed parsed = parsedFiles.get(inode);
        if (parsed != null && parsed.syncedBytes() == inode.syncedBytes) {
            return parsed;
        }
        parsed = new Parsed(inode.syncedBytes, new HashMap<>());
        try (DiskFile file = openSynced(host, inode)) {
            for (LogSegments.ScannedRecord record : LogSegments.scanRecords(file, runKey)) {
                LogRecord.Header header = record.header();
                parsed.successors()
                        .computeIfAbsent(header.shard(), _ -> new HashMap<>())
                        .computeIfAbsent(header.previous(), _ -> new ArrayList<>())
                        .add(header.position());
            }
        } catch (IOException exception) {
            world.recordPath("observed: unreadable log segment", exception);
        }
        parsedFiles.put(inode, parsed);
        return parsed;
    }
}
