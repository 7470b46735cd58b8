package io.tickgraph.engine.jit;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/** What the JIT compiler can vectorize. It selects between loops that give equal results. */
public final class VectorSupport {
    private static final boolean HAS_WIDE_VECTORS = readVectorBytes() >= 64;
    private static final ScopedValue<Boolean> OVERRIDE = ScopedValue.newInstance();

    private VectorSupport() {}

    /** Returns whether a vector has eight 64-bit lanes, which makes computing all cheaper than selecting a third. */
    public static boolean hasWideVectors() {
        return OVERRIDE.orElse(HAS_WIDE_VECTORS);
    }

    /** Overrides {@link #hasWideVectors} while {@code factory} creates a program, so that tests cover both forms. */
    public static <T> T callWithWideVectors(boolean hasWideVectors, Supplier<T> factory) {
        return ScopedValue.where(OVERRIDE, hasWideVectors).call(factory::get);
    }

    static int readVectorBytes() {
        try {
            return Integer.parseInt(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("MaxVectorSize")
                    .getValue());
        } catch (IllegalArgumentException _) {
            return 0; // The JVM has no C2 compiler.
        }
    }
}
