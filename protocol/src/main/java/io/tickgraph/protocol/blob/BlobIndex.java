package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The inventories that a catalog has received, joined with the liveness of their holders. */
final class BlobIndex {
    static final int REPLICA_COUNT = 3;
    private static final long HOLDER_EXPIRY_NANOS = MINUTES.toNanos(5);
    private static final int MAX_WORKER_SOURCES = 6;

    private final Environment environment;
    private final LiveNodes liveNodes;
    private final Map<NodeIdentity, Holder> holders = new LinkedHashMap<>();
    private final Map<BlobRef, List<HeldCopy>> copiesByBlob = new LinkedHashMap<>();
    /** The number of times that each referenced blob occurs in {@link #referencedGroups}. */
    private final Map<BlobRef, Integer> referenceCounts = new HashMap<>();

    private final Set<BlobRef> unsettledBlobs = new LinkedHashSet<>();
    private Set<List<BlobRef>> referencedGroups = Set.of();
    private List<NodeIdentity> workerIdentities = List.of();
    private List<NodeIdentity> coordinatorIdentities = List.of();
    private List<Holder> workers = List.of();
    private List<Holder> coordinators = List.of();
    private List<String> drainedNames = List.of();
    private boolean hasSeveralRacks;
    private long machineCount;
    private long machineCountSinceNanos;
    private long livenessVersion;
    private long inventoryVersion;

    BlobIndex(Environment environment, LiveNodes liveNodes) {
        this.environment = environment;
        this.liveNodes = liveNodes;
    }

    List<Holder> getWorkers() {
        return workers;
    }

    List<Holder> getCoordinators() {
        return coordinators;
    }

    /**
     * Returns the blobs that may need maintenance. The others, which are nearly all, are referenced and have exactly
     * three copies, on active workers of distinct machines, and not in only one of several racks.
     */
    Set<BlobRef> getUnsettledBlobs() {
        return unsettledBlobs;
    }

    boolean hasInventory(String name) {
        return holders.values().stream()
                .anyMatch(holder -> holder.isLive
                        && holder.sequence > 0
                        && holder.identity.name().equals(name));
    }

    Stream<HeldCopy> streamUnreadableCopies() {
        return holders.values().stream()
                .filter(holder -> holder.isLive)
                .flatMap(holder -> holder.unreadableCopies.values().stream());
    }

    int countBlobs() {
        return copiesByBlob.size();
    }

    boolean isReferenced(BlobRef blob) {
        return referenceCounts.containsKey(blob);
    }

    /** Replaces the referenced lists of blobs, and returns the blobs that have lost their last reference. */
    List<BlobRef> setReferencedGroups(Set<List<BlobRef>> groups) {
        List<BlobRef> added = listBlobsOfOtherGroups(groups, referencedGroups);
        List<BlobRef> removed = listBlobsOfOtherGroups(referencedGroups, groups);
        referencedGroups = groups;
        added.forEach(blob -> changeReferenceCount(blob, 1));
        removed.forEach(blob -> changeReferenceCount(blob, -1));
        return removed.stream().filter(blob -> !isReferenced(blob)).toList();
    }

    /** Returns the known copies of {@code blob}, including those of holders that are not live. */
    List<HeldCopy> getCopies(BlobRef blob) {
        return copiesByBlob.getOrDefault(blob, List.of());
    }

    /** Counts the machines with a holder of {@code blob} that passes {@code filter}, up to {@link #REPLICA_COUNT}. */
    int countMachines(BlobRef blob, Predicate<Holder> filter) {
        return (int) getCopies(blob).stream()
                .map(HeldCopy::holder)
                .filter(filter)
                .map(Holder::getMachine)
                .distinct()
                .limit(REPLICA_COUNT)
                .count();
    }

    /** Returns whether the holders of {@code blob} that pass {@code filter} share one rack, although there are others. */
    boolean isInOneRack(BlobRef blob, Predicate<Holder> filter) {
        return hasSeveralRacks
                && countRacks(getCopies(blob).stream().map(HeldCopy::holder).filter(filter)) == 1;
    }

