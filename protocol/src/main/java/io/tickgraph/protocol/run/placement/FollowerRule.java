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
    private final StandbyBalance balance;
    private final Optional<Planner.Audit> audit;
    private final boolean preparesTakeovers;
    private final boolean isEvacuating;

    /** Only a third machine can show which of two untrusted ones miscalculates, so they must not follow each other. */
    private final boolean hasTrustedWorker;

    FollowerRule(ClusterView view, Occupancy occupancy, Optional<Planner.Audit> audit) {
        this.view = view;
        this.occupancy = occupancy;
        this.audit = audit;
        score = new WorkerScore(view, occupancy);
        balance = new StandbyBalance(view, occupancy);
        isEvacuating = EvacuationMonitor.listEvacuees(view, occupancy.toPlacement()).stream()
                .anyMatch(assignment ->
                        SuccessionRule.findSuccessor(view, assignment).isPresent());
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
        boolean requiresTwoMachines = view.requirements().policy().requiresTwoMachines();
        boolean verifiesEveryTick = view.requirements().policy().verifiesEveryTick();
        boolean needsStandby = verifiesEveryTick || view.getSize(shard).isHeavy();
        boolean needsCandidate = primary.health().isSuspect() && preparesTakeovers && successor.isEmpty();
        List<String> followerNames = List.of();
        if (needsStandby || needsCandidate) {
            // The run waits for the replays of primaries and of an evacuation, with which restoring a standby would
            // compete.
            boolean mayStart =
                    successor.filter(member -> replacesStandby(member, primary)).isEmpty()
                            && (verifiesEveryTick
                                    || !(view.isRebuilding(primary, shard) || (needsStandby && isEvacuating)));
            followerNames = findRunningFollower(previous, primary, _ -> true)
                    .or(() -> mayStart ? selectFollower(previous, primary, needsStandby) : Optional.empty())
                    .stream()
                    .flatMap(worker -> mayStart ? replaceStandby(previous, primary, worker) : Stream.of(worker))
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
        if (followerNames.isEmpty() && (requiresTwoMachines || isUntrusted) && successor.isEmpty()) {
            boolean hasMachine = assignment
                    .findMember(member -> canFollow(view.getWorker(member), primary))
                    .isPresent();
            return new Outcome(assignment, hasMachine ? Stall.Resource.MEMORY : Stall.Resource.MACHINE);
        }
        return new Outcome(assignment);
    }

    /**
     * Stops optional executors on the machine of {@code target} until {@code shard} fits there. In a later plan that would be too
     * late: the worker may have refused the successor by then, which abandons the migration.
     */
    static void yieldMemoryToShard(ClusterView view, Occupancy occupancy, WorkerState target, int shard) {
        List<WorkerState> workers = view.getWorkers().stream()
                .filter(worker -> worker.machine().equals(target.machine()))
                .sorted(Comparator.comparing(worker -> !worker.name().equals(target.name())))
                .toList();
        for (WorkerState worker : workers) {
            for (int other : List.copyOf(occupancy.getMemberShards(worker))) {
                ShardAssignment assignment = occupancy.getAssignment(other);
                if (assignment.findMemberOn(worker.name()).orElseThrow().role().isOptionalExecutor()
                        && !occupancy.hasSpareMemory(target, shard)) {
                    occupancy.setAssignment(assignment.withRole(worker.name(), ReplicaRole.STORAGE, view));
                }
            }
        }
    }

    /** A successor on the primary's machine verifies nothing. */
    private boolean replacesStandby(ShardMember successor, WorkerState primary) {
        return !view.requirements().policy().allowsDeferral()
                || !view.getWorker(successor).machine().equals(primary.machine());
    }

    /** A slow or misplaced standby stays until its replacement has reached it, so that no tick is committed after one execution. */
    private Stream<WorkerState> replaceStandby(ShardAssignment assignment, WorkerState primary, WorkerState standby) {
        int shard = assignment.shard();
        Optional<WorkerState> replacement = view.requirements().policy().allowsDeferral() && isSlow(standby)
                ? findReplacement(
                        assignment,
                        primary,
                        _ -> true,
                        assignment.members().stream().map(view::getWorker))
                : balance.findBetterWorkers(assignment, standby)
                        // Commits wait for a standby that is catching up, and another worker would start from nothing.
                        .filter(_ -> !view.isRebuilding(standby, shard))
                        .flatMap(isBetter -> findReplacement(
                                assignment,
                                primary,
                                isBetter,
                                balance.streamPoolWorkers().filter(isBetter).filter(balance::hasCoreForReplay)));
        return replacement
                .map(worker -> worker.getReplica(shard).executorTick()
                                >= standby.getReplica(shard).executorTick()
                        ? Stream.of(worker)
                        : Stream.of(standby, worker))
                .orElseGet(() -> Stream.of(standby));
    }

    /** Returns a running follower that satisfies {@code isEligible}, or else the best of {@code newWorkers}. */
    private Optional<WorkerState> findReplacement(
            ShardAssignment assignment,
            WorkerState primary,
            Predicate<WorkerState> isEligible,
            Stream<WorkerState> newWorkers) {
        int shard = assignment.shard();
        return findRunningFollower(assignment, primary, isEligible.and(worker -> !isSlow(worker)))
                .or(() -> score.selectWorker(
                        newWorkers,
                        shard,
                        ReplicaRole.STANDBY,
                        worker -> !isSlow(worker)
                                && canFollow(worker, primary)
                                && (assignment.findMemberOn(worker.name()).isPresent()
                                        ? view.isInSync(worker, shard)
                                        : occupancy.canStoreReplica(worker, shard))
                                && occupancy.hasSpareMemory(worker, shard)));
    }

    private boolean isSlow(WorkerState worker) {
        return view.load().isTooSlowForStandbys(worker.name())
                || occupancy.getGroups().getLateWorkers().isReplaced(worker);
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

    /** The standby stays, unless a reserve is current while the standby has no executor or shares its worker with primaries. */
    private Optional<WorkerState> findRunningFollower(
            ShardAssignment assignment, WorkerState primary, Predicate<WorkerState> isEligible) {
        int shard = assignment.shard();
        return assignment.members().stream()
                .filter(member -> isFollower(member) || isCurrentReserve(member, shard))
                .filter(member -> {
                    WorkerState worker = view.getWorker(member);
                    return isEligible.test(worker) && canFollow(worker, primary) && !mustYieldMemory(worker, shard);
                })
                .max(Comparator.<ShardMember, Boolean>comparing(
                                member -> getReplica(member, shard).hasExecutor())
                        .thenComparing(member ->
                                balance.isEnabled() || occupancy.getFutureShards(view.getWorker(member)).length == 0)
                        .thenComparing(FollowerRule::isFollower)
                        .thenComparingInt(member -> getReplica(member, shard).executorTick()))
                .map(view::getWorker);
    }

    private static boolean isFollower(ShardMember member) {
        return member.role() == ReplicaRole.STANDBY || member.role() == ReplicaRole.CANDIDATE;
    }

    /** {@link ReserveRule} has made the reserves storage members for this plan, but their executors are running. */
    private boolean isCurrentReserve(ShardMember member, int shard) {
        WorkerState worker = view.getWorker(member);
        return member.role() == ReplicaRole.STORAGE
                && view.requirements().policy().allowsDeferral()
                && !worker.health().isSuspect()
                && !isSlow(worker)
                && !view.isRebuilding(worker, shard)
                && occupancy.hasSpareMemory(worker, shard);
    }

    private WorkerState.ReplicaState getReplica(ShardMember member, int shard) {
        return view.getWorker(member).getReplica(shard);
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
        } else if (view.requirements().policy().requiresTwoMachines() || !isExecutorExpectedBack) {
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
                && (view.requirements().policy().allowsDeferral()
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
                && !(view.requirements().policy().allowsDeferral()
                        && worker.health().isAvoided())
                && (view.requirements().policy().requiresTwoMachines() || acceptsOptionalExecutors(worker))
                && !worker.machine().equals(primary.machine());
    }

    static boolean acceptsOptionalExecutors(WorkerState worker) {
        return !worker.resources().isMemoryAwaited()
                && !worker.resources().executorLimits().lacksSpillSpace();
    }
}
