package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives every shard, sleeping or not, a primary on an available worker that can rebuild its state. This is the takeover. */
final class PrimaryRule {
    private final ClusterView view;
    private final Occupancy occupancy;
    private final WorkerScore score;
    private final RunningExecutors executors;

    PrimaryRule(ClusterView view, Occupancy occupancy) {
        this.view = view;
        this.occupancy = occupancy;
        score = new WorkerScore(view, occupancy);
        executors = new RunningExecutors(view, occupancy.toPlacement(), score);
    }

    Outcome ensurePrimary(ShardAssignment previous) {
        int shard = previous.shard();
        Optional<WorkerState> primary = previous.findPrimary().map(view::getWorker);
        Optional<BlobRef> snapshot =
                primary.filter(worker -> view.holdsState(worker, shard)).isPresent()
                        ? Optional.empty()
                        : findSnapshot(shard);
        ShardAssignment assignment = previous.withSnapshot(snapshot);
        Predicate<WorkerState> canRebuild = worker -> view.holdsState(worker, shard)
                || (snapshot.isPresent() && worker.health().isAvailable());
        if (primary.isPresent()
                && canRebuild.test(primary.get())
                && !lacksMemory(primary.get(), shard)
                && !shouldImportElsewhere(primary.get(), shard)) {
            return hasLostInputs(primary.get(), shard)
                    ? new Outcome(assignment, Stall.Resource.INPUT)
                    : new Outcome(assignment);
        }
        List<WorkerState> holders =
                view.getWorkers().stream().filter(canRebuild).toList();
        if (holders.isEmpty()) {
            boolean hasWorker = view.getWorkers().stream()
                    .anyMatch(worker -> worker.health().isAvailable());
            return new Outcome(assignment, hasWorker ? Stall.Resource.REPLICA : Stall.Resource.MACHINE);
        }
        if (primary.isEmpty() && awaitsMoreHolders(shard, holders)) {
            return new Outcome(assignment);
        }
        if (primary.filter(this::mayBeCutOffFromCoordinator).isPresent()) {
            return new Outcome(assignment, Stall.Resource.MACHINE);
        }
        ShardAssignment demoted = primary.map(worker -> assignment.withRole(
                        worker.name(),
                        worker.health().isAvailable() ? ReplicaRole.STORAGE : ReplicaRole.FORMER_PRIMARY,
                        view))
                .orElse(assignment);
        // A candidate's replay is under way, although no status may show that yet.
        Stream<WorkerState> candidates = assignment.members().stream()
                .filter(member -> member.role() == ReplicaRole.CANDIDATE)
                .map(view::getWorker)
                .filter(canRebuild);
        Stream<WorkerState> healthyMembers = assignment.members().stream()
                .map(view::getWorker)
                .filter(canRebuild.and(worker -> worker.health().isHealthy()));
        return selectExecutor(shard, new DrainedExecutors(view, occupancy).streamIrreplaceableFollowers(assignment))
                .or(() -> selectExecutor(shard, candidates))
                .or(() ->
                        selectExecutor(shard, executors.streamBestMembers(shard).filter(canRebuild)))
                .or(() -> selectExecutor(shard, healthyMembers))
                .or(() -> selectExecutor(shard, holders.stream()))
                .map(worker -> new Outcome(demoted.withRole(worker.name(), ReplicaRole.PRIMARY, view)))
                .orElseGet(() -> copyToWorkerWithMemory(demoted));
    }

    /** Makes a holder the source of a shard without a primary, so that other members can copy its replica. A source is never removed, so an avoided worker is the last choice. */
    ShardAssignment ensureSource(ShardAssignment assignment) {
        return view.getWorkers().stream()
                .filter(worker -> view.holdsState(worker, assignment.shard()))
                .max(Comparator.<WorkerState, Boolean>comparing(
                                worker -> !worker.health().isAvoided())
                        .thenComparing(worker -> worker.name().equals(assignment.sourceName()))
                        .thenComparing(
                                worker -> assignment.findMemberOn(worker.name()).isPresent()))
                .map(holder -> assignment.withSource(holder.name(), view))
                .orElse(assignment);
    }