    /** Returns whether the active workers have different rack labels. */
    boolean hasSeveralRacks() {
        return hasSeveralRacks;
    }

    /** Counts up to two racks. */
    private static long countRacks(Stream<Holder> holders) {
        return holders.map(Holder::getRack).distinct().limit(2).count();
    }

    /** Returns the number of worker machines that should hold each blob. */
    int getTargetMachineCount() {
        return Math.clamp(machineCount, 1, REPLICA_COUNT);
    }

    long getMachineCountSinceNanos() {
        return machineCountSinceNanos;
    }

    long getLivenessVersion() {
        return livenessVersion;
    }

    /** Returns a value that grows with every change of an inventory or of the live processes. */
    long getVersion() {
        return livenessVersion + inventoryVersion;
    }

    /** Returns live holders, workers first, in an order that differs between readers to spread their load. */
    List<String> findSources(BlobRef blob, String readerAddress, boolean includeCoordinators) {
        String key = blob.sha256() + readerAddress;
        List<Holder> sources = getCopies(blob).stream()
                .map(HeldCopy::holder)
                .filter(holder -> holder.isLive && !holder.identity.address().equals(readerAddress))
                .sorted(Comparator.comparingLong(holder -> BlobPlacement.computeRank(key, holder.identity.name())))
                .toList();
        return Stream.concat(
                        sources.stream().filter(holder -> holder.isWorker).limit(MAX_WORKER_SOURCES),
                        sources.stream().filter(holder -> includeCoordinators && !holder.isWorker))
                .map(holder -> holder.identity.address())
                .toList();
    }

    void refreshLiveness() {
        List<NodeIdentity> currentWorkers = liveNodes.getWorkers();
        List<NodeIdentity> currentCoordinators = liveNodes.getCoordinators();
        List<String> currentDrained = liveNodes.getDrainedNames();
        if (currentWorkers.equals(workerIdentities)
                && currentDrained.equals(drainedNames)
                && currentCoordinators.equals(coordinatorIdentities)) {
            return;
        }
        long nowNanos = environment.getNanos();
        Set<Holder> previousWorkers = Set.copyOf(workers);
        for (Holder holder : holders.values()) {
            if (holder.isLive) {
                holder.isLive = false;
                holder.lastLiveNanos = nowNanos;
            }
        }
        // While the directory returns this same instance, the comparison above takes constant time.
        workerIdentities = currentWorkers;
        coordinatorIdentities = List.copyOf(currentCoordinators);
        drainedNames = currentDrained;
        workers = markLive(workerIdentities, true).stream()
                .filter(Holder::isActiveWorker)
                .toList();
        coordinators = markLive(coordinatorIdentities, false);
        holders.values().stream()
                .filter(holder -> holder.isActiveWorker() != previousWorkers.contains(holder))
                .forEach(holder -> holder.copies.keySet().forEach(this::classifyBlob));
        if (hasSeveralRacks != (countRacks(workers.stream()) > 1)) {
            hasSeveralRacks = !hasSeveralRacks;
            copiesByBlob.keySet().forEach(this::classifyBlob);
        }
        long currentMachineCount =
                workers.stream().map(Holder::getMachine).distinct().count();
        if (currentMachineCount != machineCount) {
            machineCount = currentMachineCount;
            machineCountSinceNanos = nowNanos;
        }
        livenessVersion++;
    }

    /** Requests the missing inventories, and drops those of processes that have long been absent. */
    void reconcileHolders() {
        refreshLiveness();
        for (Holder holder : List.copyOf(holders.values())) {
            if (holder.isLive && holder.sequence == 0) {
                environment.send(holder.identity.address(), new BlobMessage.InventoryRequest());
            } else if (!holder.isLive && environment.getNanos() - holder.lastLiveNanos > HOLDER_EXPIRY_NANOS) {
                List.copyOf(holder.copies.keySet()).forEach(blob -> removeCopy(holder, blob));
                holders.remove(holder.identity);
            }
        }
    }

