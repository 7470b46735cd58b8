package io.tickgraph.protocol.run.placement;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PlannerWarmUpTest {
    /** A plan with a shortage would skip the rules that the warm-up is for. */
    @Test
    void reachesOperationalPlan() {
        assertTrue(PlannerWarmUp.planSyntheticRuns().isOperational());
    }
}
