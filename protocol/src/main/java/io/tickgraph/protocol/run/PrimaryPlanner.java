package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LogPosition;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Gives every shard, sleeping or not, a primary executor on an available worker that can rebuild its state. */
final class PrimaryPlanner {
    /** A worker may lack memory briefly while another executor is being freed. */
    private static final long MEMORY_GRACE_NANOS = 500 * MILLISECOND_NANOS;

    private static final long RESTART_GRACE_NANOS = 5000 * MILLISECOND_NANOS;

    private final Planning planning;
    private final RunLedger ledger;
    private final Assignments assignments;

    /** The last primary of each shard in this epoch, or an empty string. */
    private final String[] lastPrimaryNames;

    private final List<Activity.ShardLayout> inheritedLayout;

    PrimaryPlanner(Planning planning) {
        this.planning = planning;
        ledger = planning.ledger();
        assignments = planning.assignments();
        lastPrimaryNames = new String[ledger.spec.getShardCount()];
        Arrays.fill(lastPrimaryNames, "");
        inheritedLayout = ledger.run.activity().shards();
    }

    /** Returns the resource for lack of which the shard has no working primary. */
    Optional<Stall.Resource> ensurePrimary(Assignments.Shard shard) {
        Member primary = shard.findPrimary();
        if (primary == null || !holdsState(primary.link, shard)) {
            assignments.setSnapshot(shard, findSnapshot(shard.index));
        } else {
            assignments.setSnapshot(shard, Optional.empty());
        }
        if (primary != null
                && canRebuild(primary.link, shard)
                && !hasRefused(primary)
                && !planning.capacity().lacksHeap(primary.link)) {
            return hasLostInputs(primary) ? Optional.of(Stall.Resource.INPUT) : Optional.empty();
        }
        List<WorkerLink> holders = planning.links().getAll().stream()
                .filter(link -> canRebuild(link, shard))
                .toList();
        if (holders.isEmpty()) {
            boolean hasWorker = planning.links().getAll().stream().anyMatch(link -> link.isAvailable);
            return Optional.of(hasWorker ? Stall.Resource.REPLICA : Stall.Resource.MACHINE);
        }
        if (primary == null && shouldAwaitMoreHolders(shard.index, holders)) {
            return Optional.empty();
        }
        Optional<WorkerLink> chosen = selectExecutor(shard, holders);
        if (primary != null) {
            demotePrimary(primary);
        }
        if (chosen.isPresent()) {
            promoteMember(shard, assignments.ensureMember(shard, chosen.get()));
            return Optional.empty();
        }
        return copyToWorkerWithMemory(shard, holders);
    }

    /** Returns whether {@code primary} lacks a graph file or model jar that no reachable process has. */
    private boolean hasLostInputs(Member primary) {
        return primary.findStatus() != null
                && !primary.hasInputs()
                && (planning.capacity().getTopologyHolders(primary.shard).isEmpty()
                        || ledger.spec.modelJar().filter(ledger::isBlobLost).isPresent());
    }

    /** Keeps the primaries that an earlier coordinator of the run had started. */
    void adoptRunningPrimaries() {
        for (int index = 0; index < inheritedLayout.size(); index++) {
            Assignments.Shard shard = assignments.shards.get(index);
            String name = inheritedLayout.get(index).worker();
            Member member = shard.findMember(other -> other.link.name.equals(name));
            if (member != null && holdsState(member.link, shard) && member.hasLoadedExecutor()) {
                promoteMember(shard, member);
            }
        }
    }

    /** After a restart of the whole cluster, the first workers to return would otherwise replay all heavy shards. */
    private boolean shouldAwaitMoreHolders(int shard, List<WorkerLink> holders) {
        return ledger.spec.isHeavy(shard)
                && planning.getRequiredTick(shard) >= 0
                && holders.size() < Submission.FULL_REPLICA_COUNT
                && holders.stream()
                        .allMatch(link -> !link.hasLoadedExecutor(shard)
                                && ledger.getNanos() - link.availabilityChangeNanos < RESTART_GRACE_NANOS);
    }

