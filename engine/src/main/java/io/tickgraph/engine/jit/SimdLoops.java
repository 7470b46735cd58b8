package io.tickgraph.engine.jit;

/** The loops of one {@code *Simd} class with data of their own, on which the JIT compiler profiles them before their first use. */
@FunctionalInterface
public interface SimdLoops {
    int MAX_COUNT = 512;

    /** Takes every branch of the loops, and allocates nothing itself. {@code count} is a multiple of {@link VectorApi#STEP}. */
    void executeLoops(int count);
}
