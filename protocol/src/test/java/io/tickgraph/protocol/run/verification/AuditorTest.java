package io.tickgraph.protocol.run.verification;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.placement.PlannerFixture.COMMITTED_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.placement.PlannerFixture;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.run.placement.ShardMember;
import io.tickgraph.protocol.run.placement.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditorTest {
    private final FakeServices services = new FakeServices();
    private final PlannerFixture fixture = new PlannerFixture();
    private final List<Runnable> primaryReplays = new ArrayList<>();
    private final Auditor auditor = new Auditor(services, (_, onDone) -> primaryReplays.add(onDone));

    AuditorTest() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STORAGE, "b", "c");
    }

    @Test
    void auditsOnWorkerWithoutExecutorsFirst() {
        fixture.setReplica("b", COMMITTED_TICK, COMMITTED_TICK);
        assertEquals("", advanceAudit(0, false));
        fixture.setReplica("b", COMMITTED_TICK, WorkerState.ReplicaState.NO_TICK);

        assertEquals("c", advanceAudit(2 * SECOND_NANOS, false));
    }

    @Test
    void repeatsFinalAuditUntilOneReachesFinalTick() {
        assertEquals("b", advanceAudit(0, true));
        fixture.setReplica("b", COMMITTED_TICK, COMMITTED_TICK - 1);
        assertEquals("b", advanceAudit(600 * SECOND_NANOS, true));
        fixture.setHealth("b", WorkerHealth.Liveness.FAILED);
        assertEquals("c", advanceAudit(0, true));
        assertFalse(auditor.isFinished());

        fixture.setReplica("c", COMMITTED_TICK, COMMITTED_TICK);
        assertEquals("", advanceAudit(0, true));
        assertTrue(auditor.isFinished());
    }

    @Test
    void makesFinalAuditAfterAbandonedOne() {
        assertEquals("b", advanceAudit(2 * SECOND_NANOS, false));
        assertEquals("", advanceAudit(21 * SECOND_NANOS, false));
        assertEquals("b", advanceAudit(0, true));
        assertFalse(auditor.isFinished());
    }

    @Test
    void makesFinalAuditOnPrimaryIfNoFollowerCan() {
        List.of("b", "c")
                .forEach(name ->
                        fixture.setHealth(name, WorkerHealth.Liveness.RESPONSIVE, WorkerHealth.Impairment.MEMORY));
        assertEquals("", advanceAudit(0, true));
        assertFalse(auditor.isFinished());

        primaryReplays.getFirst().run();
        assertTrue(auditor.isFinished());
    }

    @Test
    void makesFinalAuditOnPrimaryIfAuditorMakesNoProgress() {
        assertEquals("b", advanceAudit(0, true));
        assertEquals("b", advanceAudit(19 * SECOND_NANOS, true));
        assertEquals("", advanceAudit(600 * SECOND_NANOS, true));
        assertFalse(auditor.isFinished());

        primaryReplays.getFirst().run();
        assertTrue(auditor.isFinished());
    }

    /** Returns the name of the auditor, or an empty string. */
    private String advanceAudit(long elapsedNanos, boolean isFinalTickCommitted) {
        services.nowNanos += elapsedNanos;
        fixture.nowNanos += elapsedNanos;
        auditor.advanceAudit(fixture.createView(), fixture.placement, isFinalTickCommitted);
        return fixture.planPlacement(auditor.getAudit())
                .placement()
                .shards()
                .getFirst()
                .findMember(member -> member.role() == ReplicaRole.AUDITOR)
                .map(ShardMember::workerName)
                .orElse("");
    }
}