    private Optional<WorkerLink> selectExecutor(Assignments.Shard shard, Collection<WorkerLink> candidates) {
        int index = shard.index;
        return candidates.stream()
                .sorted(Comparator.comparing(WorkerLink::isAvoided)
                        // A successor that is still replaying may be minutes behind a hot standby.
                        .thenComparing(link -> link.getExecutorTick(index), Comparator.reverseOrder())
                        .thenComparing(link -> rankCheckpoint(link, index), Comparator.reverseOrder())
                        .thenComparing(link -> shard.findMemberOn(link) == null)
                        .thenComparing(link -> !planning.capacity().holdsTopology(link, index))
                        .thenComparing(link -> !link.isInPool || link.isStraggler)
                        .thenComparing(link -> link.getCheckpointTick(index), Comparator.reverseOrder())
                        .thenComparingDouble(link -> planning.costs().estimateTimeWith(link, index)))
                .filter(link -> link.isAvailable
                        && !link.memoryPenalty.isActive(ledger.getNanos())
                        && planning.capacity().hasMemoryForPrimary(link, index)
                        && planning.canHostReplica(link, shard))
                .findFirst();
    }

    /**
     * The checkpoints of a heavy shard may be minutes apart. A takeover prefers the latest one. A restart of the cluster
     * prefers that of the former primary, which is recent and keeps the load balanced.
     */
    private int rankCheckpoint(WorkerLink link, int shard) {
        Report.ReplicaStatus replica = link.findReplica(shard);
        if (!ledger.spec.isHeavy(shard) || replica == null) {
            return -1;
        }
        if (!lastPrimaryNames[shard].isEmpty()) {
            return replica.checkpointTick();
        }
        return !inheritedLayout.isEmpty() && inheritedLayout.get(shard).worker().equals(link.name) ? 0 : -1;
    }

    /** Lets a holder without memory be the source, from which a worker with memory copies the replica. */
    private Optional<Stall.Resource> copyToWorkerWithMemory(Assignments.Shard shard, List<WorkerLink> holders) {
        if (planning.getRequiredTick(shard.index) >= 0 && shard.snapshot.isEmpty()) {
            if (shard.source == null || !holders.contains(shard.source.link)) {
                assignments.setSource(assignments.ensureMember(shard, holders.getFirst()));
            }
            Member successor = shard.findMember(member -> member.isSuccessor && member.link.isAvailable);
            if (successor != null
                    && !holders.contains(successor.link)
                    && successor.link.getStorageError().isEmpty()) {
                return Optional.empty();
            }
            if (successor != null) {
                assignments.setRole(successor, Role.STORAGE);
            }
            Optional<WorkerLink> target = selectExecutor(
                    shard,
                    planning.links().getAll().stream()
                            .filter(WorkerLink::isHealthy)
                            .toList());
            if (target.isPresent()) {
                assignments.setSuccessor(assignments.ensureMember(shard, target.get()));
                return Optional.empty();
            }
        }
        boolean hasMemory = planning.links().getAll().stream()
                .anyMatch(link -> link.isAvailable
                        && !link.isDrained
                        && !link.memoryPenalty.isActive(ledger.getNanos())
                        && planning.capacity().hasMemoryForPrimary(link, shard.index));
        return Optional.of(hasMemory ? Stall.Resource.DISK : Stall.Resource.MEMORY);
    }

    private void demotePrimary(Member primary) {
        lastPrimaryNames[primary.shard] = primary.link.name;
        Assignments.Shard shard = assignments.shards.get(primary.shard);
        // Rebuilding a heavy executor takes minutes, so it is retained even if an earlier primary is absent too.
        if (primary.link.isAvailable
                || (!ledger.spec.isHeavy(shard.index)
                        && shard.findMember(member -> member.isSuccessor && !member.link.isAvailable) != null)) {
            assignments.setRole(primary, Role.STORAGE);
        } else {
            // When the worker returns, it catches up and takes the shard back.
            assignments.setSuccessor(primary);
        }
    }

