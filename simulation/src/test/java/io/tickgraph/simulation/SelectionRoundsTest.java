package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs with setup rounds before every tick, which the sweep of seeds does not draw. */
class SelectionRoundsTest {
    /** In seed -14, a request for a committed tick reaches an executor that was restored after it. */
    @Test
    void keepsPromisesUnderRandomFaults() {
        long firstSeed = Long.getLong("seed", 0);
        LongStream.concat(LongStream.of(-14), LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 6)))
                .forEach(seed -> assertDoesNotThrow(
                        () -> Simulation.runSeed(seed, _ -> Workload.SELECTION_VARIANT), "seed=" + seed));
    }
}
