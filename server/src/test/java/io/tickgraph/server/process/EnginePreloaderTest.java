package io.tickgraph.server.process;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tickgraph.engine.shard.ShardedEngine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnginePreloaderTest {
    /** A process only logs the failure, so a scenario that the model no longer accepts would go unnoticed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hasValidGraphAndScenarios(boolean executesTicks) {
        assertDoesNotThrow(new EnginePreloader(new ShardedEngine(), executesTicks)::loadClasses);
    }
}
