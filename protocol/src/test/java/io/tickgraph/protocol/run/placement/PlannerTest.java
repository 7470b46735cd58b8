package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.placement.PlannerFixture.COMMITTED_TICK;
import static io.tickgraph.protocol.run.placement.WorkerState.ReplicaState.NO_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PlannerTest {
    private final PlannerFixture fixture = new PlannerFixture();

    @Test
    void promotesOnlyReplicaWithCommittedTick() {
        fixture.addMembers(ReplicaRole.STORAGE, "a");
        fixture.setReplica("a", COMMITTED_TICK - 1, NO_TICK);
        assertEquals("a=STORAGE lacks REPLICA", fixture.planRoles());

        fixture.addMembers(ReplicaRole.STORAGE, "b");
        assertEquals("a=STORAGE b=PRIMARY", fixture.planRoles());
    }

    @ParameterizedTest
    @CsvSource({"b, a=FORMER_PRIMARY b=PRIMARY c=STORAGE", "c, a=FORMER_PRIMARY b=STORAGE c=PRIMARY"})
    void promotesSlowWorkerBeforeOneThatHasNotExecutedModel(String measuredName, String expectedRoles) {
        addThreeMembers();
        fixture.speeds.put(measuredName, new LoadEstimate.Speed(2, 0, 0));
        fixture.setHealth("a", Liveness.SUSPECT);
        assertTrue(fixture.planRoles().contains(measuredName + "=CANDIDATE"));
        fixture.setHealth("a", Liveness.FAILED);
        assertEquals(expectedRoles, fixture.planRoles());
    }

    @Test
    void awaitsPrimaryAfterAnOutageOfAllWorkersBeforeItImportsASnapshot() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.snapshots = Map.of(0, new BlobRef("1".repeat(64), 1));
        fixture.setHealth("a", Liveness.FAILED);
        fixture.nowNanos += 60 * SECOND_NANOS;
        fixture.setHealth("b", Liveness.RESPONSIVE);
        fixture.planRoles();
        assertEquals("a", fixture.placement.getPrimaryName(0));

        fixture.nowNanos += 5 * SECOND_NANOS;
        fixture.planRoles();
        assertEquals("b", fixture.placement.getPrimaryName(0));
    }

    @Test
    void treatsCommitInFlightAsCommitted() {
        fixture.addMembers(ReplicaRole.STORAGE, "a");
        fixture.requiredTick++;
        assertEquals("a=STORAGE lacks REPLICA", fixture.planRoles());
    }

    @Test
    void replaysOnSuspicionAndPromotesOnFailure() {
        addThreeMembers();
        fixture.setReplica("c", COMMITTED_TICK - 1, NO_TICK);
        fixture.setHealth("a", Liveness.SUSPECT);
        assertEquals("a=PRIMARY b=CANDIDATE c=STORAGE", fixture.planRoles());
        fixture.setHealth("a", Liveness.RESPONSIVE);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE", fixture.planRoles());

        fixture.setHealth("a", Liveness.SUSPECT);
        fixture.planRoles();
        fixture.setReplica("c", COMMITTED_TICK, NO_TICK);
        fixture.setHealth("a", Liveness.FAILED);
        assertEquals("a=FORMER_PRIMARY b=PRIMARY c=STORAGE", fixture.planRoles());
    }

    @ParameterizedTest
    @EnumSource(names = {"RESPONSIVE", "FAILED"})
    void reportsMigrationOnlyIfPreviousPrimaryIsAvailable(Liveness liveness) {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.CANDIDATE, "b");
        fixture.addMembers(ReplicaRole.SUCCESSOR, "c");
        fixture.setHealth("a", liveness);

        Planner.Plan plan = fixture.planPlacement(Optional.empty());

        assertEquals("c", plan.placement().getPrimaryName(0));
        assertEquals(liveness == Liveness.RESPONSIVE, plan.migratedShards().get(0));
    }

    @Test
    void returnsShardToFormerPrimaryOnlyAfterShortAbsence() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STANDBY, "b");
        fixture.setHealth("a", Liveness.FAILED);
        fixture.planRoles();
        fixture.setHealth("a", Liveness.RESPONSIVE);
        assertEquals("a=PRIMARY b=STORAGE", fixture.planRoles());

        fixture.setHealth("a", Liveness.FAILED);
        fixture.nowNanos += 30 * SECOND_NANOS;
        fixture.planRoles();
        fixture.setHealth("a", Liveness.RESPONSIVE);
        assertEquals("a=STORAGE b=PRIMARY", fixture.planRoles());
    }

    @Test
    void retainsHeavyExecutorOfSecondAbsentPrimary() {
        fixture.isHeavy = true;
        addThreeMembers();
        fixture.addMembers(ReplicaRole.STANDBY, "b");
        fixture.setHealth("a", Liveness.FAILED);
        fixture.planRoles();
        fixture.setHealth("b", Liveness.FAILED);
        fixture.nowNanos += 30 * SECOND_NANOS;
        fixture.setReplica("c", COMMITTED_TICK, COMMITTED_TICK);

        assertEquals("a=FORMER_PRIMARY b=FORMER_PRIMARY c=PRIMARY lacks MACHINE", fixture.planRoles());
    }

    @ParameterizedTest
    @CsvSource({"true, a=STANDBY b=PRIMARY c=STORAGE", "false, a=SUCCESSOR b=PRIMARY c=STORAGE"})
    void returnsHeavyShardToRestartedPrimaryOnlyDuringTakeover(boolean hasReplayed, String expectedRoles) {
        fixture.isHeavy = true;
        addThreeMembers();
        fixture.namesWithoutMemory.add("c");
        fixture.setHealth("a", Liveness.FAILED);
        assertEquals("a=FORMER_PRIMARY b=PRIMARY c=STORAGE", fixture.planRoles());

        fixture.setReplica("b", COMMITTED_TICK, hasReplayed ? COMMITTED_TICK : 0);
        fixture.setReplica("a", COMMITTED_TICK, NO_TICK);
        fixture.setHealth("a", Liveness.RESPONSIVE);
        assertEquals(expectedRoles, fixture.planRoles());
    }

    @ParameterizedTest
    @CsvSource({"FAILED, 0, a=FORMER_PRIMARY b=PRIMARY", "RESPONSIVE, 4, a=PRIMARY b=STORAGE"})
    void keepsDrainedStandbyOfHeavyShardUntilItsReplacementIsCurrent(
            Liveness liveness, int tick, String expectedRoles) {
        fixture.isHeavy = true;
        fixture.policy = VerificationPolicy.PREFERRED;
        addThreeMembers();
        fixture.addMembers(ReplicaRole.STANDBY, "b");
        fixture.setHealth("b", Liveness.RESPONSIVE, Impairment.DRAINED);
        fixture.setHealth("d", Liveness.RESPONSIVE);
        assertTrue(fixture.planRoles().startsWith("a=PRIMARY b=STANDBY c=STANDBY"));

        fixture.setReplica("c", COMMITTED_TICK, tick);
        fixture.setHealth("a", liveness);
        String roles = fixture.planRoles();
        assertTrue(roles.startsWith(expectedRoles), roles);
    }

    @Test
    void returnsHeavyShardToDrainedPrimaryInsteadOfReplaying() {
        fixture.isHeavy = true;
        addThreeMembers();
        fixture.namesWithoutMemory.add("c");
        fixture.setHealth("a", Liveness.FAILED, Impairment.DRAINED);
        fixture.planRoles();
        assertEquals("b", fixture.placement.getPrimaryName(0));

        fixture.setHealth("a", Liveness.RESPONSIVE, Impairment.DRAINED);
        fixture.planRoles();
        assertEquals("a", fixture.placement.getPrimaryName(0));
    }

    @Test
    void awaitsOtherHoldersOfHeavyShardBrieflyAfterRestart() {
        fixture.isHeavy = true;
        fixture.addMembers(ReplicaRole.STORAGE, "a");
        assertEquals("a=STORAGE lacks MACHINE", fixture.planRoles());

        fixture.nowNanos += 6 * SECOND_NANOS;
        assertEquals("a=PRIMARY lacks MACHINE", fixture.planRoles());
    }

    @Test
    void reusesHeavyReplicasThatReturnAfterRestart() {
        fixture.isHeavy = true;
        fixture.addMembers(ReplicaRole.STORAGE, "a");
        List.of("d", "e", "f", "g").forEach(name -> fixture.setReplica(name, COMMITTED_TICK - 1, NO_TICK));
        fixture.planRoles();
        List.of("b", "c").forEach(name -> fixture.setReplica(name, COMMITTED_TICK, NO_TICK));
        fixture.planRoles();

        assertEquals("a=PRIMARY b=STORAGE c=STORAGE", fixture.planRoles());
    }

    @Test
    void addsAndRetainsMemberForHotStandbyOncePrimaryHasReplayed() {
        fixture.isHeavy = true;
        addThreeMembers();
        fixture.namesWithoutMemory.addAll(List.of("b", "c"));
        fixture.setReplica("a", COMMITTED_TICK, NO_TICK);
        fixture.setHealth("d", Liveness.RESPONSIVE);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE", fixture.planRoles());

        fixture.setReplica("a", COMMITTED_TICK, COMMITTED_TICK);
        fixture.planRoles();
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=STANDBY", fixture.planRoles());
    }

    @Test
    void copiesShardToWorkerWithMemory() {
        addThreeMembers();
        fixture.namesWithoutMemory.addAll(List.of("b", "c"));
        fixture.setHealth("a", Liveness.FAILED);
        assertEquals("a=FORMER_PRIMARY b=STORAGE c=STORAGE lacks MEMORY", fixture.planRoles());
        fixture.setHealth("d", Liveness.RESPONSIVE);
        assertEquals("a=FORMER_PRIMARY b=STORAGE c=STORAGE d=SUCCESSOR", fixture.planRoles());
        fixture.setReplica("d", COMMITTED_TICK, NO_TICK);
        assertEquals("a=FORMER_PRIMARY b=STORAGE c=STORAGE d=PRIMARY", fixture.planRoles());
    }

    @Test
    void keepsDrainedReplicaUntilThreeOthersAreInSync() {
        addThreeMembers();
        fixture.setHealth("b", Liveness.RESPONSIVE, Impairment.DRAINED);
        fixture.setReplica("d", COMMITTED_TICK - 1, NO_TICK);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=STORAGE", fixture.planRoles());

        fixture.setReplica("d", COMMITTED_TICK, NO_TICK);
        assertEquals("a=PRIMARY c=STORAGE d=STORAGE", fixture.planRoles());
    }

    @Test
    void fetchesGraphFileOnceAbsenceLasts() {
        addSubstituteForMemberB();
        fixture.nowNanos += 40 * SECOND_NANOS;
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=STORAGE", fixture.planRoles());
    }

    @Test
    void fetchesOneGraphFileWhenSecondHolderIsAbsent() {
        addSubstituteForMemberB();
        fixture.setHealth("c", Liveness.FAILED);
        fixture.setHealth("e", Liveness.RESPONSIVE);
        fixture.nowNanos += SECOND_NANOS;
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=STORAGE e=SUBSTITUTE", fixture.planRoles());
    }

    @Test
    void removesSubstituteOnceReturnedMemberIsInSync() {
        addSubstituteForMemberB();
        fixture.setHealth("b", Liveness.RESPONSIVE);
        fixture.setReplica("b", COMMITTED_TICK - 1, NO_TICK);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=SUBSTITUTE", fixture.planRoles());

        fixture.setReplica("b", COMMITTED_TICK, NO_TICK);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE", fixture.planRoles());
    }

    @Test
    void awaitsHolderThatWasAbsentWhenEpochBegan() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STORAGE, "c");
        fixture.setHealth("b", Liveness.UNKNOWN);
        fixture.setHealth("d", Liveness.RESPONSIVE);
        assertEquals("a=PRIMARY c=STORAGE d=SUBSTITUTE", fixture.planRoles());

        fixture.setHealth("b", Liveness.RESPONSIVE);
        fixture.setReplica("b", COMMITTED_TICK - 1, NO_TICK);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=SUBSTITUTE", fixture.planRoles());
    }

    @Test
    void copiesGraphFileForFailedMemberWhileAnotherWorkerIsUnknown() {
        fixture.policy = VerificationPolicy.PREFERRED;
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STANDBY, "b");
        fixture.addMembers(ReplicaRole.STORAGE, "c");
        fixture.setHealth("c", Liveness.FAILED);
        fixture.setHealth("d", Liveness.RESPONSIVE);
        fixture.setHealth("e", Liveness.UNKNOWN);
        fixture.nowNanos += 2 * SECOND_NANOS;
        assertEquals("a=PRIMARY b=STANDBY c=STORAGE d=STORAGE", fixture.planRoles());
    }

    @Test
    void movesReplicaToRackThatJoins() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a1");
        fixture.addMembers(ReplicaRole.STORAGE, "b2", "c1");
        fixture.setHealth("d2", Liveness.RESPONSIVE);
        assertEquals("a1=PRIMARY b2=STORAGE c1=STORAGE", fixture.planRoles());
        fixture.setHealth("e3", Liveness.RESPONSIVE);
        assertEquals("a1=PRIMARY b2=STORAGE c1=STORAGE e3=STORAGE", fixture.planRoles());

        fixture.setReplica("e3", COMMITTED_TICK, NO_TICK);
        assertEquals("a1=PRIMARY b2=STORAGE e3=STORAGE", fixture.planRoles());
    }

    @Test
    void freesWhatSuspendedRunGivesUp() {
        addThreeMembers();
        fixture.suspension = Lifecycle.Suspension.EXECUTORS;
        assertEquals("a=STORAGE b=STORAGE c=STORAGE", fixture.planRoles());

        fixture.suspension = Lifecycle.Suspension.REPLICAS;
        assertEquals("", fixture.planRoles());
        assertTrue(fixture.placement.shards().getFirst().isFullyReplicated());
    }

    private void addThreeMembers() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STORAGE, "b", "c");
    }

    private void addSubstituteForMemberB() {
        addThreeMembers();
        fixture.setHealth("b", Liveness.FAILED);
        fixture.setHealth("d", Liveness.RESPONSIVE);
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE", fixture.planRoles());
        fixture.nowNanos += SECOND_NANOS;
        assertEquals("a=PRIMARY b=STORAGE c=STORAGE d=SUBSTITUTE", fixture.planRoles());
    }
}
