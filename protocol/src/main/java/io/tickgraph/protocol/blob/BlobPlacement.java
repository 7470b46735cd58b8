package io.tickgraph.protocol.blob;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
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
 */
final class BlobPlacement {
    private static final int BASE_POOL_MACHINES = 32;
    private static final long MAX_BYTES_PER_MACHINE = 2L << 30;

    private final Map<String, List<Holder>> workersByMachine = new LinkedHashMap<>();
    private final Map<String, Integer> copyCountsByMachine = new HashMap<>();
    private final List<String> rankedMachines;
    private final List<String> pool;
    private final int maxCopiesPerMachine;

    /**
     * A list of blobs that are placed together.
     *
     * @param key selects the pool among machines that hold equally many of the blobs
     * @param totalBytes the size of one copy of all blobs, which may be an estimate
     * @param knownBlobs those of the {@code blobCount} blobs that the caller knows
     */
    record Group(String key, int blobCount, long totalBytes, List<BlobRef> knownBlobs) {
        static Group create(List<BlobRef> blobs) {
            return new Group(
                    blobs.isEmpty() ? "" : blobs.getFirst().sha256(),
                    blobs.size(),
                    blobs.stream().mapToLong(BlobRef::sizeBytes).sum(),
                    List.copyOf(blobs));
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
        pool = rankedMachines.stream().limit(group.computePoolSize()).sorted().toList();
        maxCopiesPerMachine = BlobIndex.REPLICA_COUNT * Math.ceilDiv(group.blobCount(), Math.max(1, pool.size()));
    }

    /** Returns the rendezvous hash of {@code name} for {@code key}. */
    static long computeRank(String key, String name) {
        return Hashing.mix64(Hashing.mix64(key.hashCode()) + name.hashCode());
    }

    /** Selects an {@code eligible} worker for one more copy of the blob at {@code blobIndex} of the list. */
    Optional<Holder> selectWorker(int blobIndex, Predicate<Holder> eligible) {
        List<String> preferred = ReplicaSets.rankMachines(blobIndex, pool.size())
                .mapToObj(pool::get)
                .toList();
        List<String> machines = new ArrayList<>(preferred);
        machines.removeIf(machine -> copyCountsByMachine.getOrDefault(machine, 0) >= maxCopiesPerMachine);
        machines.addAll(preferred);
        machines.addAll(rankedMachines);
        Optional<Holder> selected = findWorker(machines, eligible.and(worker -> !worker.isUnderDiskPressure()))
                .or(() -> findWorker(machines, eligible));
        selected.ifPresent(this::recordCopy);
        return selected;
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