    void handleInventory(String senderAddress, BlobMessage.Inventory inventory) {
        Holder holder = getOrAddHolder(inventory.holder());
        if (inventory.baseSequence() > holder.sequence) {
            environment.send(senderAddress, new BlobMessage.InventoryRequest());
            return;
        }
        if (inventory.sequence() > holder.sequence) {
            Set<BlobRef> removed =
                    new LinkedHashSet<>(inventory.baseSequence() == 0 ? holder.copies.keySet() : inventory.removed());
            for (BlobMessage.Copy copy : inventory.copies()) {
                removed.remove(copy.blob());
                putCopy(holder, copy);
            }
            removed.forEach(blob -> removeCopy(holder, blob));
            updateUnreadableCopies(holder, inventory);
            holder.sequence = inventory.sequence();
            holder.freeBytes = inventory.freeBytes();
            inventoryVersion++;
        }
        environment.send(senderAddress, new BlobMessage.InventoryAck(holder.identity.incarnation(), holder.sequence));
    }

    private void updateUnreadableCopies(Holder holder, BlobMessage.Inventory inventory) {
        if (inventory.baseSequence() == 0) {
            holder.unreadableCopies.clear();
        }
        inventory.removed().forEach(holder.unreadableCopies::remove);
        inventory.copies().forEach(copy -> holder.unreadableCopies.remove(copy.blob()));
        long nowNanos = environment.getNanos();
        inventory
                .unreadableCopies()
                .forEach(copy ->
                        holder.unreadableCopies.put(copy.blob(), new HeldCopy(holder, copy, nowNanos, nowNanos)));
    }

    private List<Holder> markLive(List<NodeIdentity> identities, boolean isWorker) {
        List<Holder> result = identities.stream().map(this::getOrAddHolder).toList();
        for (Holder holder : result) {
            holder.isLive = true;
            holder.isWorker = isWorker;
            holder.isDrained = drainedNames.contains(holder.identity.name());
        }
        return result;
    }

    private Holder getOrAddHolder(NodeIdentity identity) {
        return holders.computeIfAbsent(identity, _ -> new Holder(identity, environment.getNanos()));
    }

    private void putCopy(Holder holder, BlobMessage.Copy copy) {
        HeldCopy previous = holder.copies.get(copy.blob());
        long nowNanos = environment.getNanos();
        long versionNanos =
                previous != null && previous.copy().version() == copy.version() ? previous.versionNanos() : nowNanos;
        removeCopy(holder, copy.blob());
        var held = new HeldCopy(holder, copy, versionNanos, nowNanos);
        holder.copies.put(copy.blob(), held);
        holder.heldBytes += copy.blob().sizeBytes();
        copiesByBlob
                .computeIfAbsent(copy.blob(), _ -> new ArrayList<>(REPLICA_COUNT + 1))
                .add(held);
        classifyBlob(copy.blob());
    }

    private void removeCopy(Holder holder, BlobRef blob) {
        HeldCopy held = holder.copies.remove(blob);
        if (held != null) {
            holder.heldBytes -= blob.sizeBytes();
            getCopies(blob).remove(held);
            copiesByBlob.remove(blob, List.<HeldCopy>of());
            classifyBlob(blob);
        }
    }

    private static List<BlobRef> listBlobsOfOtherGroups(Set<List<BlobRef>> groups, Set<List<BlobRef>> excludedGroups) {
        return groups.stream()
                .filter(group -> !excludedGroups.contains(group))
                .flatMap(List::stream)
                .toList();
    }

    private void changeReferenceCount(BlobRef blob, int delta) {
        referenceCounts.merge(blob, delta, Integer::sum);
        referenceCounts.remove(blob, 0);
        classifyBlob(blob);
    }

    private void classifyBlob(BlobRef blob) {
        int copyCount = getCopies(blob).size();
        boolean isSettled = isReferenced(blob)
                ? copyCount == REPLICA_COUNT
                        && countMachines(blob, Holder::isActiveWorker) == REPLICA_COUNT
                        && !isInOneRack(blob, Holder::isActiveWorker)
                : copyCount == 0;
        if (isSettled) {
            unsettledBlobs.remove(blob);
        } else {
            unsettledBlobs.add(blob);
        }
    }
}
