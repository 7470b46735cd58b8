package io.tickgraph.server.jar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.shard.ShardedEngine;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every child process ends by SIGKILL, and the kernel's count of its kills rises meanwhile. */
@Timeout(120)
class KernelKillTest {
    private static final long LIMIT_BYTES = 4L << 30;

    private IsolatingEngine engine;
    private ShardProgram program;

    @BeforeEach
    void loadProgram(@TempDir Path directory) {
        var limit = new ProcessLimit(LIMIT_BYTES, new AtomicLong()::incrementAndGet, () -> 0);
        List<String> command = List.of("sh", "-c", "head -c 1 >/dev/null; kill -KILL $$");
        engine = new IsolatingEngine(new ShardedEngine(), command, directory, limit);
        program = engine.loadProgram("{}", "{}", new byte[1]);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void requestsPreemptionInsteadOfFailingBesideAnotherRun() {
        program.setProcessRank(1);
        for (int attempt = 0; attempt < 5; attempt++) {
            assertFalse(expectKill().isRecurrent());
            assertEquals(0, engine.getProcessLimitBytes());
        }

        program.releaseProcess();

        assertEquals(LIMIT_BYTES, engine.getProcessLimitBytes());
    }

    @Test
    void failsAtTheThirdKillWithoutAnotherRun() {
        program.setProcessRank(1);
        expectKill();
        program.releaseProcess();
        program.setProcessRank(0);

        for (boolean isRecurrent : List.of(false, false, true)) {
            assertEquals(isRecurrent, expectKill().isRecurrent());
            assertEquals(LIMIT_BYTES, engine.getProcessLimitBytes());
        }
    }

    private ExecutorLostException expectKill() {
        ExecutorLostException loss = assertThrows(ExecutorLostException.class, () -> program.estimateStateBytes(0));
        assertTrue(String.valueOf(loss.getMessage()).contains("ran out of memory"), loss::toString);
        return loss;
    }
}
