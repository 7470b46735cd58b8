package io.tickgraph.server.process;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tickgraph.engine.memory.CLibrary;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the free memory of an idle worker to the system, and restores its heap when it gets a run. The collector does
 * neither by itself, and the C library keeps what it has allocated.
 */
final class IdleMemoryReleaser {
    private static final Logger LOGGER = LoggerFactory.getLogger(IdleMemoryReleaser.class);

    /** Outlasts the time between two runs of a script, which would have to grow the heap again. */
    private static final long MIN_DELAY_NANOS = 10 * SECOND_NANOS;

    private static final long MAX_DELAY_NANOS = 120 * SECOND_NANOS;
    private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
    private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

    private long delayNanos = MIN_DELAY_NANOS;
    private long delayStartNanos = System.nanoTime();
    private boolean isHeapSmall = true;

    /** Called periodically, outside the event loop. */
    void releaseIfDue(boolean isIdle) {
        if (!isIdle) {
            delayNanos = MIN_DELAY_NANOS;
            delayStartNanos = System.nanoTime();
            if (isHeapSmall) {
                isHeapSmall = false;
                growJavaHeap();
            }
        } else if (System.nanoTime() - delayStartNanos >= delayNanos) {
            delayNanos = Math.min(MAX_DELAY_NANOS, 2 * delayNanos);
            delayStartNanos = System.nanoTime();
            isHeapSmall = true;
            resizeJavaHeap(0);
            trimNativeHeap();
        }
    }

    /** Makes room for the whole young generation. Pages become resident only as they are used. */
    private static void growJavaHeap() {
        System.gc();
        long liveBytes =
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        long youngBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxNewSize")
                .getValue());
        resizeJavaHeap(Math.min(99, Math.ceilDiv(100 * 2 * youngBytes, 2 * youngBytes + liveBytes)));
    }

    /** Collects garbage, and leaves {@code freePercent} of the heap free. */
    private static void resizeJavaHeap(long freePercent) {
        var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String minFreePercent = jvm.getVMOption(MIN_FREE_OPTION).getValue();
        String maxFreePercent = jvm.getVMOption(MAX_FREE_OPTION).getValue();
        // In this order, the minimum never exceeds the maximum, which the JVM would reject.
        jvm.setVMOption(MIN_FREE_OPTION, "0");
        jvm.setVMOption(MAX_FREE_OPTION, Long.toString(freePercent));
        jvm.setVMOption(MIN_FREE_OPTION, Long.toString(freePercent));
        System.gc();
        jvm.setVMOption(MIN_FREE_OPTION, "0");
        jvm.setVMOption(MAX_FREE_OPTION, maxFreePercent);
        jvm.setVMOption(MIN_FREE_OPTION, minFreePercent);
    }

    private static void trimNativeHeap() {
        try {
            CLibrary.callFunction(
                    "malloc_trim", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG), 0L);
        } catch (IllegalStateException unsupported) {
            LOGGER.debug("The C library has no malloc_trim", unsupported);
        }
    }
}
