package io.tickgraph.cli.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.server.api.CommittedTick;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceTickTest {
    private static final String DIGEST = "00000000000000ff";

    @TempDir
    private Path directory;

    @Test
    void counterThatAForkAddsIsZeroInSharedTicks() throws IOException {
        assertEquals(0, countViolations("0,7", Map.of("a,b", 7L)));
        assertEquals(1, countViolations("1,7", Map.of("a,b", 7L)));
        assertEquals(1, countViolations("0,7", Map.of("a,b", 6L)));
    }

    private int countViolations(String referenceValues, Map<String, Long> counters) throws IOException {
        Path file = Files.writeString(
                directory.resolve("ticks.csv"),
                "tick,digest,doses,\"a,b\",date\n0," + DIGEST + "," + referenceValues + ",2020-03-01\n");
        List<ReferenceTick> reference = ReferenceTick.readFile(file);
        return reference.getFirst().matchesTick(new CommittedTick(0, DIGEST, counters, 0, 0, 1)) ? 0 : 1;
    }
}
