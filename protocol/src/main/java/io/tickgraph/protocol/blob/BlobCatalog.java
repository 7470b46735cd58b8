package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The blob state machine of a coordinator. All of its state is rebuilt from the inventories of the processes. */
public final class BlobCatalog implements BlobLocations {
    private static final long RECONCILE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    /** Until then inventories may be missing, which would cause needless repairs. */
    private static final long STARTUP_NANOS = SECONDS.toNanos(3);

    private static final long IDLE_SCAN_INTERVAL_NANOS = SECONDS.toNanos(3);

    private final Environment environment;
    private final NodeIdentity identity;
    private final BlobIndex index;
    private final Replicator replicator;
    private final BlobRepairer repairer;
    private final BlobCollector collector;
    private List<List<BlobRef>> currentInputGroups = List.of();
    private List<List<BlobRef>> currentDerivedGroups = List.of();
    private Set<BlobRef> inputs = Set.of();
    private long highestStateSequence = Long.MIN_VALUE;
    private long startNanos;
    private long lastMaintainNanos;
    private long lastReadNanos;
    private long scanAtNanos;
    private long scannedIndexVersion;

    public BlobCatalog(Environment environment, NodeIdentity identity, LiveNodes liveNodes) {
        this.environment = environment;
        this.identity = identity;
        index = new BlobIndex(environment, liveNodes);
        replicator = new Replicator(environment, index, identity.incarnation());
        repairer = new BlobRepairer(environment, index, replicator);
        collector = new BlobCollector(environment, index, replicator);
    }

    public void start() {
        startNanos = environment.getNanos();
        lastMaintainNanos = startNanos;
        lastReadNanos = startNanos;
        scanAtNanos = startNanos;
        environment.schedule(0, this::reconcileHolders);
    }

    /** Returns the heap that this catalog and the lists of referenced blobs take. */
    public long estimateHeapBytes() {
        return index.estimateHeapBytes();
    }

    /** Returns the size of all copies on live workers. */
    public long sumWorkerBytes() {
        return index.getWorkers().stream().mapToLong(worker -> worker.heldBytes).sum();
    }

    /** Handles {@code message}, or ignores it if it is addressed to a {@link BlobNode}. */
    public void handleMessage(String senderAddress, BlobMessage message) {
        switch (message) {
            case BlobMessage.Inventory inventory -> {
                index.handleInventory(senderAddress, inventory);
                replicator.scheduleAdvance();
            }
            case BlobMessage.RetainStatus status -> replicator.handleStatus(status);
            case BlobMessage.Locate locate -> sendSources(senderAddress, locate.blobs());
            case BlobMessage.RenewClaim renewal -> requestConfirmations(renewal.blobs(), renewal.claim());
            default -> {}
        }
    }

    @Override
    public List<String> getHolderNames(BlobRef blob) {
        index.refreshLiveness();
        return index.getCopies(blob).stream()
                .filter(held -> held.holder().isLive)
                .map(held -> held.holder().identity.name())
                .sorted()
                .toList();
    }

    @Override
    public boolean isMissing(BlobRef blob) {
        index.refreshLiveness();
        return index.getCopies(blob).stream().noneMatch(held -> held.holder().isLive);
    }

    /** Returns the blobs that were referenced in the last {@link #maintainBlobs} call and have no live holder. */
    public List<BlobRef> listMissingBlobs() {
        index.refreshLiveness();
        return index.getUnsettledBlobs().stream()
                .filter(blob -> index.isReferenced(blob) && index.countMachines(blob, holder -> holder.isLive) == 0)
                .toList();
    }

    /** Returns whether each blob has its full count of copies on live workers that are not drained. */
    public boolean isFullyReplicated(List<BlobRef> blobs) {
        return isFullyReplicated(blobs, 1);
    }

    /** The same, with copies on at least {@code minMachineCount} machines even if fewer are live. */
    public boolean isFullyReplicated(List<BlobRef> blobs, int minMachineCount) {
        index.refreshLiveness();
        int targetCount = Math.max(minMachineCount, index.getTargetMachineCount());
        return blobs.stream().allMatch(blob -> index.countMachines(blob, Holder::isActiveWorker) >= targetCount);
    }

    /** Returns the number of machines on which a replication that succeeds now has confirmed its copies. */
    public int getTargetMachineCount() {
        index.refreshLiveness();
        return index.getTargetMachineCount();
    }

    /** Returns the number of machines whose live, undrained workers have reported a copy of {@code blob}. */
    public int countHolderMachines(BlobRef blob) {
        index.refreshLiveness();
        return index.countMachines(blob, Holder::isActiveWorker);
    }

    /** Returns whether the process {@code name} is live and has reported its blobs. */
    public boolean hasInventory(String name) {
        index.refreshLiveness();
        return index.hasInventory(name);
    }

    /** Returns the blobs whose files the live process {@code name} keeps but cannot read. */
    public Set<BlobRef> findUnreadableBlobs(String name) {
        index.refreshLiveness();
        return index.streamUnreadableCopies()
                .filter(held -> held.holder().identity.name().equals(name))
                .map(held -> held.blob())
                .collect(Collectors.toSet());
    }

