package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Restores the copies of referenced blobs: three on worker machines, not all in one rack, and, for inputs, one on a coordinator. */
final class BlobRepairer {
    /** Outlasts a pause or reboot of 30 s, after which the copies of the absent worker are usable again. */
    private static final long GRACE_NANOS = SECONDS.toNanos(40);

    /** After all workers were down, the others get this long to follow the first. See journal/mass-restart.md. */
    private static final long RESTART_GRACE_NANOS = SECONDS.toNanos(10);

    private static final long SMALL_BLOB_GRACE_NANOS = SECONDS.toNanos(2);
    private static final long SMALL_BLOB_BYTES = 1 << 20;
    /** Limits the coordinators' fetches in progress, which share a disk with the commit log. */
    private static final long MAX_BACKUP_BYTES = 64 << 20;

    /** Spreads the paced rate over many sources, since the most delayed one delays the barrier. */
    private static final long MAX_PACED_BACKUP_BYTES = 384 << 20;

    private static final long MIN_BACKUP_COST_BYTES = 128 << 10;

    private final Environment environment;
    private final BlobIndex index;
    private final Replicator replicator;
    private final Set<BlobRef> blobsInRepair = new HashSet<>();
    private List<List<BlobRef>> optionalGroups = List.of();
    private Set<BlobRef> optionalBlobs = Set.of();

    BlobRepairer(Environment environment, BlobIndex index, Replicator replicator) {
        this.environment = environment;
        this.index = index;
        this.replicator = replicator;
    }

    /** Sets the blobs that are too many to copy whenever a worker pauses, and that nothing depends on. */
    void setOptionalGroups(List<List<BlobRef>> groups) {
        if (!groups.equals(optionalGroups)) {
            optionalGroups = groups;
            optionalBlobs = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
        }
    }

    /** The new copies are written within the workers' checkpoint budgets. */
    void repairGroups(List<List<BlobRef>> groups, Set<BlobRef> inputs) {
        // An earlier incarnation of one of these workers is not paused: it will not return.
        Set<String> reportingNames = index.getWorkers().stream()
                .filter(worker -> worker.sequence > 0)
                .map(worker -> worker.identity.name())
                .collect(Collectors.toSet());
        boolean isClusterRestarting = index.getWorkers().stream()
                .allMatch(worker -> environment.getNanos() - worker.firstSeenNanos < RESTART_GRACE_NANOS);
        Set<BlobRef> candidates = index.getUnsettledBlobs().stream()
                .filter(blob -> index.isReferenced(blob)
                        && needsRepair(
                                blob,
                                optionalBlobs.contains(blob) && !inputs.contains(blob),
                                isClusterRestarting,
                                reportingNames))
                .collect(Collectors.toCollection(HashSet::new));
        if (candidates.isEmpty()) {
            return;
        }
        for (List<BlobRef> group : groups) {
            Set<BlobRef> underReplicated = group.stream()
                    .filter(blob -> candidates.contains(blob) && !blobsInRepair.contains(blob))
                    .collect(Collectors.toSet());
            if (!underReplicated.isEmpty()) {
                blobsInRepair.addAll(underReplicated);
                replicator.startJob(
                        group,
                        underReplicated::contains,
                        /* isPaced= */ true,
                        _ -> blobsInRepair.removeAll(underReplicated));
            }
        }
    }

    /**
     * Asks coordinators to fetch inputs that none of them holds, and returns whether it sent any request. A fetch delays
     * every tick of the coordinator's runs, so those in {@code busyNames} are the last choice. It also delays its
     * source, so it is paced while any run is live.
     */
    boolean requestBackups(Set<BlobRef> inputs, Set<String> busyNames) {
        boolean isPaced = !busyNames.isEmpty();
        long requestedBytes = 0;
        for (BlobRef blob : inputs) {
            if (requestedBytes >= (isPaced ? MAX_PACED_BACKUP_BYTES : MAX_BACKUP_BYTES)) {
                break;
            }
            if (index.countMachines(
                                    blob,
                                    holder ->
                                            !holder.isWorker && (holder.isLive || isInGracePeriod(holder, blob, false)))
                            > 0
                    || index.countMachines(blob, Holder::isActiveWorker) == 0) {
                continue;
            }
            long addedBytes = requestedBytes + blob.sizeBytes();
            Optional<Holder> target = index.getCoordinators().stream()
                    .filter(coordinator -> coordinator.hasAmpleSpace(addedBytes))
                    .min(Comparator.comparing((Holder coordinator) -> busyNames.contains(coordinator.identity.name()))
                            .thenComparingLong(coordinator -> coordinator.computeRank(blob)));
            if (target.isPresent()) {
                String address = target.get().identity.address();
                environment.send(
                        address,
                        new BlobMessage.Retain(
                                0, blob, index.findSources(blob, address, false), isPaced, BlobClaim.NONE));
                requestedBytes += Math.max(MIN_BACKUP_COST_BYTES, blob.sizeBytes());
            }
        }
        return requestedBytes > 0;
    }

    private boolean needsRepair(
            BlobRef blob, boolean isOptional, boolean isClusterRestarting, Set<String> reportingNames) {
        int targetCount = index.getTargetMachineCount();
        int liveCount = index.countMachines(blob, Holder::isActiveWorker);
        if (blobsInRepair.contains(blob) || index.countMachines(blob, holder -> holder.isLive) == 0) {
            return false;
        }
        Predicate<Holder> mayReturn = holder -> isInGracePeriod(holder, blob, isOptional || isClusterRestarting)
                && !reportingNames.contains(holder.identity.name());
        Predicate<Holder> isCounted =
                holder -> holder.isWorker && !holder.isDrained && (holder.isLive || mayReturn.test(holder));
        if (liveCount >= targetCount) {
            return index.isInOneRack(blob, isCounted) && hasRoomInOtherRack(blob);
        }
        return (liveCount < 2 && !isOptional && !isClusterRestarting)
                || index.countMachines(blob, isCounted) < targetCount;
    }

    private boolean hasRoomInOtherRack(BlobRef blob) {
        Set<String> racks = index.getCopies(blob).stream()
                .map(HeldCopy::holder)
                .filter(Holder::isActiveWorker)
                .map(Holder::getRack)
                .collect(Collectors.toSet());
        return index.getWorkers().stream()
                .anyMatch(worker -> !racks.contains(worker.getRack()) && worker.hasAmpleSpace(blob.sizeBytes()));
    }

    private boolean isInGracePeriod(Holder holder, BlobRef blob, boolean ignoresSize) {
        return environment.getNanos() - holder.lastLiveNanos
                < (blob.sizeBytes() < SMALL_BLOB_BYTES && !ignoresSize ? SMALL_BLOB_GRACE_NANOS : GRACE_NANOS);
    }
}
