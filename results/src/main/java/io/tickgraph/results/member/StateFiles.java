package io.tickgraph.results.member;

import io.tickgraph.engine.local.TickTotals;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * The saved states that one execution reads and writes. They change none of its results.
 *
 * @param sources the files that may hold the state at a fork's tick. Without a usable one, the execution starts at tick 0
 */
public record StateFiles(List<Path> sources, List<Capture> captures) {
    public static final StateFiles NONE = new StateFiles(List.of(), List.of());

    /**
     * Requests the state after the first tick for which {@code isDue} holds. {@code file} is not written if that is none, or if the
     * execution starts after {@code lastTick}.
     */
    public record Capture(Path file, int lastTick, Predicate<TickTotals> isDue) {
        public Capture(Path file, int tick) {
            this(file, tick, totals -> totals.tick() == tick);
        }
    }
}
