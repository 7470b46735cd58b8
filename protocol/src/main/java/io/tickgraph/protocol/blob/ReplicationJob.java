package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * Obtains confirmations of durable copies of some blobs of a list, from workers on distinct machines. A request that
 * fails, stalls or lags stays open while another worker is asked too; the first confirmations count.
 */
final class ReplicationJob {
    private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(20);
    /** Covers the delay of a new holder's inventory, and of all inventories after the catalog starts. */
    private static final long NO_HOLDER_TIMEOUT_NANOS = SECONDS.toNanos(3);
    /** A coordinator that has just started or resumed sees too few machines until their heartbeats arrive. */
    private static final long STABLE_MACHINE_COUNT_NANOS = SECONDS.toNanos(1);

    private static final long COORDINATOR_FALLBACK_NANOS = SECONDS.toNanos(13);
    private static final long MIN_STRAGGLER_NANOS = SECONDS.toNanos(3);
    private static final int MAX_RESPONSIVE_MACHINES = 2 * BlobIndex.REPLICA_COUNT;

    private final Environment environment;
    private final BlobIndex index;
    private final long jobId;
    private final BlobPlacement.Group group;
    private final boolean isPaced;
    private final BlobClaim claim;
    private final Map<BlobRef, BlobRequests> requestsByBlob = new LinkedHashMap<>();
    private BlobPlacement placement;
    private long livenessVersion;
    private long progressNanos;
    private long allHeldNanos;

    enum Status {
        RUNNING,
        SUCCEEDED,
        FAILED
    }

    private record BlobRequests(BlobRef blob, int blobIndex, List<CopyRequest> requests) {
        Set<String> getMachines(Predicate<CopyRequest> filter) {
            Set<String> machines = new HashSet<>();
            for (CopyRequest request : requests) {
                if (filter.test(request)) {
                    machines.add(request.getWorker().getMachine());
                }
            }
            return machines;
        }

        Optional<CopyRequest> findRequest(NodeIdentity worker) {
            return requests.stream()
                    .filter(request -> request.getWorker().identity.equals(worker))
                    .findFirst();
        }
    }

    /** Creates the job for {@code blobsByIndex}, whose keys are indexes into the list of {@code group}. */
    ReplicationJob(
            Environment environment,
            BlobIndex index,
            long jobId,
            BlobPlacement.Group group,
            SortedMap<Integer, BlobRef> blobsByIndex,
            boolean isPaced,
            BlobClaim claim) {
        this.environment = environment;
        this.index = index;
        this.jobId = jobId;
        this.group = group;
        this.isPaced = isPaced;
        this.claim = claim;
        blobsByIndex.forEach((blobIndex, blob) ->
                requestsByBlob.putIfAbsent(blob, new BlobRequests(blob, blobIndex, new ArrayList<>())));
        placement = new BlobPlacement(index, group);
        livenessVersion = index.getLivenessVersion();
        progressNanos = environment.getNanos();
        allHeldNanos = progressNanos;
    }

    BlobClaim getClaim() {
        return claim;
    }

    void handleStatus(BlobMessage.RetainStatus status) {
        BlobRequests blobRequests = requestsByBlob.get(status.blob());
        Optional<CopyRequest> request =
                blobRequests == null ? Optional.empty() : blobRequests.findRequest(status.holder());
        if (request.isPresent() && request.get().recordStatus(status, environment.getNanos())) {
            progressNanos = environment.getNanos();
        }
    }

    Status advanceRequests() {
        if (isPaced && claim.equals(BlobClaim.NONE) && index.getWorkers().isEmpty()) {
            // This repair would copy all of its blobs to the first workers that return.
            return Status.FAILED;
        }
        long nowNanos = environment.getNanos();
        if (livenessVersion != index.getLivenessVersion()) {
            livenessVersion = index.getLivenessVersion();
            placement = new BlobPlacement(index, group);
            requestsByBlob
                    .values()
                    .forEach(blobRequests -> blobRequests.requests().removeIf(request -> !request.getWorker().isLive));
        }
        int targetCount = index.getTargetMachineCount();
        long maxDurationNanos = computeStragglerThresholdNanos();
        boolean allConfirmed = true;
        boolean allHeld = true;
        for (BlobRequests blobRequests : requestsByBlob.values()) {
            if (blobRequests.getMachines(CopyRequest::isConfirmed).size() >= targetCount) {
                continue;
            }
            allConfirmed = false;
            if (index.countMachines(blobRequests.blob(), holder -> holder.isLive) == 0) {
                allHeld = false;
            } else {
                requestCopies(blobRequests, nowNanos, maxDurationNanos);
            }
        }
        if (allConfirmed
                && (targetCount == BlobIndex.REPLICA_COUNT
                        || requestsByBlob.isEmpty()
                        || nowNanos - index.getMachineCountSinceNanos() >= STABLE_MACHINE_COUNT_NANOS)) {
            return Status.SUCCEEDED;
        }
        if (allHeld) {
            allHeldNanos = nowNanos;
        }
        return nowNanos - allHeldNanos > NO_HOLDER_TIMEOUT_NANOS || nowNanos - progressNanos > STALL_TIMEOUT_NANOS
                ? Status.FAILED
                : Status.RUNNING;
    }

