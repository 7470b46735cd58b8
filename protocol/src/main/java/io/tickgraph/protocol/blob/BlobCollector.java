package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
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
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Deletes unreferenced blobs and trims surplus copies.
 *
 * <p>A delete names the version of a copy, and every store or confirmation changes that version. A delete that was
 * decided before a confirmation therefore has no effect after it, whoever sent it and however late it arrives.
 */
final class BlobCollector {
    /** The time that a client has between the confirmation of a blob and the command that references it. */
    private static final long UNREFERENCED_RETENTION_NANOS = HOURS.toNanos(1);
    /** The same, if the copy's claim has ended, or a reference existed after the confirmation and has since been removed. */
    private static final long RELEASED_RETENTION_NANOS = SECONDS.toNanos(45);

    private static final long SURPLUS_RETENTION_NANOS = MINUTES.toNanos(30);
    private static final long TRIM_INTERVAL_NANOS = SECONDS.toNanos(5);
    private static final int MAX_TRIMMED_BLOBS = 512;

    private final Environment environment;
    private final BlobIndex index;
    private final Replicator replicator;
    /** For each blob that is no longer referenced, a time that precedes a state that referenced it. */
    private final Map<BlobRef, Long> lastReferencedNanos = new HashMap<>();

    private long stateSequence;
    private long trimAtNanos;
    private boolean isTrimming;

    BlobCollector(Environment environment, BlobIndex index, Replicator replicator) {
        this.environment = environment;
        this.index = index;
        this.replicator = replicator;
        trimAtNanos = environment.getNanos();
    }

    /** Records that {@code blobs} are no longer referenced, as they were in a state read after {@code previousReadNanos}. */
    void recordReleased(List<BlobRef> blobs, long previousReadNanos) {
        blobs.forEach(blob -> lastReferencedNanos.put(blob, previousReadNanos));
        lastReferencedNanos
                .keySet()
                .removeIf(blob ->
                        index.isReferenced(blob) || index.getCopies(blob).isEmpty());
    }

    /**
     * Deletes the expired copies of unreferenced blobs. Ages are taken at {@code readNanos}, which precedes the read of
     * the state, so a pause of this process after that read makes no copy look older.
     */
    void deleteUnreferenced(long currentStateSequence, long readNanos, Predicate<BlobClaim> hasClaimEnded) {
        stateSequence = currentStateSequence;
        Stream<HeldCopy> readableCopies = index.getUnsettledBlobs().stream()
                .filter(blob -> !index.isReferenced(blob))
                .flatMap(blob -> index.getCopies(blob).stream());
        Stream<HeldCopy> unreadableCopies =
                index.streamUnreadableCopies().filter(held -> !index.isReferenced(held.blob()));
        sendDeletes(Stream.concat(readableCopies, unreadableCopies)
                .filter(held -> !held.required() && isExpired(held, readNanos, hasClaimEnded))
                .toList());
    }

    /**
     * Records the versions of the surplus copies, has three machines confirm theirs, then deletes the recorded
     * versions. Of two coordinators that trim at once, the later one to record cannot lose the copies that it confirms.
     */
    void trimSurplus(Set<BlobRef> inputs) {
        if (isTrimming || environment.getNanos() - trimAtNanos < 0) {
            return;
        }
        trimAtNanos = environment.getNanos() + TRIM_INTERVAL_NANOS;
        List<HeldCopy> surplusCopies = index.getUnsettledBlobs().stream()
                .map(blob -> findSurplusCopies(blob, inputs.contains(blob)))
                .filter(copies -> !copies.isEmpty())
                .limit(MAX_TRIMMED_BLOBS)
                .flatMap(List::stream)
                .toList();
        if (surplusCopies.isEmpty()) {
            return;
        }
        isTrimming = true;
        replicator.startJob(
                surplusCopies.stream().map(held -> held.blob()).distinct().toList(), _ -> true, false, confirmed -> {
                    isTrimming = false;
                    if (confirmed && index.getTargetMachineCount() == BlobIndex.REPLICA_COUNT) {
                        sendDeletes(surplusCopies);
                    }
                });
    }