    @Override
    public void replicateBlobs(List<BlobRef> blobs, boolean isSnapshot, BlobClaim claim, Consumer<Boolean> callback) {
        BlobPlacement.Group group =
                isSnapshot ? BlobPlacement.Group.createForSnapshot(blobs) : BlobPlacement.Group.create(blobs);
        replicator.startJob(group, _ -> true, /* isPaced= */ isSnapshot, claim, callback);
    }

    @Override
    public void cancelReplication(BlobClaim claim) {
        replicator.cancelJobs(claim);
    }

    /** Any coordinator may be the leader, and delete a copy on a worker that this one does not reach. */
    @Override
    public void renewClaim(List<BlobRef> blobs, BlobClaim claim) {
        if (blobs.isEmpty()) {
            return;
        }
        requestConfirmations(blobs, claim);
        index.getCoordinators().stream()
                .filter(coordinator -> !coordinator.identity.equals(identity))
                .forEach(coordinator ->
                        environment.send(coordinator.identity.address(), new BlobMessage.RenewClaim(blobs, claim)));
    }

    private void requestConfirmations(List<BlobRef> blobs, BlobClaim claim) {
        index.refreshLiveness();
        for (BlobRef blob : blobs) {
            var request =
                    new BlobMessage.Retain(BlobMessage.Retain.NO_JOB_ID, blob, List.of(), /* isPaced= */ true, claim);
            index.getCopies(blob).stream()
                    .map(HeldCopy::holder)
                    .filter(holder -> holder.isLive && holder.isWorker)
                    .forEach(holder -> environment.send(holder.identity.address(), request));
        }
    }

    /**
     * Starts copying one blob to the workers that a later {@link #replicateBlobs} of its whole list would select.
     *
     * @param listKey any text that is equal for all blobs of the list, on whichever coordinator they arrive
     */
    public void startReplication(BlobRef blob, String listKey, int blobIndex, int blobCount) {
        Objects.checkIndex(blobIndex, blobCount);
        replicator.startJob(
                new BlobPlacement.Group(listKey, blobCount, blob.sizeBytes() * blobCount, List.of(), false),
                new TreeMap<>(Map.of(blobIndex, blob)),
                false,
                BlobClaim.UNKNOWN,
                _ -> {});
    }

    /**
     * Repairs the referenced blobs, trims their surplus copies and deletes the others. The leader calls this about once
     * a second, with a state from a linearizable read that started after its previous call.
     *
     * @param stateSequence the number of commands applied to that state
     * @param inputGroups the referenced lists of blobs that cannot be recomputed
     * @param derivedGroups the other referenced lists
     * @param optionalGroups those of {@code derivedGroups} that are not repaired while their holders may return
     * @param busyCoordinatorNames the coordinators of live runs
     * @param isComplete whether the groups include every reference; otherwise nothing is deleted
     */
    public void maintainBlobs(
            long stateSequence,
            List<List<BlobRef>> inputGroups,
            List<List<BlobRef>> derivedGroups,
            List<List<BlobRef>> optionalGroups,
            Set<String> busyCoordinatorNames,
            Predicate<BlobClaim> hasClaimEnded,
            boolean isComplete) {
        if (stateSequence < highestStateSequence) {
            return;
        }
        highestStateSequence = stateSequence;
        long nowNanos = environment.getNanos();
        if (!inputGroups.equals(currentInputGroups) || !derivedGroups.equals(currentDerivedGroups)) {
            updateReferences(inputGroups, derivedGroups);
            scanAtNanos = nowNanos;
        }
        repairer.setOptionalGroups(optionalGroups);
        lastReadNanos = lastMaintainNanos;
        lastMaintainNanos = nowNanos;
        index.refreshLiveness();
        if (nowNanos - startNanos >= STARTUP_NANOS
                && (nowNanos - scanAtNanos >= 0 || scannedIndexVersion != index.getVersion())) {
            scannedIndexVersion = index.getVersion();
            repairer.repairGroups(
                    Stream.concat(currentInputGroups.stream(), currentDerivedGroups.stream())
                            .toList(),
                    inputs);
            scanAtNanos = repairer.requestBackups(inputs, busyCoordinatorNames)
                    ? nowNanos
                    : nowNanos + IDLE_SCAN_INTERVAL_NANOS;
            if (isComplete) {
                collector.deleteUnreferenced(stateSequence, lastReadNanos, hasClaimEnded);
                collector.trimSurplus(inputs);
            }
        }
    }

    private void updateReferences(List<List<BlobRef>> inputGroups, List<List<BlobRef>> derivedGroups) {
        currentInputGroups = inputGroups.stream().map(List::copyOf).toList();
        currentDerivedGroups = derivedGroups.stream().map(List::copyOf).toList();
        inputs = new LinkedHashSet<>();
        inputGroups.forEach(inputs::addAll);
        var groups = new LinkedHashSet<>(currentInputGroups);
        groups.addAll(currentDerivedGroups);
        collector.recordReleased(index.setReferencedGroups(groups), lastReadNanos);
    }

    private void sendSources(String readerAddress, List<BlobRef> blobs) {
        index.refreshLiveness();
        for (BlobRef blob : blobs) {
            List<String> addresses = index.findSources(blob, readerAddress, true);
            if (!addresses.isEmpty()) {
                environment.send(readerAddress, new BlobMessage.Sources(blob, addresses));
            }
        }
    }

    private void reconcileHolders() {
        index.reconcileHolders();
        environment.schedule(RECONCILE_INTERVAL_NANOS, this::reconcileHolders);
    }
}