    private void requestCopies(BlobRequests blobRequests, long nowNanos, long maxDurationNanos) {
        BlobRef blob = blobRequests.blob();
        boolean isOnWorker = index.countMachines(blob, Holder::isActiveWorker) > 0;
        // The few coordinators limit an upload, so they send a large blob once and its first worker forwards it.
        int targetCount =
                isOnWorker || blob.sizeBytes() <= BlobMessage.Chunk.SIZE_BYTES ? index.getTargetMachineCount() : 1;
        Set<String> healthyMachines =
                blobRequests.getMachines(request -> request.isHealthy(nowNanos, maxDurationNanos));
        while (healthyMachines.size() < targetCount
                && blobRequests
                                .getMachines(request -> request.isResponsive(nowNanos))
                                .size()
                        < MAX_RESPONSIVE_MACHINES) {
            Optional<Holder> worker = selectInOtherRack(blobRequests, healthyMachines)
                    .or(() -> selectWorker(blobRequests, blobRequests.getMachines(_ -> true), _ -> true))
                    .or(() -> selectWorker(
                            blobRequests,
                            blobRequests.getMachines(request -> request.isResponsive(nowNanos)),
                            _ -> true));
            if (worker.isEmpty()) {
                break;
            }
            blobRequests.requests().add(new CopyRequest(index, worker.get(), blob, nowNanos));
            healthyMachines.add(worker.get().getMachine());
        }
        for (CopyRequest request : blobRequests.requests()) {
            if (request.pollSend(nowNanos)) {
                String address = request.getWorker().identity.address();
                boolean includeCoordinators =
                        !isOnWorker || request.getIdleNanos(nowNanos) > COORDINATOR_FALLBACK_NANOS;
                environment.send(
                        address,
                        new BlobMessage.Retain(
                                jobId, blob, index.findSources(blob, address, includeCoordinators), isPaced, claim));
            }
        }
    }

    /** Selects the last machine of a blob whose {@code chosenMachines} share a rack, so that it survives that rack's loss. */
    private Optional<Holder> selectInOtherRack(BlobRequests blobRequests, Set<String> chosenMachines) {
        if (chosenMachines.size() != BlobIndex.REPLICA_COUNT - 1) {
            return Optional.empty();
        }
        List<String> racks = blobRequests.requests().stream()
                .map(CopyRequest::getWorker)
                .filter(worker -> chosenMachines.contains(worker.getMachine()))
                .map(Holder::getRack)
                .distinct()
                .toList();
        return racks.size() == 1 && index.hasSeveralRacks()
                ? selectWorker(
                        blobRequests,
                        blobRequests.getMachines(_ -> true),
                        worker -> !racks.contains(worker.getRack()) && !worker.isUnderDiskPressure())
                : Optional.empty();
    }

    /** Prefers the existing copies that are least likely to be trimmed, then asks the placement. */
    private Optional<Holder> selectWorker(
            BlobRequests blobRequests, Set<String> excludedMachines, Predicate<Holder> filter) {
        Predicate<Holder> eligible = worker -> worker.isActiveWorker()
                && filter.test(worker)
                && !excludedMachines.contains(worker.getMachine())
                && blobRequests.findRequest(worker.identity).isEmpty();
        return index.getCopies(blobRequests.blob()).stream()
                .filter(held -> eligible.test(held.holder()))
                .min(Comparator.comparing((HeldCopy held) -> !held.required())
                        .thenComparing(held -> held.holder().isUnderDiskPressure())
                        .thenComparing(held -> !held.confirmed())
                        .thenComparingLong(held -> held.holder().computeRank(blobRequests.blob())))
                .map(HeldCopy::holder)
                .or(() -> placement.selectWorker(blobRequests.blobIndex(), eligible));
    }

    /** Once most transfers have finished, one that takes four times their median duration is a straggler. */
    private long computeStragglerThresholdNanos() {
        List<CopyRequest> transfers = requestsByBlob.values().stream()
                .flatMap(blobRequests -> blobRequests.requests().stream())
                .filter(CopyRequest::isTransfer)
                .toList();
        long[] durations = transfers.stream()
                .filter(CopyRequest::isConfirmed)
                .mapToLong(CopyRequest::getDurationNanos)
                .sorted()
                .toArray();
        return 2 * durations.length > transfers.size()
                ? Math.max(MIN_STRAGGLER_NANOS, 4 * durations[transfers.size() / 2])
                : Long.MAX_VALUE;
    }
}
