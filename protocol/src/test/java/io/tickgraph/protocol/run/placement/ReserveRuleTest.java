package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.placement.PlannerFixture.COMMITTED_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReserveRuleTest {
    private static final String WITH_RESERVE = "a=PRIMARY b=STANDBY c=RESERVE";
    private static final String WITHOUT_RESERVE = "a=PRIMARY b=STANDBY c=STORAGE";

    private final PlannerFixture fixture = new PlannerFixture();
    private Set<String> sharedMachines = Set.of();

    /** The execution time of the shard, as a fraction of the tick time; 0 if no tick has completed. */
    private double load = 0.5;

    @BeforeEach
    void addMembers() {
        fixture.policy = VerificationPolicy.PREFERRED;
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STANDBY, "b");
        fixture.addMembers(ReplicaRole.STORAGE, "c");
        fixture.speeds.put("a", LoadEstimate.Speed.UNMEASURED);
    }

    @Test
    void keepsPlacementOnceReserveIsCurrent() {
        assertEquals(WITH_RESERVE, planRoles());
        Placement placement = fixture.placement;
        fixture.nowNanos += SECOND_NANOS;
        fixture.setReplica("c", COMMITTED_TICK + 1, COMMITTED_TICK + 1);
        planRoles();
        assertEquals(placement, fixture.placement);
    }

    @Test
    void ignoresLoadOfMachineWithoutPrimaries() {
        load = 10;
        assertEquals(WITH_RESERVE, planRoles());
    }

    @Test
    void yieldsToAnotherRun() {
        assertEquals(WITH_RESERVE, planRoles());
        sharedMachines = Set.of("c");
        assertEquals(WITHOUT_RESERVE, planRoles());
    }

    @Test
    void yieldsMemory() {
        assertEquals(WITH_RESERVE, planRoles());
        fixture.namesWithoutMemory.add("c");
        assertEquals(WITHOUT_RESERVE, planRoles());
    }

    @Test
    void stopsReserveOnImpairedWorker() {
        assertEquals(WITH_RESERVE, planRoles());
        fixture.setHealth("c", Liveness.RESPONSIVE, Impairment.UNTRUSTED);
        assertEquals(WITHOUT_RESERVE, planRoles());
    }

    @Test
    void keepsOnlyRunningExecutorsWithoutMeasurements() {
        load = 0;
        assertEquals(WITHOUT_RESERVE, planRoles());
        fixture.setReplica("c", COMMITTED_TICK, COMMITTED_TICK);
        assertEquals(WITH_RESERVE, planRoles());
    }

    @Test
    void keepsReserveOfAbsentWorkerUntilRepairDelay() {
        assertEquals(WITH_RESERVE, planRoles());
        fixture.setHealth("c", Liveness.FAILED);
        assertEquals(WITH_RESERVE, planRoles());
        fixture.nowNanos += SECOND_NANOS;
        assertEquals(WITHOUT_RESERVE, planRoles());
    }

    @Test
    void promotesReserveInsteadOfSuspectStandby() {
        fixture.setReplica("c", COMMITTED_TICK, COMMITTED_TICK - 1);
        assertEquals(WITH_RESERVE, planRoles());
        fixture.setHealth("a", Liveness.FAILED);
        fixture.setHealth("b", Liveness.SUSPECT);
        assertEquals("a=FORMER_PRIMARY b=STANDBY c=PRIMARY", planRoles());
    }

    @ParameterizedTest
    @EnumSource(names = "PREFERRED", mode = EnumSource.Mode.EXCLUDE)
    void addsNoReserveUnderOtherPolicies(VerificationPolicy policy) {
        fixture.policy = policy;
        assertEquals(policy.verifiesEveryTick() ? WITHOUT_RESERVE : "a=PRIMARY b=STORAGE c=STORAGE", planRoles());
    }

    private String planRoles() {
        ClusterView view = fixture.createView();
        long tickNanos = load == 0 ? 0 : (long) (view.load().shardNanos()[0] / load);
        Planner.Plan plan = ReserveRule.planWithReserves(
                view,
                fixture.placement,
                new Planner.Options(Optional.empty(), true, true, Optional.empty()),
                new ReserveRule.Usage(tickNanos, sharedMachines));
        fixture.placement = plan.placement();
        return PlannerFixture.describePlan(plan);
    }
}
