package io.tickgraph.models.epidemic;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Memoizes a pure function of the tick. Threads share an instance without synchronization: an entry is immutable, and a
 * race only repeats a computation.
 */
final class TickCache<T> {
    /** Shards that replay their logs are at other ticks than the rest. */
    private static final int SLOT_COUNT = 256;

    private record Entry<T>(int tick, T value) {}

    private final IntFunction<T> function;

    @SuppressWarnings("unchecked")
    private final @Nullable Entry<T>[] entries = (Entry<T>[]) new Entry<?>[SLOT_COUNT];

    TickCache(IntFunction<T> function) {
        this.function = function;
    }

    /** Returns the cache of the {@code interventions} that are scheduled in a tick, in their original order. */
    static <E> TickCache<E[]> indexByTick(E[] interventions, Function<E, Activity> getActivity) {
        return new TickCache<>(tick -> Stream.of(interventions)
                .filter(intervention -> getActivity.apply(intervention).ticks().containsTick(tick))
                .toArray(length -> Arrays.copyOf(interventions, length)));
    }

    T getValue(int tick) {
        Entry<T> entry = entries[tick & (SLOT_COUNT - 1)];
        return entry != null && entry.tick == tick ? entry.value : computeAfterMiss(tick);
    }

    private T computeAfterMiss(int tick) {
        var entry = new Entry<>(tick, function.apply(tick));
        entries[tick & (SLOT_COUNT - 1)] = entry;
        return entry.value;
    }
}
