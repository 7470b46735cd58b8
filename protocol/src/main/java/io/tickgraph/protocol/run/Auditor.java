package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Role;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Has idle replicas replay sampled intervals, which exposes a nondeterministic model or a faulty machine. Up to every
 * second audit goes to a worker without executors, so that its JVM has compiled the model before a takeover. The primary
 * of a shard without another replica replays its own log.
 */
final class Auditor {
    static final long WARM_UP_INTERVAL_NANOS = 20 * SECOND_NANOS;
    private static final long MIN_IDLE_NANOS = 3 * SECOND_NANOS;

    /** The idle time after an audit is this many times its duration. */
    private static final int IDLE_RATIO = 10;

    /** A primary's own replay holds up the barrier. */
    private static final int PRIMARY_IDLE_RATIO = 100;

    private static final long TIMEOUT_NANOS = 20 * SECOND_NANOS;

    private final Planning planning;
    private final Jobs jobs;
    private boolean isPrimaryReplaying;
    private @Nullable Member auditor;
    private int targetTick;
    private int nextShard;
    private long nextAuditNanos;
    private boolean isFinalAudit;
    private boolean isFinished;
    private boolean wasWarmUp;

    Auditor(Planning planning, Jobs jobs) {
        this.planning = planning;
        this.jobs = jobs;
        nextAuditNanos = planning.ledger().getNanos() + SECOND_NANOS;
    }

    /** Returns whether the run, whose final tick is committed, has had its last audit. */
    boolean isFinished() {
        return isFinished;
    }

    void advanceAudit() {
        if (isPrimaryReplaying || isFinished) {
            return;
        }
        long nowNanos = planning.ledger().getNanos();
        Member current = auditor;
        if (current != null) {
            checkAudit(current, nowNanos);
        } else if (planning.window().getCommitted().tick()
                == planning.ledger().spec.finalTick()) {
            startFinalAudit();
        } else if (nowNanos - nextAuditNanos >= 0) {
            Optional<Member> cold = wasWarmUp ? Optional.empty() : findColdCandidate(nowNanos);
            wasWarmUp = cold.isPresent();
            cold.ifPresentOrElse(this::startAudit, this::auditNextShard);
        }
    }

    private void checkAudit(Member current, long nowNanos) {
        long durationNanos = nowNanos - current.roleSinceNanos;
        isFinished = isFinalAudit && hasReplayedToEnd(current);
        if (current.role != Role.AUDITOR
                || !current.link.members.contains(current)
                || !current.link.isHealthy()
                || current.getExecutorTick() >= targetTick
                || (isFinalAudit
                        ? current.lacksMemory() || !current.isInSync(planning.window())
                        : durationNanos > TIMEOUT_NANOS)) {
            if (current.role == Role.AUDITOR) {
                planning.assignments().setRole(current, Role.STORAGE);
            }
            auditor = null;
            nextAuditNanos = nowNanos + Math.max(MIN_IDLE_NANOS, IDLE_RATIO * durationNanos);
        }
    }

    /** Awaits a standby, or else has the longest interval replayed: by a follower if one can, else by its primary. */
    private void startFinalAudit() {
        isFinalAudit = true;
        List<Member> members = planning.assignments().shards.stream()
                .flatMap(shard -> shard.members.stream())
                .filter(member -> member.link.isAvailable)
                .toList();
        List<Member> standbys = members.stream()
                .filter(member -> member.role == Role.STANDBY && isReplaying(member))
                .toList();
        if (!standbys.isEmpty()) {
            isFinished = standbys.stream().anyMatch(this::hasReplayedToEnd);
            return;
        }
        members.stream()
                .filter(member -> countLoggedTicks(member) > 0 && (member.role == Role.PRIMARY || canAudit(member)))
                .max(Comparator.comparing(this::canAudit).thenComparingInt(this::countLoggedTicks))
                .ifPresentOrElse(this::startAudit, () -> isFinished = true);
    }

    private int countLoggedTicks(Member member) {
        return planning.getRequiredTick(member.shard) - member.getCheckpointTick();
    }

    private boolean isReplaying(Member member) {
        return Optional.ofNullable(member.findStatus())
                .flatMap(status -> status.executor())
                .filter(executor -> executor.loadedTick() < planning.getRequiredTick(member.shard))
                .isPresent();
    }

    private boolean hasReplayedToEnd(Member member) {
        return isReplaying(member) && member.getExecutorTick() >= planning.getRequiredTick(member.shard);
    }

    private Optional<Member> findColdCandidate(long nowNanos) {
        return planning.links().getAll().stream()
                .filter(link -> nowNanos - link.lastExecutorNanos >= WARM_UP_INTERVAL_NANOS)
                .flatMap(link -> link.members.stream())
                .filter(this::canAudit)
                .max(Comparator.comparingLong(member -> nowNanos - member.link.lastExecutorNanos));
    }

    private void auditNextShard() {
        List<Assignments.Shard> shards = planning.assignments().shards;
        for (int count = 0; count < shards.size(); count++) {
            Member candidate = findCandidate(shards.get(nextShard));
            nextShard = (nextShard + 1) % shards.size();
            if (candidate != null) {
                startAudit(candidate);
                return;
            }
        }
    }

    private @Nullable Member findCandidate(Assignments.Shard shard) {
        return shard.findMember(this::canAudit);
    }

    private boolean canAudit(Member member) {
        Assignments.Shard shard = planning.assignments().shards.get(member.shard);
        if (member.getCheckpointTick() >= planning.getRequiredTick(shard.index)) {
            return false;
        }
        if (member.role == Role.PRIMARY) {
            return shard.members.size() == 1;
        }
        return member.role == Role.STORAGE
                && !member.hasLoadedExecutor()
                && member.link.isHealthy()
                && member.isInSync(planning.window())
                && shard.findMember(other -> other.role == Role.STANDBY && other.link.isAvailable) == null
                && planning.capacity().hasSpareMemory(member.link, shard.index);
    }

    private void startPrimaryReplay(int shard) {
        long startNanos = planning.ledger().getNanos();
        var shards = new BitSet();
        shards.set(shard);
        isPrimaryReplaying = true;
        jobs.startJob(new Job.Replay(), planning.window().getRequired(), shards, _ -> {
            long nowNanos = planning.ledger().getNanos();
            isPrimaryReplaying = false;
            isFinished = isFinalAudit;
            nextAuditNanos = nowNanos + PRIMARY_IDLE_RATIO * (nowNanos - startNanos);
        });
    }

    private void startAudit(Member member) {
        if (member.role == Role.PRIMARY) {
            startPrimaryReplay(member.shard);
            return;
        }
        auditor = member;
        member.link.lastExecutorNanos = planning.ledger().getNanos();
        targetTick = planning.getRequiredTick(member.shard);
        planning.assignments().setRole(member, Role.AUDITOR);
    }
}
