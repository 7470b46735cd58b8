package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.Stall;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Manages the executors that follow a primary: successors of migrations, hot standbys and verifiers. */
final class StandbyPlanner {

    private static final long MIN_SUCCESSION_TIMEOUT_NANOS = 30 * SECOND_NANOS;

    private final Planning planning;
    private final RunLedger ledger;
    private final Assignments assignments;

    /** The smallest executor for which this round has found no worker. */
    private long unavailableMemoryBytes = Long.MAX_VALUE;

    StandbyPlanner(Planning planning) {
        this.planning = planning;
        ledger = planning.ledger();
        assignments = planning.assignments();
    }

    /** Returns the resource for lack of which a shard that needs a verifier has none. */
    Optional<Stall.Resource> adjustStandbys(Assignments.Shard shard, Member primary) {
        Member successor = shard.findMember(member -> member.isSuccessor && member.link.isAvailable);
        if (successor != null) {
            advanceSuccession(primary, successor);
            return Optional.empty();
        }
        boolean needsStandby = ledger.spec.verifiesAll() || ledger.spec.isHeavy(shard.index);
        Member retained = null;
        for (Member member : shard.members) {
            if (needsStandby
                    && member.role == Role.STANDBY
                    && canFollow(member, primary)
                    && (retained == null || member.getExecutorTick() > retained.getExecutorTick())) {
                retained = member;
            }
        }
        for (Member member : shard.members) {
            if (member.role == Role.STANDBY && member.link.isAvailable && !member.equals(retained)) {
                assignments.setRole(member, Role.STORAGE);
            }
        }
        if (!needsStandby || retained != null) {
            return Optional.empty();
        }
        if (!ledger.spec.verifiesAll() && primary.isRebuilding(planning.window())) {
            // The run waits for the replays of primaries, with which restoring a standby would compete.
            return Optional.empty();
        }
        List<Member> followers = shard.members.stream()
                .filter(member -> canFollow(member, primary))
                .toList();
        Optional<Member> standby = followers.stream()
                .filter(member -> planning.capacity().hasSpareMemory(member.link, shard.index))
                .min(Comparator.comparingLong(member -> member.link.members.stream()
                        .filter(other -> other.role.hasExecutor())
                        .count()));
        if (standby.isEmpty() && (ledger.spec.verifiesAll() || !isExecutorExpectedBack(shard))) {
            standby = addMemberWithMemory(shard, primary);
        }
        if (standby.isEmpty() && ledger.spec.verifiesAll()) {
            return Optional.of(followers.isEmpty() ? Stall.Resource.MACHINE : Stall.Resource.MEMORY);
        }
        standby.ifPresent(member -> assignments.setRole(member, Role.STANDBY));
        return Optional.empty();
    }

    /** Returns whether a member with an executor has been absent for less time than copying the state takes. */
    private boolean isExecutorExpectedBack(Assignments.Shard shard) {
        return shard.findMember(member -> member.role.hasExecutor()
                        && !member.link.isAvailable
                        && ledger.getNanos() - member.link.availabilityChangeNanos < planning.getCopyNanos(shard.index))
                != null;
    }

    private Optional<Member> addMemberWithMemory(Assignments.Shard shard, Member primary) {
        // A failed search is not repeated for each further shard, which would make a round cubic in the cluster size.
        long memoryBytes = ledger.spec.memoryBytes()[shard.index];
        if (memoryBytes >= unavailableMemoryBytes && !ledger.spec.verifiesAll()) {
            return Optional.empty();
        }
        Optional<Member> added = planning.links().getAll().stream()
                .filter(link -> link.isHealthy()
                        && !link.getMachine().equals(primary.link.getMachine())
                        && planning.capacity().hasSpareMemory(link, shard.index)
                        && planning.canHostReplica(link, shard))
                .findFirst()
                .map(link -> assignments.ensureMember(shard, link));
        if (added.isEmpty()) {
            unavailableMemoryBytes = memoryBytes;
        }
        return added;
    }

    void startRound() {
        unavailableMemoryBytes = Long.MAX_VALUE;
    }

    private static boolean canFollow(Member member, Member primary) {
        return member.link.isAvailable
                && member.link.getStorageError().isEmpty()
                && !member.link.getMachine().equals(primary.link.getMachine());
    }

    private void advanceSuccession(Member primary, Member successor) {
        int shard = primary.shard;
        long nowNanos = ledger.getNanos();
        long waitedNanos =
                Math.min(nowNanos - successor.roleSinceNanos, nowNanos - successor.link.availabilityChangeNanos);
        if (successor.link.isAvoided()
                || successor.lacksMemory()
                || !planning.capacity().hasMemoryForPrimary(successor.link, shard)
                || waitedNanos > MIN_SUCCESSION_TIMEOUT_NANOS + 10 * planning.getCopyNanos(shard)) {
            assignments.setRole(successor, Role.STORAGE);
        } else if (successor.getExecutorTick() >= planning.getRequiredTick(shard)) {
            // The next round demotes the former primary further, unless the shard needs a standby.
            assignments.setRole(primary, Role.STANDBY);
            assignments.setRole(successor, Role.PRIMARY);
            int tick = planning.window().getCompleted().tick();
            ledger.addEvent(
                    RunEvent.Type.MIGRATION, shard, tick, tick, successor.link.name, "from " + primary.link.name);
        }
    }
}
