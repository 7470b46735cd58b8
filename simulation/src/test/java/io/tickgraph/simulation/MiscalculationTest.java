package io.tickgraph.simulation;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;

import org.junit.jupiter.api.Test;

class MiscalculationTest {
    /** {@code signal-audit} in 2 shards, with the default {@code verify}. */
    private static final int AUDIT_VARIANT = 8;

    /** Expected to fail: see journal/bug-k3-miscalculation-is-committed.md. An audit finds the fault in some seeds. */
    @Test
    void commitsNoMiscalculatedTick() {
        expectFailure(AssertionError.class, "P1: tick", () -> {
            for (long seed = 0; seed < 8; seed++) {
                try (var script = new ScriptedRun(seed, AUDIT_VARIANT, 3)) {
                    script.runUntilTick(20);
                    script.cluster.engine.miscalculatingShard = 0;
                    script.finishRuns();
                }
            }
        });
    }
}
