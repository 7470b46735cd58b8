package io.tickgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.server.jar.ChildJvm;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class OutOfMemoryHandlerTest {
    /** A process whose second thread dies. It exits with status 0 unless the handler halts it. */
    static final class FailingProcess {
        /** Keeps the heap full while the handler executes. */
        static Object[] retained = {};

        private FailingProcess() {}

        public static void main(String[] arguments) throws InterruptedException {
            Thread.setDefaultUncaughtExceptionHandler(new OutOfMemoryHandler());
            boolean fillsHeap = Boolean.getBoolean("fillsHeap");
            var thread = new Thread(() -> {
                if (!fillsHeap) {
                    throw new IllegalStateException("planted defect");
                }
                while (true) {
                    retained = new Object[] {retained};
                }
            });
            thread.start();
            thread.join();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "true, 1, error: out of memory (a thread has failed). The heap limit is 32 MiB",
        "false, 0, java.lang.IllegalStateException: planted defect"
    })
    void haltsOnlyIfTheHeapIsFull(boolean fillsHeap, int expectedStatus, String expectedMessage) throws Exception {
        List<String> options = List.of("-XX:+UseG1GC", "-DfillsHeap=" + fillsHeap);
        Process process = new ProcessBuilder(ChildJvm.createCommand(options, 32 << 20, FailingProcess.class)).start();

        String errorOutput = new String(process.getErrorStream().readAllBytes(), UTF_8);

        assertEquals(expectedStatus, process.waitFor(), errorOutput);
        assertTrue(errorOutput.contains(expectedMessage), errorOutput);
    }
}
