package io.tickgraph.api;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * An output that breaks {@code counters} down by the integer or category attributes {@code groupBy} of the vertex that
 * called {@link Vertex#addToCounter}. Its columns are {@code tick}, the attributes and the counters.
 *
 * @param groupFunctions one per element of {@code groupBy} if any is a computed {@link GroupColumn}; otherwise empty
 */
public record CounterTable(
        int index,
        String name,
        List<VertexAttribute> groupBy,
        List<Counter> counters,
        List<ToLongFunction<VertexState>> groupFunctions,
        Period period) {
    /**
     * Consecutive periods of {@code tickCount} ticks, one of which starts in {@code firstTick}. If they are longer than one
     * tick, the table has rows only for the last tick of each and of the run. A row then has the gauges of that tick, the
     * sums of the other counters, and the column {@code tick_count}, the number of ticks summed.
     */
    public record Period(int tickCount, int firstTick) {
        public static final Period EVERY_TICK = new Period(1, 0);

        public Period {
            if (tickCount < 1 || firstTick < 0) {
                throw new InvalidInputException("A period requires tickCount >= 1 and firstTick >= 0, found "
                        + tickCount + " and " + firstTick);
            }
        }

        public boolean endsIn(int tick) {
            return (tick + 1L - firstTick) % tickCount == 0;
        }
    }

    public CounterTable(int index, String name, List<VertexAttribute> groupBy, List<Counter> counters) {
        this(index, name, groupBy, counters, List.of(), Period.EVERY_TICK);
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
