package io.tickgraph.protocol.run.verification;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.RunTiming;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.Occupancy;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.run.placement.WorkerState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has idle replicas of a run with {@code verify = "sampled"} replay intervals, which exposes a nondeterministic model or a faulty machine. Up to every
 * second audit goes to a worker without executors, so that its JVM has compiled the model before a takeover. The primary
 * of a shard without another replica replays its own log, as does one whose followers make no progress in the final audit.
 */
public final class Auditor {
    private static final long WARM_UP_INTERVAL_NANOS = 20 * SECOND_NANOS;

    /** The idle time after an audit is this many times its duration. */
    private static final int IDLE_RATIO = 10;

    /** A primary's own replay holds up the barrier. */
    private static final int PRIMARY_IDLE_RATIO = 100;

    /** Loading a checkpoint may take this many times as long as copying the replica. */
    private static final int LOAD_TIME_FACTOR = 10;

    private final Environment environment;
    private final BiConsumer<Integer, Runnable> startPrimaryReplay;

    /** When each worker last had an executor of the run, or was asked for an audit. */
    private final Map<String, Long> lastExecutorNanos = new HashMap<>();

    private State state;
    private int nextShard;
    private boolean wasWarmUp;

    /** The most ticks that followers' executors had together since the final commit, and when they reached them. */
    private long finalReplayedTickCount = -1;

    private long finalProgressNanos;

    /** {@code Idle} leads to a replay. A final one that succeeds leads to {@code Finished}, and any other to {@code Idle}. */
    private sealed interface State {}

    private record Idle(long nextAuditNanos) implements State {}

    private record FollowerReplay(Planner.Audit audit, int targetTick, long startNanos, boolean isFinal)
            implements State {}

    private record PrimaryReplay() implements State {}

    private record Finished() implements State {}

    private record Candidate(int shard, ReplicaRole role, WorkerState worker, int requiredTick) {
        int countLoggedTicks() {
            return requiredTick - worker.getReplica(shard).checkpointTick();
        }

        boolean isReplaying() {
            return worker.getReplica(shard).hasExecutor()
                    && worker.getReplica(shard).loadedTick() < requiredTick;
        }

        boolean hasReplayed() {
            return isReplaying() && worker.getReplica(shard).executorTick() >= requiredTick;
        }
    }

    /** {@code startPrimaryReplay} takes a shard, and the callback that runs once its primary has replayed its log. */
    public Auditor(Environment environment, BiConsumer<Integer, Runnable> startPrimaryReplay) {
        this.environment = environment;
        this.startPrimaryReplay = startPrimaryReplay;
        state = new Idle(environment.getNanos() + SECOND_NANOS);
    }

    /** Returns whether the run, whose final tick is committed, has had its last audit. */
    public boolean isFinished() {
        return state instanceof Finished;
    }

    /** Returns the member that should have the role of an auditor. */
    public Optional<Planner.Audit> getAudit() {
        return state instanceof FollowerReplay replay ? Optional.of(replay.audit()) : Optional.empty();
    }

    public void advanceAudit(ClusterView view, Placement placement, boolean isFinalTickCommitted) {
        view.getWorkers().stream()
                .filter(worker -> worker.replicas().values().stream().anyMatch(WorkerState.ReplicaState::hasExecutor))
                .forEach(worker -> lastExecutorNanos.put(worker.name(), view.nowNanos()));
        boolean areFollowersStalled = isFinalTickCommitted && checkFinalProgress(view, placement);
        if (state instanceof FollowerReplay replay) {
            checkReplay(view, placement, replay, areFollowersStalled);
        }
        if (state instanceof Idle idle) {
            if (isFinalTickCommitted) {
                startFinalAudit(view, placement, areFollowersStalled);
            } else if (view.nowNanos() - idle.nextAuditNanos() >= 0) {
                state = new Idle(view.nowNanos() + SECOND_NANOS);
                selectCandidate(view, placement).ifPresent(candidate -> startAudit(candidate, false));
            }
        }
    }

    /** Returns whether no follower has replayed a tick within the timeout, which includes the loading of a checkpoint. */
    private boolean checkFinalProgress(ClusterView view, Placement placement) {
        long replayedTickCount = placement.shards().stream()
                .flatMap(assignment -> listMembers(view, assignment))
                .filter(member -> member.role() != ReplicaRole.PRIMARY && member.isReplaying())
                .mapToLong(member ->
                        Math.max(0, member.worker().getReplica(member.shard()).executorTick()))
                .sum();
        if (replayedTickCount > finalReplayedTickCount) {
            finalReplayedTickCount = replayedTickCount;
            finalProgressNanos = view.nowNanos();
        }
        long loadNanos = view.shards().stream()
                .mapToLong(shard -> shard.size().estimateCopyNanos())
                .max()
                .orElse(0);
        return view.nowNanos() - finalProgressNanos
                > environment.getSettings().run().auditTimeoutNanos() + LOAD_TIME_FACTOR * loadNanos;
    }

