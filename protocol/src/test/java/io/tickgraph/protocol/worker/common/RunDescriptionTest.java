package io.tickgraph.protocol.worker.common;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Test;

class RunDescriptionTest {
    @Test
    void distinguishesRunsWithOneIdByTheirInputs() {
        long runKey = computeKey("graph", 4, 1);
        assertNotEquals(runKey, computeKey("graph", 4, 2));
        assertNotEquals(runKey, computeKey("other graph", 4, 1));
    }

    private static long computeKey(String graphId, int formatVersion, int seed) {
        return RunDescription.computeRunKey(
                7, 1, graphId, "{\"format_version\":" + formatVersion + ",\"seed\":" + seed + "}");
    }
}
