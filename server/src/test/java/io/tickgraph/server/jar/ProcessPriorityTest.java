package io.tickgraph.server.jar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tickgraph.server.transport.ThreadScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessPriorityTest {
    private static final ThreadScheduling COMPUTE = new ThreadScheduling(5, -1);
    private static final ThreadScheduling DISK = new ThreadScheduling(8, -1);

    @ParameterizedTest(name = "servesConnection={0}")
    @ValueSource(booleans = {false, true})
    void followsComputeCallers(boolean servesConnection) throws IOException {
        assumeTrue(ThreadScheduling.canRaisePriority(), "Requires CAP_SYS_NICE or a nice limit of 20");
        Process child = new ProcessBuilder("cat").start();
        try {
            Path directory = Path.of("/proc/" + child.pid());
            int baseValue = readNiceValue(Path.of("/proc/self"));
            var priority = new ProcessPriority(directory.resolve("task"), _ -> servesConnection);
            priority.recordCall(ThreadScheduling.DEPRIORITIZED);
            assertEquals(ThreadScheduling.DEPRIORITIZED, priority.recordCall(DISK));
            assertEquals(servesConnection ? baseValue : Math.min(19, baseValue + 17), readNiceValue(directory));
            assertEquals(ThreadScheduling.DEFAULT, priority.recordCall(COMPUTE));
            assertEquals(baseValue, readNiceValue(directory));
        } finally {
            child.destroyForcibly().onExit().join();
        }
    }

    private static int readNiceValue(Path procDirectory) throws IOException {
        return Integer.parseInt(Files.readString(procDirectory.resolve("stat")).split(" ", -1)[18]);
    }
}
