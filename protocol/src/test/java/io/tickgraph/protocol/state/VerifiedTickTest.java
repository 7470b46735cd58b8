package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifiedTickTest {
    private static final int FORK_TICK = 10;

    @ParameterizedTest
    @CsvSource({
        "true, true, 20, 20",
        "true, true, 5, 5",
        "true, false, 20, 10",
        "false, true, 20, -1",
        "false, false, 20, -1"
    })
    void endsBeforeFirstTickOfLineageThatWasExecutedOnce(
            boolean parentReplaysAll, boolean forkReplaysAll, int lastTick, int expectedTick) {
        RunSpec fork = createSpec(forkReplaysAll)
                .withOrigin(new RunSpec.Origin(createSpec(parentReplaysAll), FORK_TICK, 1, 1));

        assertEquals(expectedTick, fork.findVerifiedTick(lastTick));
    }

    private static RunSpec createSpec(boolean replaysAll) {
        long[] sizes = {1};
        return new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                20,
                List.of(),
                false,
                sizes,
                sizes,
                Optional.empty(),
                0,
                replaysAll,
                new byte[0]);
    }
}
