package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.state.Stall;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which members beside the primary and its successor run an executor: a standby, a candidate or an auditor. */
final class FollowerRule {
    /** If more workers are suspect at once, the likely cause is the coordinator or its network. */
    private static final int MAX_SUSPECT_COUNT = 2;

    /** A shortage stops releases, so it is reported only after other shards' standbys have had time to identify a faulty machine. */
    private static final long UNTRUSTED_STALL_DELAY_NANOS = 30 * SECOND_NANOS;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final WorkerScore score;
    private final Optional<Planner.Audit> audit;
    private final boolean preparesTakeovers;

    /** Only a third machine can show which of two untrusted ones miscalculates, so they must not follow each other. */
    private final boolean hasTrustedWorker;

    FollowerRule(ClusterView view, Occupancy occupancy, Optional<Planner.Audit> audit) {
        this.view = view;
        this.occupancy = occupancy;
        this.audit = audit;
        score = new WorkerScore(view, occupancy);
        preparesTakeovers = view.getWorkers().stream()
                        .filter(worker -> worker.health().isSuspect())
                        .count()
                <= MAX_SUSPECT_COUNT;
        hasTrustedWorker = view.getWorkers().stream()
                .anyMatch(worker -> !worker.health().isUntrusted()
                        && !worker.health().hasImpairment(WorkerHealth.Impairment.DRAINED));
    }

    Outcome assignFollowers(ShardAssignment previous, WorkerState primary) {
        int shard = previous.shard();
        Optional<ShardMember> successor = SuccessionRule.findSuccessor(view, previous);
        boolean verifiesAll = view.requirements().verifiesAll();
        boolean executesTwice = view.requirements().executesTwice();
        boolean needsStandby = executesTwice || view.getSize(shard).isHeavy();
        boolean needsCandidate = primary.health().isSuspect() && preparesTakeovers && successor.isEmpty();
        List<String> followerNames = List.of();
        if (needsStandby || needsCandidate) {
            // The run waits for the replays of primaries, with which restoring a standby would compete.
            boolean mayStart =
                    successor.filter(member -> replacesStandby(member, primary)).isEmpty()
                            && (executesTwice || !view.isRebuilding(primary, shard));
            followerNames = findRunningFollower(previous, primary, _ -> true)
                    .or(() -> mayStart ? selectFollower(previous, primary, needsStandby) : Optional.empty())
                    .stream()
                    .flatMap(worker -> mayStart ? replaceSlowStandby(previous, primary, worker) : Stream.of(worker))
                    .map(WorkerState::name)
                    .toList();
        }
        ShardAssignment assignment = previous;
        for (ShardMember member : previous.members()) {
            if (member.role() != ReplicaRole.PRIMARY
                    && !member.equals(successor.orElse(null))
                    && !followerNames.contains(member.workerName())) {
                assignment =
                        assignment.withRole(member.workerName(), selectRemainingRole(member, shard, primary), view);
            }
        }
        for (String name : followerNames) {
            assignment = assignment.withRole(name, needsStandby ? ReplicaRole.STANDBY : ReplicaRole.CANDIDATE, view);
        }
        boolean isUntrusted =
                primary.health().isUntrusted() && !view.hasReturnedWithin(primary, UNTRUSTED_STALL_DELAY_NANOS);
        if (followerNames.isEmpty() && (verifiesAll || isUntrusted) && successor.isEmpty()) {
            boolean hasMachine = assignment
                    .findMember(member -> canFollow(view.getWorker(member), primary))
                    .isPresent();
            return new Outcome(assignment, hasMachine ? Stall.Resource.MEMORY : Stall.Resource.MACHINE);
        }
        return new Outcome(assignment);
    }

    /** A successor on the primary's machine verifies nothing. */
    private boolean replacesStandby(ShardMember successor, WorkerState primary) {
        return !view.requirements().prefersStandbys()
                || !view.getWorker(successor).machine().equals(primary.machine());
    }

    /** A slow standby stays until its replacement has reached it, so that no tick is committed after one execution. */
    private Stream<WorkerState> replaceSlowStandby(
            ShardAssignment assignment, WorkerState primary, WorkerState standby) {
        if (!view.requirements().prefersStandbys() || !isSlow(standby)) {
            return Stream.of(standby);
        }
        int shard = assignment.shard();
        return findRunningFollower(assignment, primary, worker -> !isSlow(worker))
                .or(() -> score.selectWorker(
                        assignment.members().stream().map(view::getWorker),
                        shard,
                        ReplicaRole.STANDBY,
                        worker -> !isSlow(worker)
                                && canFollow(worker, primary)
                                && view.isInSync(worker, shard)
                                && occupancy.hasSpareMemory(worker, shard)))
                .map(replacement -> replacement.getReplica(shard).executorTick()
                                >= standby.getReplica(shard).executorTick()
                        ? Stream.of(replacement)
                        : Stream.of(standby, replacement))
                .orElseGet(() -> Stream.of(standby));
    }

