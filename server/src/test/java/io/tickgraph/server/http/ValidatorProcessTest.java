package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.jar.ChildJvm;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An {@link IOException} becomes status 503, after which the client tries another coordinator. */
class ValidatorProcessTest {
    @Test
    void blamesNoModelIfJvmDoesNotStart() {
        List<String> command =
                ChildJvm.createCommand(List.of("-Xms2g"), ChildJvm.MIN_HEAP_BYTES, ValidatorProcess.class);

        assertThrows(IOException.class, () -> ValidatorProcess.runProcess(command, new byte[0]));
    }

    @Test
    void blamesModelForExitButNotForSignal() {
        assertThrows(InvalidInputException.class, () -> runAfterStartMarker("exit 1"));
        assertThrows(IOException.class, () -> runAfterStartMarker("kill -TERM $$"));
    }

    private static void runAfterStartMarker(String script) throws IOException {
        ValidatorProcess.runProcess(List.of("sh", "-c", "printf '\\0'; " + script), new byte[0]);
    }
}
