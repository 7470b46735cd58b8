package io.tickgraph.protocol.run;

import io.tickgraph.protocol.Environment;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** The times of the latest ticks of one epoch. */
final class TickTimes {
    private static final int MAX_TICK_COUNT = 4096;
    private static final int RECENT_TICK_COUNT = 64;

    /** A tick that takes more than this multiple of the median includes a start or an interruption. */
    private static final int MAX_NORMAL_FACTOR = 5;

    private final Environment environment;
    private final ArrayDeque<TickTime> times = new ArrayDeque<>();
    private long previousNanos;

    TickTimes(Environment environment) {
        this.environment = environment;
        previousNanos = environment.getNanos();
    }

    void recordTick(int tick) {
        if (times.size() == MAX_TICK_COUNT) {
            times.removeFirst();
        }
        long nowNanos = environment.getNanos();
        times.add(new TickTime(tick, environment.getEpochMillis(), nowNanos - previousNanos));
        previousNanos = nowNanos;
    }

    /** Returns the mean of the latest durations, without outliers, or 0 if there are none. */
    long computeNormalNanos() {
        if (times.isEmpty()) {
            return 0;
        }
        long[] durations = times.reversed().stream()
                .limit(RECENT_TICK_COUNT)
                .mapToLong(TickTime::durationNanos)
                .sorted()
                .toArray();
        long maxNanos = MAX_NORMAL_FACTOR * durations[(durations.length - 1) / 2];
        return (long) Arrays.stream(durations)
                .filter(nanos -> nanos <= maxNanos)
                .average()
                .orElseThrow();
    }

    List<TickTime> listTimesFrom(long firstTick) {
        return times.stream().filter(time -> time.tick() >= firstTick).toList();
    }
}