    private boolean isSlow(WorkerState worker) {
        return view.load().isTooSlowForStandbys(worker.name());
    }

    private ReplicaRole selectRemainingRole(ShardMember member, int shard, WorkerState primary) {
        if (member.role() == ReplicaRole.SUBSTITUTE) {
            return member.role();
        }
        if (!view.getHealth(member).isAvailable()) {
            // The executor of a light shard soon falls behind the checkpoints. Rebuilding a heavy one takes minutes.
            boolean keepsExecutor = view.getSize(shard).isHeavy()
                    || view.isRebuilding(primary, shard)
                    || !view.isAbsentFor(member, view.getRepairDelayNanos(shard));
            return keepsExecutor && member.role() != ReplicaRole.AUDITOR ? member.role() : ReplicaRole.STORAGE;
        }
        boolean isAuditor = audit.isPresent()
                && audit.get().equals(new Planner.Audit(shard, member.workerName()))
                && (member.role() == ReplicaRole.STORAGE || member.role() == ReplicaRole.AUDITOR)
                && occupancy.hasSpareMemory(view.getWorker(member), shard);
        return isAuditor ? ReplicaRole.AUDITOR : ReplicaRole.STORAGE;
    }

    private Optional<WorkerState> findRunningFollower(
            ShardAssignment assignment, WorkerState primary, Predicate<WorkerState> isEligible) {
        return assignment.members().stream()
                .filter(member -> member.role() == ReplicaRole.STANDBY || member.role() == ReplicaRole.CANDIDATE)
                .map(view::getWorker)
                .filter(isEligible)
                .filter(worker -> canFollow(worker, primary) && !mustYieldMemory(worker, assignment.shard()))
                .max(Comparator.comparingInt(
                        worker -> worker.getReplica(assignment.shard()).executorTick()));
    }

    private Optional<WorkerState> selectFollower(ShardAssignment assignment, WorkerState primary, boolean isStandby) {
        int shard = assignment.shard();
        boolean isExecutorExpectedBack = assignment
                .findMember(member -> member.role().hasExecutor()
                        && !view.getHealth(member).isAvailable()
                        && !view.isAbsentFor(member, view.getRepairDelayNanos(shard)))
                .isPresent();
        Stream<WorkerState> workers = assignment.members().stream().map(view::getWorker);
        if (!isStandby) {
            workers = workers.filter(worker -> view.holdsState(worker, shard)
                    && view.holdsTopology(worker, shard)
                    && !worker.health().isSuspect());
        } else if (view.requirements().verifiesAll() || !isExecutorExpectedBack) {
            workers = Stream.concat(
                    workers,
                    view.getWorkers().stream().filter(worker -> worker.health().isHealthy()));
        }
        return score.selectWorker(
                workers.filter(worker -> canFollow(worker, primary) && occupancy.hasSpareMemory(worker, shard)),
                shard,
                isStandby ? ReplicaRole.STANDBY : ReplicaRole.CANDIDATE,
                worker -> occupancy.canStoreReplica(worker, shard));
    }

    /**
     * Returns whether a primary on the worker's machine is waiting for the memory of this executor. A preferred standby, and
     * any beyond the heap's limit, yields whenever it does not fit, since commits would wait for one that its worker refuses.
     */
    private boolean mustYieldMemory(WorkerState worker, int shard) {
        return !occupancy.hasSpareMemory(worker, shard)
                && (view.requirements().prefersStandbys()
                        || !occupancy.hasSpareExecutorHeap(worker, shard)
                        || view.getWorkers().stream()
                                .filter(sibling -> sibling.machine().equals(worker.machine()))
                                .anyMatch(sibling -> Arrays.stream(occupancy.getFutureShards(sibling))
                                        .anyMatch(other ->
                                                !sibling.getReplica(other).hasExecutor())));
    }

    /** Admission reserves neither memory nor spill files for optional followers, so they yield to primaries. */
    private boolean canFollow(WorkerState worker, WorkerState primary) {
        return worker.health().isAvailable()
                && worker.resources().isWritable()
                && !worker.health().hasImpairment(WorkerHealth.Impairment.EXECUTOR)
                && !worker.health().hasImpairment(WorkerHealth.Impairment.MISCALCULATION)
                && !(hasTrustedWorker
                        && worker.health().isUntrusted()
                        && primary.health().isUntrusted())
                && !(view.requirements().prefersStandbys() && worker.health().isAvoided())
                && (view.requirements().verifiesAll()
                        || !(worker.resources().isMemoryAwaited()
                                || worker.resources().executorLimits().lacksSpillSpace()))
                && !worker.machine().equals(primary.machine());
    }
}
