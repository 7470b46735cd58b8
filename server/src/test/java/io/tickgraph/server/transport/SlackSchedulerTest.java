package io.tickgraph.server.transport;

import static io.tickgraph.server.transport.SlackScheduler.SCHED_IDLE;
import static io.tickgraph.server.transport.SlackScheduler.SCHED_OTHER;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tickgraph.engine.memory.CLibrary;
import java.lang.foreign.FunctionDescriptor;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class SlackSchedulerTest {
    @Test
    void confinesBackgroundThreadsOnlyWhileCpusAreIdle() throws Exception {
        assumeTrue(SlackScheduler.canLeaveIdlePolicy(), "Requires root or a nice limit of 20");
        var scheduler = new SlackScheduler(Pattern.compile("test-background"));
        try (ExecutorService background = createThread("test-background");
                ExecutorService foreground = createThread("test-foreground")) {
            assertEquals(SCHED_OTHER, readPolicy(background));
            scheduler.updateThreads(0.3);
            assertEquals(SCHED_IDLE, readPolicy(background));

            assertEquals(
                    SCHED_IDLE, background.submit(() -> readPolicy(foreground)).get(), "the inherited policy");
            scheduler.updateThreads(0.2);
            assertEquals(SCHED_OTHER, readPolicy(foreground));
            assertEquals(SCHED_IDLE, readPolicy(background));

            scheduler.updateThreads(0);
            assertEquals(SCHED_OTHER, readPolicy(background));
            scheduler.updateThreads(0.05);
            assertEquals(SCHED_OTHER, readPolicy(background));
        }
    }

    @Test
    void measuresTheIdleTimeOfAllowedCpus() {
        var idleTime = new IdleTime(BitSet.valueOf(new long[] {0b10}));
        idleTime.measureIdleFraction(List.of("cpu  9 9 9 9 9 9 9 9", "cpu0 0 0 0 0 0 0 0 0", "cpu1 5 0 0 5 0 0 0 0 0"));
        assertEquals(
                0.25,
                idleTime.measureIdleFraction(List.of("cpu0 0 0 0 20 0 0 0 0", "cpu1 15 0 3 8 2 0 0 2 7", "intr 4")));
    }

    private static ExecutorService createThread(String name) {
        return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    }

    private static int readPolicy(ExecutorService thread) throws Exception {
        return (int) thread.submit(
                        () -> CLibrary.callFunction("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT), 0))
                .get();
    }
}
