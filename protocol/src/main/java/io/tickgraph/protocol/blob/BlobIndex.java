package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The inventories that a catalog has received, joined with the liveness of their holders. */
final class BlobIndex {
    static final int REPLICA_COUNT = 3;
    private static final long HOLDER_EXPIRY_NANOS = MINUTES.toNanos(5);
    private static final int MAX_WORKER_SOURCES = 6;

    /** {@code CatalogHeapTest} compares these with the live heap. */
    private static final long HEAP_BYTES_PER_BLOB = 300;

    private static final long HEAP_BYTES_PER_COPY = 70;

    private final Environment environment;
    private final LiveNodes liveNodes;
    private final Map<NodeIdentity, Holder> holders = new LinkedHashMap<>();
    private final Map<BlobRef, Entry> entries = new LinkedHashMap<>();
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

    /** A blob with a copy or a reference. There are millions, so each has one instance of its {@link BlobRef}. */
    private static final class Entry {
        BlobRef blob;
        List<HeldCopy> copies = List.of();

        /** The number of times that the blob occurs in {@link #referencedGroups}. */
        int referenceCount;

        Entry(BlobRef blob) {
            this.blob = blob;
        }
    }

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

    long estimateHeapBytes() {
        return entries.size() * HEAP_BYTES_PER_BLOB
                + holders.values().stream()
                                .mapToLong(holder -> holder.copyCount)
                                .sum()
                        * HEAP_BYTES_PER_COPY;
    }

    boolean isReferenced(BlobRef blob) {
        Entry entry = entries.get(blob);
        return entry != null && entry.referenceCount > 0;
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
        Entry entry = entries.get(blob);
        return entry == null ? List.of() : entry.copies;
    }

    boolean hasCopy(Holder holder, BlobRef blob) {
        return findCopy(holder, blob).isPresent();
    }

    private Optional<HeldCopy> findCopy(Holder holder, BlobRef blob) {
        return getCopies(blob).stream()
                .filter(held -> held.holder().equals(holder))
                .findFirst();
    }

    /** Scans all blobs unless {@code selected} have no copy. A map in each holder would take a third of the heap. */
    private List<BlobRef> listBlobs(Set<Holder> selected) {
        var blobs = new ArrayList<BlobRef>();
        if (selected.stream().anyMatch(holder -> holder.copyCount > 0)) {
            for (Entry entry : entries.values()) {
                for (HeldCopy held : entry.copies) {
                    if (selected.contains(held.holder())) {
                        blobs.add(entry.blob);
                        break;
                    }
                }
            }
        }
        return blobs;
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
        listBlobs(holders.values().stream()
                        .filter(holder -> holder.isActiveWorker() != previousWorkers.contains(holder))
                        .collect(Collectors.toSet()))
                .forEach(this::classifyBlob);
        if (hasSeveralRacks != (countRacks(workers.stream()) > 1)) {
            hasSeveralRacks = !hasSeveralRacks;
            entries.keySet().forEach(this::classifyBlob);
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
        var expired = new HashSet<Holder>();
        for (Holder holder : holders.values()) {
            if (holder.isLive && holder.sequence == 0) {
                environment.send(holder.identity.address(), new BlobMessage.InventoryRequest());
            } else if (!holder.isLive && environment.getNanos() - holder.lastLiveNanos > HOLDER_EXPIRY_NANOS) {
                expired.add(holder);
            }
        }
        for (BlobRef blob : listBlobs(expired)) {
            getCopies(blob).stream()
                    .map(HeldCopy::holder)
                    .filter(expired::contains)
                    .forEach(holder -> removeCopy(holder, blob));
        }
        holders.values().removeIf(expired::contains);
    }

    void handleInventory(String senderAddress, BlobMessage.Inventory inventory) {
        Holder holder = getOrAddHolder(inventory.holder());
        if (inventory.baseSequence() > holder.sequence) {
            environment.send(senderAddress, new BlobMessage.InventoryRequest());
            return;
        }
        if (inventory.sequence() > holder.sequence) {
            Set<BlobRef> removed = new LinkedHashSet<>(
                    inventory.baseSequence() == 0 ? listBlobs(Set.of(holder)) : inventory.removed());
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
        long nowNanos = environment.getNanos();
        long versionNanos = findCopy(holder, copy.blob())
                .filter(previous -> previous.version() == copy.version())
                .map(HeldCopy::versionNanos)
                .orElse(nowNanos);
        removeCopy(holder, copy.blob());
        Entry entry = entries.computeIfAbsent(copy.blob(), Entry::new);
        entry.copies = Stream.concat(
                        entry.copies.stream(),
                        Stream.of(new HeldCopy(holder, copy, versionNanos, nowNanos).withBlob(entry.blob)))
                .toList();
        holder.copyCount++;
        holder.heldBytes += copy.blob().sizeBytes();
        updateEntry(entry);
    }

    private void removeCopy(Holder holder, BlobRef blob) {
        Entry entry = entries.get(blob);
        if (entry != null && hasCopy(holder, blob)) {
            entry.copies = entry.copies.stream()
                    .filter(held -> !held.holder().equals(holder))
                    .toList();
            holder.copyCount--;
            holder.heldBytes -= blob.sizeBytes();
            updateEntry(entry);
        }
    }

    private static List<BlobRef> listBlobsOfOtherGroups(Set<List<BlobRef>> groups, Set<List<BlobRef>> excludedGroups) {
        return groups.stream()
                .filter(group -> !excludedGroups.contains(group))
                .flatMap(List::stream)
                .toList();
    }

    /** The first reference replaces the instance from an inventory, since its list keeps {@code blob} on the heap anyway. */
    private void changeReferenceCount(BlobRef blob, int delta) {
        Entry entry = entries.computeIfAbsent(blob, Entry::new);
        if (entry.referenceCount == 0) {
            entry.blob = blob;
            entry.copies =
                    entry.copies.stream().map(held -> held.withBlob(blob)).toList();
            unsettledBlobs.remove(blob);
            entries.remove(blob);
            entries.put(blob, entry);
        }
        entry.referenceCount += delta;
        updateEntry(entry);
    }

    private void updateEntry(Entry entry) {
        if (entry.referenceCount == 0 && entry.copies.isEmpty()) {
            entries.remove(entry.blob);
        }
        classifyBlob(entry.blob);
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
