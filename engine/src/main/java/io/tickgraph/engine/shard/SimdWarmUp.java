package io.tickgraph.engine.shard;

import com.sun.management.ThreadMXBean;
import io.tickgraph.engine.jit.SimdLoops;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.kernel.DrawsSimd;
import io.tickgraph.engine.kernel.PackedBlockSimd;
import io.tickgraph.engine.kernel.PointRoundsSimd;
import io.tickgraph.engine.kernel.SenderRowsSimd;
import io.tickgraph.engine.kernel.UniformSamplerSimd;
import io.tickgraph.engine.memory.ChecksumsSimd;
import io.tickgraph.engine.output.HistogramSimd;
import io.tickgraph.engine.output.RowEncoderSimd;
import io.tickgraph.engine.state.StateDigestSimd;
import io.tickgraph.engine.state.TimerMatcherSimd;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Enables the {@link VectorApi} once its loops are compiled. Until then they allocate every vector, and are a hundred times
 * slower than the scalar ones, so a background thread executes them on random data. The system property {@value #PROPERTY} may
 * be {@code true}, to compile and enable them before the first tick, or {@code false}. See journal/vector-api.md.
 */
final class SimdWarmUp {
    private static final String PROPERTY = "tickgraph.vectorApi";

    /** About as much CPU time as the compilation takes. A JVM with less work would not repay it. */
    static final long START_VERTEX_TICKS = 1_000_000_000;

    /** After these calls the thread sleeps for two thirds of its time, since most loops then only wait for the compiler. */
    private static final int UNTHROTTLED_CALL_COUNT = 1000;

    /** The JVM cancels the compilation of a method that has not run for 50 ms. */
    private static final Duration MAX_SLEEP_TIME = Duration.ofMillis(20);

    /**
     * Without the optimizing compiler, or without instructions for an operation, a loop never stops allocating. The limit is in
     * CPU time, since the compiler of a busy worker waits for idle time.
     */
    private static final Duration MAX_CPU_TIME = Duration.ofSeconds(60);

    private static final AtomicLong VERTEX_TICKS = new AtomicLong();

    static {
        String setting = System.getProperty(PROPERTY);
        if (setting != null) {
            VERTEX_TICKS.set(START_VERTEX_TICKS);
            VectorApi.setEnabled(Boolean.parseBoolean(setting) && loadLoops() && compileLoops(MAX_CPU_TIME));
        }
    }

    private SimdWarmUp() {}

    static void recordVertexTicks(long count) {
        if (VERTEX_TICKS.get() >= START_VERTEX_TICKS) {
            return;
        }
        long total = VERTEX_TICKS.addAndGet(count);
        if (total >= START_VERTEX_TICKS && total - count < START_VERTEX_TICKS) {
            Thread.ofPlatform().name("simd-warm-up").daemon().start(() -> {
                boolean isCompiled = loadLoops() && compileLoops(MAX_CPU_TIME);
                VectorApi.setEnabled(isCompiled || VectorApi.isEnabled());
                System.getLogger(SimdWarmUp.class.getName())
                        .log(System.Logger.Level.DEBUG, "Vector loops compiled: " + isCompiled);
            });
        }
    }

    /** Returns whether the loops can be executed. */
    static boolean loadLoops() {
        InliningDirective.ensureInstalled();
        return VectorApi.loadModule();
    }

    /** Returns whether all loops have stopped allocating before this thread has used {@code maxCpuTime}. */
    static boolean compileLoops(Duration maxCpuTime) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        var random = new SplittableRandom(1);
        var pending = new ArrayList<SimdLoops>(List.of(
                ChecksumsSimd.createWarmUp(random),
                StateDigestSimd.createWarmUp(random),
                TimerMatcherSimd.createWarmUp(),
                DrawsSimd.createWarmUp(random),
                PackedBlockSimd.createWarmUp(random),
                SenderRowsSimd.createWarmUp(random),
                BlockLoopsSimd.createWarmUp(random),
                HistogramSimd.createWarmUp(random),
                RowEncoderSimd.createWarmUp(random),
                PointRoundsSimd.createWarmUp(random),
                UniformSamplerSimd.createWarmUp(random)));
        long endNanos = threads.getCurrentThreadCpuTime() + maxCpuTime.toNanos();
        for (int callCount = 0; !pending.isEmpty() && threads.getCurrentThreadCpuTime() < endNanos; callCount++) {
            long startNanos = System.nanoTime();
            pending.removeIf(loops -> {
                long startBytes = threads.getCurrentThreadAllocatedBytes();
                loops.executeLoops(VectorApi.STEP * random.nextInt(1, SimdLoops.MAX_COUNT / VectorApi.STEP + 1));
                return startBytes >= 0 && threads.getCurrentThreadAllocatedBytes() == startBytes;
            });
            if (callCount > UNTHROTTLED_CALL_COUNT) {
                LockSupport.parkNanos(Math.min(2 * (System.nanoTime() - startNanos), MAX_SLEEP_TIME.toNanos()));
            }
        }
        return pending.isEmpty();
    }
}
