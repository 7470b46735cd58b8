package io.tickgraph.protocol.run;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decides whether a worker has the memory for an executor and the disk for a replica. */
final class Capacity {
    private final RunLedger ledger;
    private final WorkerLinks links;
    private final Map<Integer, List<String>> topologyHolders = new HashMap<>();

    Capacity(RunLedger ledger, WorkerLinks links) {
        this.ledger = ledger;
        this.links = links;
    }

    /** Returns whether an executor of {@code shard} fits beside all the executors that are planned. */
    boolean hasSpareMemory(WorkerLink link, int shard) {
        return hasMemory(link, shard, member -> member.role.hasExecutor());
    }

    /** Returns whether an executor of {@code shard} fits if the optional executors yield. */
    boolean hasMemoryForPrimary(WorkerLink link, int shard) {
        return hasMemory(
                link, shard, member -> member.role == Role.PRIMARY || (member.isSuccessor && member.link.isAvailable));
    }

    boolean hasDiskForReplica(WorkerLink link, int shard) {
        // A replica that is being replaced needs room for one more checkpoint.
        long neededBytes = ledger.spec.stateBytes()[shard] + getMissingDiskBytes(link, shard);
        for (Member member : link.members) {
            neededBytes += getMissingDiskBytes(link, member.shard);
        }
        return link.getStorageError().isEmpty()
                && neededBytes <= link.view.capacity().freeDiskBytes();
    }

    boolean holdsTopology(WorkerLink link, int shard) {
        Report.ReplicaStatus replica = link.findReplica(shard);
        return replica != null ? replica.hasInputs() : getTopologyHolders(shard).contains(link.name);
    }

    /** Forgets the blob locations that the previous planning round looked up. */
    void startRound() {
        topologyHolders.clear();
    }

    List<String> getTopologyHolders(int shard) {
        return topologyHolders.computeIfAbsent(
                shard,
                _ -> ledger.services
                        .blobs()
                        .getHolderNames(ledger.graph.shards().get(shard)));
    }

    private long getMissingDiskBytes(WorkerLink link, int shard) {
        Report.ReplicaStatus replica = link.findReplica(shard);
        long storedBytes =
                replica != null && replica.checkpointTick() >= 0 ? ledger.spec.stateBytes()[shard] : 0;
        return ledger.spec.getReplicaDiskBytes(shard)
                - storedBytes
                + (holdsTopology(link, shard)
                        ? 0
                        : ledger.graph.shards().get(shard).sizeBytes());
    }

    private boolean hasMemory(WorkerLink link, int shard, Predicate<Member> isCounted) {
        WorkerCapacity capacity = link.view.capacity();
        long runId = ledger.run.id();
        long neededBytes = ledger.spec.memoryBytes()[shard];
        long machineBytes =
                neededBytes + ledger.services.directory().getMemoryBytesOfOtherRuns(link.getMachine(), runId);
        for (WorkerLink sibling : links.getAll()) {
            if (sibling.isAvailable && sibling.getMachine().equals(link.getMachine())) {
                machineBytes += getPlannedMemoryBytes(sibling, shard, isCounted);
            }
        }
        long workerBytes =
                neededBytes + capacity.getMemoryBytesOfOtherRuns(runId) + getPlannedMemoryBytes(link, shard, isCounted);
        return workerBytes <= capacity.memoryLimitBytes() && machineBytes <= capacity.machineMemoryBytes();
    }

    private long getPlannedMemoryBytes(WorkerLink link, int excludedShard, Predicate<Member> isCounted) {
        long plannedBytes = 0;
        for (Member member : link.members) {
            if (member.shard != excludedShard && isCounted.test(member)) {
                plannedBytes += ledger.spec.memoryBytes()[member.shard];
            }
        }
        return plannedBytes;
    }
}
