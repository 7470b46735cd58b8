package io.tickgraph.protocol.blob;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Selects workers for the copies of one list of blobs, given one set of live workers.
 *
 * <p>The list uses a pool of m machines, sorted by name. {@link ReplicaSets} ranks them for each blob, so
 * coordinators that place different blobs of a list agree without communicating.
 *
 * <p>Runs adopt those sets for their replicas, and a snapshot must survive the loss of one. Each snapshot therefore divides its
 * pool into random sets of three, and a blob stays in the set of the machine that wrote it.
 */
final class BlobPlacement {
    private static final int BASE_POOL_MACHINES = 32;
    private static final long MAX_BYTES_PER_MACHINE = 2L << 30;

    private final Map<String, List<Holder>> workersByMachine = new LinkedHashMap<>();
    private final Map<String, Integer> copyCountsByMachine = new HashMap<>();
    private final List<String> rankedMachines;
    private final List<String> pool;
    private final int maxCopiesPerMachine;
    private final BlobIndex index;
    private final Group group;

    /**
     * A list of blobs that are placed together.
     *
     * @param key selects the pool among machines that hold equally many of the blobs
     * @param totalBytes the size of one copy of all blobs, which may be an estimate
     * @param knownBlobs those of the {@code blobCount} blobs that the caller knows
     */
    record Group(String key, int blobCount, long totalBytes, List<BlobRef> knownBlobs, boolean isSnapshot) {
        static Group create(List<BlobRef> blobs) {
            return createWithKey(blobs.isEmpty() ? "" : blobs.getFirst().sha256(), blobs, false);
        }

        /** The key depends on every blob, because that of a sleeping shard recurs. */
        static Group createForSnapshot(List<BlobRef> blobs) {
            return createWithKey(
                    String.valueOf(blobs.stream().map(BlobRef::sha256).toList().hashCode()), blobs, true);
        }

        private static Group createWithKey(String key, List<BlobRef> blobs, boolean isSnapshot) {
            return new Group(
                    key,
                    blobs.size(),
                    blobs.stream().mapToLong(BlobRef::sizeBytes).sum(),
                    List.copyOf(blobs),
                    isSnapshot);
        }

        /** The pool grows by doubling, so that different estimates of {@code totalBytes} mostly agree on it. */
        int computePoolSize() {
            int maxSize = BASE_POOL_MACHINES;
            while (maxSize < blobCount && totalBytes / maxSize > MAX_BYTES_PER_MACHINE / BlobIndex.REPLICA_COUNT) {
                maxSize *= 2;
            }
            return Math.clamp(blobCount, BlobIndex.REPLICA_COUNT, maxSize);
        }
    }

    BlobPlacement(BlobIndex index, Group group) {
        this.index = index;
        this.group = group;
        Map<NodeIdentity, Integer> copyCountsByWorker = new HashMap<>();
        for (BlobRef blob : group.knownBlobs()) {
            for (HeldCopy held : index.getCopies(blob)) {
                if (held.holder().isActiveWorker()) {
                    copyCountsByWorker.merge(held.holder().identity, 1, Integer::sum);
                    recordCopy(held.holder());
                }
            }
        }
        Comparator<Holder> workerOrder = Comparator.comparing(Holder::isUnderDiskPressure)
                .thenComparingInt(worker -> -copyCountsByWorker.getOrDefault(worker.identity, 0))
                .thenComparingLong(worker -> computeRank(group.key(), worker.getMachine()));
        for (Holder worker : index.getWorkers().stream().sorted(workerOrder).toList()) {
            workersByMachine
                    .computeIfAbsent(worker.getMachine(), _ -> new ArrayList<>())
                    .add(worker);
        }
        rankedMachines = List.copyOf(workersByMachine.keySet());
        pool = group.isSnapshot()
                ? rankedMachines.stream()
                        .limit(Math.max(group.computePoolSize(), copyCountsByMachine.size()))
                        .sorted(Comparator.comparingLong(machine -> computeRank(group.key(), machine)))
                        .toList()
                : rankedMachines.stream()
                        .limit(group.computePoolSize())
                        .sorted()
                        .toList();
        maxCopiesPerMachine = BlobIndex.REPLICA_COUNT * Math.ceilDiv(group.blobCount(), Math.max(1, pool.size()));
    }

    /** Returns the rendezvous hash of {@code name} for {@code key}. */
    static long computeRank(String key, String name) {
        return Hashing.mix64(Hashing.mix64(key.hashCode()) + name.hashCode());
    }

    /** Selects an {@code eligible} worker for one more copy of the blob at {@code blobIndex} of the list. */
    Optional<Holder> selectWorker(int blobIndex, Predicate<Holder> eligible) {
        List<String> machines = rankPool(blobIndex);
        machines.addAll(rankedMachines);
        Optional<Holder> selected = findWorker(machines, eligible.and(worker -> !worker.isUnderDiskPressure()))
                .or(() -> findWorker(machines, eligible));
        selected.ifPresent(this::recordCopy);
        return selected;
    }

    private List<String> rankPool(int blobIndex) {
        int holderIndex =
                group.isSnapshot() ? findHolderIndex(group.knownBlobs().get(blobIndex)) : -1;
        if (holderIndex >= 0) {
            List<String> machines = new ArrayList<>(pool);
            Collections.rotate(machines, holderIndex % BlobIndex.REPLICA_COUNT - holderIndex);
            return machines;
        }
        List<String> preferred = ReplicaSets.rankMachines(blobIndex, pool.size())
                .mapToObj(pool::get)
                .toList();
        List<String> machines = new ArrayList<>(preferred);
        machines.removeIf(machine -> copyCountsByMachine.getOrDefault(machine, 0) >= maxCopiesPerMachine);
        machines.addAll(preferred);
        return machines;
    }

    /** Returns the index in the pool of a machine that has {@code blob}, or -1. */
    private int findHolderIndex(BlobRef blob) {
        return index.getCopies(blob).stream()
                .mapToInt(held -> pool.indexOf(held.holder().getMachine()))
                .max()
                .orElse(-1);
    }

    private Optional<Holder> findWorker(List<String> machines, Predicate<Holder> eligible) {
        return machines.stream()
                .flatMap(machine -> workersByMachine.getOrDefault(machine, List.of()).stream())
                .filter(eligible)
                .findFirst();
    }

    private void recordCopy(Holder worker) {
        copyCountsByMachine.merge(worker.getMachine(), 1, Integer::sum);
    }
}