    /** No holder has the memory for an executor, so a successor that has it becomes a holder. */
    private Outcome copyToWorkerWithMemory(ShardAssignment previous) {
        int shard = previous.shard();
        ShardAssignment assignment = previous;
        if (view.getRequiredTick(shard) >= 0 && assignment.snapshot().isEmpty()) {
            assignment = ensureSource(assignment);
            for (ShardMember member : assignment.members()) {
                WorkerState worker = view.getWorker(member);
                if (member.role().isNextPrimary() && worker.health().isAvailable()) {
                    if (!view.holdsState(worker, shard) && worker.resources().isWritable()) {
                        return new Outcome(assignment);
                    }
                    assignment = assignment.withRole(worker.name(), ReplicaRole.STORAGE, view);
                }
            }
            Optional<WorkerState> target = selectExecutor(
                    shard,
                    view.getWorkers().stream().filter(worker -> worker.health().isHealthy()));
            if (target.isPresent()) {
                return new Outcome(assignment.withRole(target.get().name(), ReplicaRole.SUCCESSOR, view));
            }
        }
        boolean hasMemory = view.getWorkers().stream()
                .anyMatch(worker -> !worker.health().hasImpairment(WorkerHealth.Impairment.DRAINED)
                        && occupancy.hasMemoryForPrimary(worker, shard));
        return new Outcome(assignment, hasMemory ? Stall.Resource.DISK : Stall.Resource.MEMORY);
    }

    private Optional<WorkerState> selectExecutor(int shard, Stream<WorkerState> workers) {
        return score.selectWorker(
                workers,
                shard,
                ReplicaRole.PRIMARY,
                worker -> occupancy.hasMemoryForPrimary(worker, shard) && occupancy.canStoreReplica(worker, shard));
    }

    /** A successor copies its primary, so no migration can relieve one that has yet to import the shard's snapshot. */
    private boolean shouldImportElsewhere(WorkerState primary, int shard) {
        return primary.health().isAvoided()
                && !view.holdsState(primary, shard)
                && selectExecutor(
                                shard,
                                view.getWorkers().stream()
                                        .filter(worker -> worker.health().isHealthy()))
                        .isPresent();
    }

    private boolean lacksMemory(WorkerState worker, int shard) {
        return (worker.getReplica(shard).lacksMemory() && worker.health().hasImpairment(WorkerHealth.Impairment.MEMORY))
                || !occupancy.fitsHeap(worker, shard)
                || occupancy.lacksHeapForPrimary(worker, shard);
    }

    /** Returns whether {@code primary} lacks a graph file or model jar that no reachable process has. */
    private boolean hasLostInputs(WorkerState primary, int shard) {
        return !primary.getReplica(shard).hasInputs()
                && primary.replicas().containsKey(shard)
                && (view.blobs().topologyHolders().get(shard).isEmpty()
                        || view.blobs().isModelLost());
    }

    /**
     * Returns whether all workers fell silent with {@code primary}, which the coordinator's own network explains better than their
     * failure. TCP retransmits with an exponential backoff, so their answers can resume as far apart as the outage was long.
     * A much later outage of the others explains nothing, and its repetitions would postpone the takeover without limit.
     */
    private boolean mayBeCutOffFromCoordinator(WorkerState primary) {
        return primary.health().liveness() == WorkerHealth.Liveness.FAILED
                && view.getWorkers().stream()
                        .filter(worker -> worker.health().isAvailable()
                                && !worker.health().isSuspect())
                        .allMatch(worker -> {
                            long outageNanos = worker.health().availabilityChangeNanos()
                                    - primary.health().availabilityChangeNanos();
                            long timeoutNanos = Math.min(
                                    outageNanos + view.timing().repairDelayNanos(),
                                    view.timing().discoveryNanos());
                            return outageNanos > 0
                                    && view.hasReturnedWithin(worker, timeoutNanos)
                                    && !hasLaterOutage(worker, primary);
                        });
    }

    private boolean hasLaterOutage(WorkerState worker, WorkerState primary) {
        long failureNanos = primary.health().availabilityChangeNanos();
        return worker.health().lastOutageNanos().orElse(failureNanos) - failureNanos
                > view.timing().discoveryNanos();
    }

    /** After a restart of the whole cluster, the first workers to return would otherwise replay all heavy shards. */
    private boolean awaitsMoreHolders(int shard, List<WorkerState> holders) {
        return view.getSize(shard).isHeavy()
                && view.getRequiredTick(shard) >= 0
                && holders.size() < Submission.FULL_REPLICA_COUNT
                && holders.stream()
                        .allMatch(worker -> !worker.getReplica(shard).hasExecutor()
                                && view.hasReturnedWithin(worker, view.timing().discoveryNanos()));
    }

    /** Returns a blob with the shard's committed state, if one exists and no available replica has that state. */
    private Optional<BlobRef> findSnapshot(int shard) {
        boolean isNeeded = view.shards().get(shard).committedTick() == view.getRequiredTick(shard)
                && view.getWorkers().stream().noneMatch(worker -> view.holdsState(worker, shard));
        return isNeeded ? Optional.ofNullable(view.blobs().snapshots().get(shard)) : Optional.empty();
    }
}