    private void promoteMember(Assignments.Shard shard, Member member) {
        assignments.setRole(member, Role.PRIMARY);
        evictOptionalExecutors(member);
        String name = member.link.name;
        boolean isFirstInEpoch = lastPrimaryNames[shard.index].isEmpty();
        String previousName = isFirstInEpoch && !inheritedLayout.isEmpty()
                ? inheritedLayout.get(shard.index).worker()
                : lastPrimaryNames[shard.index];
        lastPrimaryNames[shard.index] = name;
        boolean hasExecutor = member.hasLoadedExecutor();
        int toTick = Math.max(
                planning.window().getCompleted().getPosition(shard.index).tick(), member.link.getLastTick(shard.index));
        int fromTick = Math.min(toTick, Math.max(member.getExecutorTick(), member.getCheckpointTick()) + 1);
        if (!previousName.isEmpty() && (!isFirstInEpoch || !previousName.equals(name))) {
            ledger.addEvent(RunEvent.Type.TAKEOVER, shard.index, fromTick, toTick, name, "from " + previousName);
        }
        if (!previousName.isEmpty() && toTick >= 0 && (!hasExecutor || !isFirstInEpoch)) {
            ledger.addEvent(
                    RunEvent.Type.REPLAY,
                    shard.index,
                    fromTick,
                    toTick,
                    name,
                    hasExecutor ? "by a standby" : "from a checkpoint");
        }
    }

    private void evictOptionalExecutors(Member primary) {
        for (WorkerLink link : planning.links().getAll()) {
            if (link.getMachine().equals(primary.link.getMachine())) {
                for (Member member : link.members) {
                    if (member.role.hasExecutor()
                            && member.role != Role.PRIMARY
                            && !member.isSuccessor
                            && !planning.capacity().hasSpareMemory(primary.link, primary.shard)) {
                        assignments.setRole(member, Role.STORAGE);
                    }
                }
            }
        }
    }

    private boolean hasRefused(Member primary) {
        boolean hasRefused =
                primary.lacksMemory() && primary.link.lastHeardNanos - primary.roleSinceNanos > MEMORY_GRACE_NANOS;
        if (hasRefused) {
            primary.link.memoryPenalty.start(ledger.getNanos());
        }
        return hasRefused;
    }

    private boolean holdsState(WorkerLink link, Assignments.Shard shard) {
        return link.isAvailable && link.getLastTick(shard.index) >= planning.getRequiredTick(shard.index);
    }

    private boolean canRebuild(WorkerLink link, Assignments.Shard shard) {
        return holdsState(link, shard) || (link.isAvailable && shard.snapshot.isPresent());
    }

    /** Returns a blob with the shard's committed state, if one exists and no available replica has that state. */
    private Optional<BlobRef> findSnapshot(int shard) {
        LogPosition committed = planning.window().getCommitted().getPosition(shard);
        if (committed.tick() != planning.getRequiredTick(shard)
                || planning.links().getAll().stream()
                        .anyMatch(link -> holdsState(link, assignments.shards.get(shard)))) {
            return Optional.empty();
        }
        for (Archive.Snapshot snapshot : ledger.run.archive().snapshots()) {
            if (snapshot.frontier().getPosition(shard).equals(committed)) {
                return Optional.of(snapshot.shards().get(shard)).filter(blob -> !ledger.isBlobLost(blob));
            }
            if (snapshot.getTick() == ledger.run.getCommittedTick()) {
                ledger.reportFault(
                        shard,
                        committed.tick(),
                        "",
                        "a recomputation differs from the committed history; the model is not deterministic");
            }
        }
        return Optional.empty();
    }
}
