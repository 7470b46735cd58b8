package io.tickgraph.protocol.run;

import io.tickgraph.protocol.Environment;
import java.util.ArrayDeque;
import java.util.List;

/** The times of the latest ticks of one epoch. */
final class TickTimes {
    private static final int MAX_TICK_COUNT = 4096;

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

    List<TickTime> listTimesFrom(long firstTick) {
        return times.stream().filter(time -> time.tick() >= firstTick).toList();
    }
}
