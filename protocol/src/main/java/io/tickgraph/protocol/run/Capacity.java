package io.tickgraph.protocol.run;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether a worker has the memory for an executor and the disk for a replica. */
final class Capacity {
    /** A heap holds several ticks of outboxes, inboxes and followers' records; see journal/dense-traffic.md. */
    private static final int HEAP_BYTES_PER_TRAFFIC_BYTE = 12;

    private final RunLedger ledger;
    private final WorkerLinks links;
    private final Runnable onHeapShortage;
    private final Map<Integer, List<String>> topologyHolders = new HashMap<>();
    /** The heap that each shard's executor needs if it keeps sending and receiving as much as in its last tick. */
    private final long[] heapBytes;

    private final Set<WorkerLink> linksWithHeapShortage = new HashSet<>();

    Capacity(RunLedger ledger, WorkerLinks links, Runnable onHeapShortage) {
        this.ledger = ledger;
        this.links = links;
        this.onHeapShortage = onHeapShortage;
        heapBytes = new long[ledger.spec.getShardCount()];
    }

    void recordTraffic(Report.ShardReport report) {
        heapBytes[report.shard()] =
                (long) HEAP_BYTES_PER_TRAFFIC_BYTE * Math.max(report.logBytes(), report.outboxBytes());
    }

    void forgetSleepingTraffic(BitSet awakeShards) {
        for (int shard = awakeShards.nextClearBit(0);
                shard < heapBytes.length;
                shard = awakeShards.nextClearBit(shard + 1)) {
            heapBytes[shard] = 0;
        }
    }

    long getHeapBytes(int shard) {
        return heapBytes[shard];
    }

    /** Requests a planning round, which precedes the next release, if the primaries have outgrown the worker's heap. */
    void checkHeap(WorkerLink link) {
        if (exceedsHeap(link)) {
            onHeapShortage.run();
        }
    }

    /** Returns whether the worker must give up a further primary in this round. */
    boolean lacksHeap(WorkerLink link) {
        return linksWithHeapShortage.contains(link) && exceedsHeap(link);
    }

    private boolean exceedsHeap(WorkerLink link) {
        return sumPlannedBytes(heapBytes, link, -1, member -> member.role == Role.PRIMARY)
                > link.view.capacity().heapBytes();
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

    void startRound() {
        topologyHolders.clear();
        linksWithHeapShortage.clear();
        links.getAll().stream().filter(this::exceedsHeap).forEach(linksWithHeapShortage::add);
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
                machineBytes += sumPlannedBytes(ledger.spec.memoryBytes(), sibling, shard, isCounted);
            }
        }
        long workerBytes = neededBytes
                + capacity.getMemoryBytesOfOtherRuns(runId)
                + sumPlannedBytes(ledger.spec.memoryBytes(), link, shard, isCounted);
        return workerBytes <= capacity.memoryLimitBytes()
                && machineBytes <= capacity.machineMemoryBytes()
                && heapBytes[shard] + sumPlannedBytes(heapBytes, link, shard, isCounted) <= capacity.heapBytes();
    }

    private static long sumPlannedBytes(
            long[] bytesByShard, WorkerLink link, int excludedShard, Predicate<Member> isCounted) {
        long plannedBytes = 0;
        for (Member member : link.members) {
            if (member.shard != excludedShard && isCounted.test(member)) {
                plannedBytes += bytesByShard[member.shard];
            }
        }
        return plannedBytes;
    }
}
