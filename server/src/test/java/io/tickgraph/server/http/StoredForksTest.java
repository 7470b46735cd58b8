package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredForksTest {
    private static final RunSpec ROOT = createSpec(3, "seed=0", Optional.empty());

    @ParameterizedTest
    @ValueSource(strings = {"model.rate=2", "model.jar_sha256='00'", "seed=1"})
    void refusesOnlyTheTickOfAStoredChange(String override) {
        RunSpec fork = createFork(ROOT, 8, 3, override);
        for (RunSpec parent : List.of(fork, createFork(fork, 12, 4, override))) {
            assertThrows(InvalidInputException.class, () -> StoredForks.checkForkTick(parent, 8));
            for (int tick : List.of(0, 7, 9, 12)) {
                assertDoesNotThrow(() -> StoredForks.checkForkTick(parent, tick));
            }
        }
    }

    @Test
    void acceptsTheTickOfANewForkOrOfAnExtension() {
        assertDoesNotThrow(() -> StoredForks.checkForkTick(createFork(ROOT, 8, 4, "model.rate=2"), 8));
        assertDoesNotThrow(() -> StoredForks.checkForkTick(createFork(ROOT, 8, 3, "ticks=30"), 8));
    }

    private static RunSpec createFork(RunSpec parent, int tick, int version, String override) {
        return createSpec(version, override, Optional.of(new RunSpec.Origin(parent, tick, 1, 1)));
    }

    private static RunSpec createSpec(int version, String override, Optional<RunSpec.Origin> origin) {
        String json = Scenario.parseToml("ticks = 20\nmodel.name = 'example'")
                .withOverrides(List.of(override))
                .toJson()
                .replaceFirst("\"format_version\":\\d+", "\"format_version\":" + version);
        return new RunSpec(
                "graph",
                json,
                Optional.empty(),
                new byte[0],
                20,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[1],
                new long[1],
                origin);
    }
}
