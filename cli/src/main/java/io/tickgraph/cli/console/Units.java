package io.tickgraph.cli.console;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats quantities for people. */
public final class Units {
    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

    private Units() {}

    public static String formatBytes(long byteCount) {
        double value = (double) byteCount;
        int unitIndex = 0;
        for (; value >= 999.95 && unitIndex < BYTE_UNITS.size() - 1; unitIndex++) {
            value /= 1000;
        }
        return unitIndex == 0
                ? byteCount + " B"
                : String.format(Locale.ROOT, "%.1f %s", value, BYTE_UNITS.get(unitIndex));
    }

    /** Returns {@code M:SS}, or {@code H:MM:SS} from one hour on. */
    static String formatDuration(Duration duration) {
        return duration.toHours() == 0
                ? String.format(Locale.ROOT, "%d:%02d", duration.toMinutes(), duration.toSecondsPart())
                : String.format(
                        Locale.ROOT,
                        "%d:%02d:%02d",
                        duration.toHours(),
                        duration.toMinutesPart(),
                        duration.toSecondsPart());
    }
}
