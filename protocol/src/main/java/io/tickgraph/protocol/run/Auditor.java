package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Role;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
    private long lastDurationNanos;
    private boolean hasStartedFinalAudit;
    private boolean wasWarmUp;

    Auditor(Planning planning, Jobs jobs) {
        this.planning = planning;
        this.jobs = jobs;
        nextAuditNanos = planning.ledger().getNanos() + SECOND_NANOS;
    }

    /** Returns whether the run, whose final tick is committed, has had its last audit. */
    boolean isFinished() {
        return hasStartedFinalAudit && auditor == null && !isPrimaryReplaying;
    }

    void advanceAudit() {
        if (isPrimaryReplaying) {
            return;
        }
        long nowNanos = planning.ledger().getNanos();
        Member current = auditor;
        if (current != null) {
            lastDurationNanos = nowNanos - current.roleSinceNanos;
            if (current.role != Role.AUDITOR
                    || !current.link.isAvailable
                    || !current.link.members.contains(current)
                    || current.getExecutorTick() >= targetTick
                    || lastDurationNanos > TIMEOUT_NANOS) {
                if (current.role == Role.AUDITOR) {
                    planning.assignments().setRole(current, Role.STORAGE);
                }
                auditor = null;
                nextAuditNanos = nowNanos + Math.max(MIN_IDLE_NANOS, IDLE_RATIO * lastDurationNanos);
            }
        } else if (planning.window().getCommitted().tick()
                == planning.ledger().spec.finalTick()) {
            // Even the shortest run is audited once. A run whose audits are slow has had one.
            if (!hasStartedFinalAudit && lastDurationNanos < SECOND_NANOS) {
                planning.assignments().shards.stream()
                        .map(this::findCandidate)
                        .filter(Objects::nonNull)
                        .max(Comparator.comparingInt(
                                member -> planning.getRequiredTick(member.shard) - member.getCheckpointTick()))
                        .ifPresent(this::startAudit);
            }
            hasStartedFinalAudit = true;
        } else if (nowNanos - nextAuditNanos >= 0) {
            Optional<Member> cold = wasWarmUp ? Optional.empty() : findColdCandidate(nowNanos);
            wasWarmUp = cold.isPresent();
            cold.ifPresentOrElse(this::startAudit, this::auditNextShard);
        }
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
            lastDurationNanos = nowNanos - startNanos;
            nextAuditNanos = nowNanos + PRIMARY_IDLE_RATIO * lastDurationNanos;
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