    private boolean isExpired(HeldCopy held, long readNanos, Predicate<BlobClaim> hasClaimEnded) {
        long ageNanos = readNanos - held.versionNanos();
        Long referencedNanos = lastReferencedNanos.get(held.blob());
        if (referencedNanos != null && !held.confirmed()) {
            return true;
        }
        boolean isReleased = hasClaimEnded.test(held.getClaim())
                || (referencedNanos != null && referencedNanos - held.versionNanos() > 0);
        return ageNanos > (isReleased ? RELEASED_RETENTION_NANOS : UNREFERENCED_RETENTION_NANOS);
    }

    /** Returns the copies that may be deleted if three others are confirmed; empty if none would be. */
    private List<HeldCopy> findSurplusCopies(BlobRef blob, boolean isInput) {
        if (index.getCopies(blob).size() <= BlobIndex.REPLICA_COUNT
                || lastReferencedNanos.containsKey(blob)
                || index.countMachines(blob, Holder::isActiveWorker) < BlobIndex.REPLICA_COUNT) {
            return List.of();
        }
        List<HeldCopy> workerCopies = index.getCopies(blob).stream()
                .filter(held -> held.holder().isActiveWorker())
                .toList();
        List<String> requiringMachines = workerCopies.stream()
                .filter(held -> held.required())
                .map(held -> held.holder().getMachine())
                .toList();
        int retainedCount = requiringMachines.size()
                + Math.max(
                        0,
                        BlobIndex.REPLICA_COUNT - Set.copyOf(requiringMachines).size());
        Stream<HeldCopy> coordinatorCopies = index.getCopies(blob).stream()
                .filter(held -> held.holder().isLive && !held.holder().isWorker)
                .filter(held -> !isInput || !isBackup(held));
        Optional<HeldCopy> otherRackCopy = findCopyInOtherRack(workerCopies);
        return Stream.concat(
                        workerCopies.size() > retainedCount ? workerCopies.stream() : Stream.empty(), coordinatorCopies)
                .filter(held -> isIdle(held) && !otherRackCopy.equals(Optional.of(held)))
                .toList();
    }

    /** If one rack has enough copies to give all three confirmations, returns a copy in another rack, which must stay. */
    private static Optional<HeldCopy> findCopyInOtherRack(List<HeldCopy> copies) {
        List<String> racks =
                copies.stream().map(held -> held.holder().getRack()).toList();
        return racks.stream()
                .filter(rack -> Collections.frequency(racks, rack) >= BlobIndex.REPLICA_COUNT)
                .findFirst()
                .flatMap(rack -> copies.stream()
                        .filter(held -> !held.holder().getRack().equals(rack))
                        .min(Comparator.comparing(
                                        (HeldCopy held) -> held.holder().isUnderDiskPressure())
                                .thenComparingLong(held -> held.holder().computeRank(held.blob()))));
    }

    private boolean isBackup(HeldCopy held) {
        BlobRef blob = held.blob();
        return index.getCopies(blob).stream()
                .map(HeldCopy::holder)
                .filter(holder -> holder.isLive && !holder.isWorker && !holder.isUnderDiskPressure())
                .min(Comparator.comparingLong(holder -> holder.computeRank(blob)))
                .equals(Optional.of(held.holder()));
    }

    private boolean isIdle(HeldCopy held) {
        return !held.required()
                && (held.holder().isUnderDiskPressure()
                        || (index.isReferenced(held.blob())
                                && environment.getNanos() - held.changeNanos() > SURPLUS_RETENTION_NANOS));
    }

    private void sendDeletes(List<HeldCopy> copies) {
        Map<NodeIdentity, List<BlobMessage.Copy>> copiesByHolder = new LinkedHashMap<>();
        for (HeldCopy held : copies) {
            if (held.holder().isLive) {
                copiesByHolder
                        .computeIfAbsent(held.holder().identity, _ -> new ArrayList<>())
                        .add(held.toCopy());
            }
        }
        copiesByHolder.forEach((holder, heldCopies) -> environment.send(
                holder.address(), new BlobMessage.Delete(holder.incarnation(), stateSequence, heldCopies)));
    }
}