    private void checkReplay(
            ClusterView view, Placement placement, FollowerReplay replay, boolean areFollowersStalled) {
        RunTiming timing = environment.getSettings().run();
        int shard = replay.audit().shard();
        long durationNanos = view.nowNanos() - replay.startNanos();
        Candidate auditor = listMembers(view, placement.shards().get(shard))
                .filter(candidate -> candidate.role() == ReplicaRole.AUDITOR
                        && candidate.worker().health().isHealthy())
                .findFirst()
                .orElse(null);
        if (auditor != null && replay.isFinal() && auditor.hasReplayed()) {
            state = new Finished();
        } else if (auditor == null
                || auditor.worker().getReplica(shard).executorTick() >= replay.targetTick()
                || auditor.worker().getReplica(shard).lacksMemory()
                || (replay.isFinal()
                        ? areFollowersStalled || !view.isInSync(auditor.worker(), shard)
                        : durationNanos > timing.auditTimeoutNanos())) {
            state = new Idle(view.nowNanos() + Math.max(timing.auditIntervalNanos(), IDLE_RATIO * durationNanos));
        }
    }

    /** Awaits the standby of a heavy shard, or else has the longest interval replayed: by a follower if one can, else by its primary. */
    private void startFinalAudit(ClusterView view, Placement placement, boolean areFollowersStalled) {
        List<Candidate> members = placement.shards().stream()
                .flatMap(assignment -> listMembers(view, assignment))
                .filter(member -> !areFollowersStalled || member.role() == ReplicaRole.PRIMARY)
                .toList();
        List<Candidate> standbys = members.stream()
                .filter(member -> member.role() == ReplicaRole.STANDBY && member.isReplaying())
                .toList();
        if (standbys.isEmpty()) {
            Predicate<Candidate> canAudit = createEligibilityTest(view, placement);
            members.stream()
                    .filter(member -> member.countLoggedTicks() > 0
                            && (member.role() == ReplicaRole.PRIMARY || canAudit.test(member)))
                    .max(Comparator.<Candidate, Boolean>comparing(member -> member.role() != ReplicaRole.PRIMARY)
                            .thenComparingInt(Candidate::countLoggedTicks))
                    .ifPresentOrElse(member -> startAudit(member, true), () -> state = new Finished());
        } else if (standbys.stream().anyMatch(Candidate::hasReplayed)) {
            state = new Finished();
        }
    }

    private Optional<Candidate> selectCandidate(ClusterView view, Placement placement) {
        int shardCount = placement.shards().size();
        List<Candidate> members = IntStream.range(nextShard, nextShard + shardCount)
                .mapToObj(index -> placement.shards().get(index % shardCount))
                .flatMap(assignment -> listMembers(view, assignment))
                .toList();
        Predicate<Candidate> canAudit = createEligibilityTest(view, placement);
        long coldNanos = view.nowNanos() - WARM_UP_INTERVAL_NANOS;
        Optional<Candidate> cold = members.stream()
                .filter(member -> !wasWarmUp
                        && lastExecutorNanos.getOrDefault(member.worker().name(), coldNanos) - coldNanos <= 0)
                .filter(canAudit)
                .findFirst();
        wasWarmUp = cold.isPresent();
        Optional<Candidate> selected =
                cold.or(() -> members.stream().filter(canAudit).findFirst());
        selected.filter(_ -> !wasWarmUp).ifPresent(member -> nextShard = (member.shard() + 1) % shardCount);
        return selected;
    }

    private static Stream<Candidate> listMembers(ClusterView view, ShardAssignment assignment) {
        int shard = assignment.shard();
        return assignment.members().stream()
                .filter(member -> view.getHealth(member).isAvailable())
                .map(member ->
                        new Candidate(shard, member.role(), view.getWorker(member), view.getRequiredTick(shard)));
    }

    private static Predicate<Candidate> createEligibilityTest(ClusterView view, Placement placement) {
        var occupancy = new Occupancy(view, placement);
        return member -> {
            ShardAssignment assignment = placement.shards().get(member.shard());
            if (member.countLoggedTicks() <= 0) {
                return false;
            }
            if (member.role() == ReplicaRole.PRIMARY) {
                return assignment.members().size() == 1;
            }
            return member.role() == ReplicaRole.STORAGE
                    && !member.worker().getReplica(member.shard()).hasExecutor()
                    && member.worker().health().isHealthy()
                    && view.isInSync(member.worker(), member.shard())
                    && listMembers(view, assignment).noneMatch(other -> other.role() == ReplicaRole.STANDBY)
                    && occupancy.hasSpareMemory(member.worker(), member.shard());
        };
    }

    private void startAudit(Candidate member, boolean isFinal) {
        long startNanos = environment.getNanos();
        if (member.role() == ReplicaRole.PRIMARY) {
            state = new PrimaryReplay();
            startPrimaryReplay.accept(member.shard(), () -> {
                long nowNanos = environment.getNanos();
                state = isFinal ? new Finished() : new Idle(nowNanos + PRIMARY_IDLE_RATIO * (nowNanos - startNanos));
            });
        } else {
            lastExecutorNanos.put(member.worker().name(), startNanos);
            state = new FollowerReplay(
                    new Planner.Audit(member.shard(), member.worker().name()),
                    member.requiredTick(),
                    startNanos,
                    isFinal);
        }
    }
}
