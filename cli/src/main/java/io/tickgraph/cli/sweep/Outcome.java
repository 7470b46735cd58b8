package io.tickgraph.cli.sweep;

import java.util.Locale;

/** A scalar that summarizes one counter of one run. */
enum Outcome {
    TOTAL,
    FINAL,
    PEAK,
    /** The first tick at which the counter has its maximum. A counter that is always 0 has none. */
    PEAK_TICK;

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
