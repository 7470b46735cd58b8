package io.tickgraph.engine.jit;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** What the JIT compiler can vectorize. It selects between loops that give equal results. */
public final class VectorSupport {
    /**
     * Whether a vector has eight 64-bit lanes, which makes it cheaper to compute all of them than to select a third.
     */
    public static final boolean HAS_WIDE_VECTORS = readVectorBytes() >= 64;

    private VectorSupport() {}

    private static int readVectorBytes() {
        try {
            return Integer.parseInt(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("MaxVectorSize")
                    .getValue());
        } catch (IllegalArgumentException _) {
            return 0; // The JVM has no C2 compiler.
        }
    }
}
