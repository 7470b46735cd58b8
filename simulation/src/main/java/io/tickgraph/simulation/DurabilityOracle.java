package io.tickgraph.simulation;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.LogSegments;
import io.tickgraph.storage.RunFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;

/** Reads the simulated disks directly, to know which positions would survive a power loss on which machines. */
final class DurabilityOracle {
    private final World world;
    private final Map<Key, Set<String>> machinesByPosition = new HashMap<>();
    private final Map<Inode, Parsed> parsedFiles = new WeakHashMap<>();

    private record Key(long runId, int shard, LogPosition position) {}

    private record Parsed(
            int syncedBytes,
            Map<Integer, Map<LogPosition, List<LogPosition>>> successors,
            Optional<LogPosition> checkpoint) {}

    DurabilityOracle(World world) {
        this.world = world;
    }

    /** Returns the number of machines on which a replica has been durable through {@code position}. */
    int countMachines(long runId, int shard, LogPosition position) {
        return machinesByPosition
                .getOrDefault(new Key(runId, shard, position), Set.of())
                .size();
    }

    /** Checks that each position that a worker calls durable can be rebuilt from its synced files alone. */
    void checkStatus(Host host, Report.Status status) {
        long runId = status.sender().run().runId();
        for (Report.ReplicaStatus replica : status.replicas()) {
            LogPosition claimed = replica.durable();
            Set<LogPosition> reachable = findReachablePositions(host, runId, replica.shard());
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

    /** Returns the checkpoint's position, followed by those that the log leads to from there. */
    private Set<LogPosition> findReachablePositions(Host host, long runId, int shard) {
        long runKey = RunFiles.computeRunKey(SimulatedCluster.CLUSTER_ID, runId);
        Map<String, Inode> files = host.disk.getDurableFiles(RunFiles.getDirectory(runId));
        String checkpointPath = RunFiles.getCheckpointPath(runId, shard);
        var positions = new ArrayList<>(List.of(LogPosition.INITIAL));
        var segments = new ArrayList<Map<LogPosition, List<LogPosition>>>();
        files.forEach((path, inode) -> {
            if (path.equals(checkpointPath)) {
                parseFile(host, inode, runKey, shard).checkpoint().ifPresent(position -> positions.set(0, position));
            } else if (path.contains(RunFiles.SEGMENT_PREFIX)) {
                segments.add(parseFile(host, inode, runKey, -1).successors().getOrDefault(shard, Map.of()));
            }
        });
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

    /** Parses the checkpoint of {@code checkpointShard}, or a log segment if that is -1. */
    private Parsed parseFile(Host host, Inode inode, long runKey, int checkpointShard) {
        Parsed parsed = parsedFiles.get(inode);
        if (parsed != null && parsed.syncedBytes() == inode.syncedBytes) {
            return parsed;
        }
        parsed = new Parsed(inode.syncedBytes, new HashMap<>(), Optional.empty());
        try (DiskFile file = host.disk.openInode(inode.copyPrefix(inode.syncedBytes))) {
            if (checkpointShard >= 0) {
                parsed = new Parsed(
                        inode.syncedBytes, Map.of(), Optional.of(CheckpointFile.verify(file, runKey, checkpointShard)));
            } else {
                for (LogSegments.ScannedRecord record : LogSegments.scanRecords(file, runKey)) {
                    LogRecord.Header header = record.header();
                    parsed.successors()
                            .computeIfAbsent(header.shard(), _ -> new HashMap<>())
                            .computeIfAbsent(header.previous(), _ -> new ArrayList<>())
                            .add(header.position());
                }
            }
        } catch (IOException exception) {
            world.recordPath("observed: unreadable checkpoint file", exception);
        }
        parsedFiles.put(inode, parsed);
        return parsed;
    }
}
