package io.tickgraph.protocol;

/** Converts durations to the nanoseconds that {@link Environment} uses. */
public final class Durations {
    public static final long MILLISECOND_NANOS = 1_000_000;
    public static final long SECOND_NANOS = 1000 * MILLISECOND_NANOS;

    private Durations() {}
}
