package io.tickgraph.engine.jit;

/**
 * Selects between the scalar loops and their equivalents in the classes named {@code *Simd}, which use the incubating Vector
 * API. Both give equal results, so the selection may change at any time.
 */
public final class VectorApi {
    /** The most 64-bit lanes of a vector. */
    public static final int STEP = 8;

    private static final String MODULE_NAME = "jdk.incubator.vector";

    /** With narrower vectors, the JIT compiler has no instructions for several of the operations. */
    private static final int MIN_VECTOR_BYTES = 32;

    private static volatile boolean isEnabled;

    private VectorApi() {}

    public static boolean isEnabled() {
        return isEnabled;
    }

    /** Returns how many of {@code count} elements a vector loop takes: a multiple of {@link #STEP}, and 0 unless it is enabled. */
    public static int countVectorized(int count) {
        return isEnabled ? count & -STEP : 0;
    }

    /** Requires {@link #loadModule} to have succeeded. */
    public static void setEnabled(boolean value) {
        isEnabled = value;
    }

    /**
     * Returns whether the {@code *Simd} classes can be used. The option {@code --add-modules} would instead print a warning and
     * disable the archived module graph in every command.
     */
    public static boolean loadModule() {
        if (VectorSupport.readVectorBytes() < MIN_VECTOR_BYTES) {
            return false;
        }
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, MODULE_NAME);
            return true;
        } catch (ReflectiveOperationException exception) {
            System.getLogger(VectorApi.class.getName())
                    .log(System.Logger.Level.DEBUG, "Cannot load " + MODULE_NAME, exception);
            return false;
        }
    }
}
