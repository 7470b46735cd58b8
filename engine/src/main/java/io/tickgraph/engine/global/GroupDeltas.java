package io.tickgraph.engine.global;

import io.tickgraph.api.GroupTrigger;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** One shard's additions to the groups of all group triggers in one tick. Not thread-safe. */
public final class GroupDeltas {
    private static final List<GroupTrigger.Measure> MEASURES = List.of(GroupTrigger.Measure.values());

    private final Long2LongOpenHashMap deltasByKey = new Long2LongOpenHashMap(0);
    private final boolean encodesNetEffects;

    /** With {@code encodesNetEffects}, sums of 0 are omitted; see {@link io.tickgraph.engine.NetEffects}. */
    public GroupDeltas(boolean encodesNetEffects) {
        this.encodesNetEffects = encodesNetEffects;
    }

    public void addDelta(GroupTrigger trigger, long group, GroupTrigger.Measure measure, long delta) {
        long row = (long) trigger.index() * GroupTrigger.GROUP_COUNT + trigger.checkGroup(group);
        deltasByKey.addTo(row * MEASURES.size() + MEASURES.indexOf(measure), delta);
    }

    /** Returns {@code contributions} followed by pairs of ascending key and delta, and forgets the deltas. */
    public long[] drainDeltas(long[] contributions) {
        if (deltasByKey.isEmpty()) {
            return contributions;
        }
        long[] extended = LongStream.concat(
                        Arrays.stream(contributions),
                        deltasByKey
                                .keySet()
                                .longStream()
                                .filter(key -> !encodesNetEffects || deltasByKey.get(key) != 0)
                                .sorted()
                                .flatMap(key -> LongStream.of(key, deltasByKey.get(key))))
                .toArray();
        deltasByKey.clear();
        return extended;
    }

    /** Adds the pairs that start at {@code offset} to {@code tables}, which has an element per trigger. */
    static void applyDeltas(long[] contributions, int offset, List<GroupTable> tables) {
        for (int index = offset; index < contributions.length; index += 2) {
            long row = contributions[index] / MEASURES.size();
            tables.get((int) (row / GroupTrigger.GROUP_COUNT))
                    .addDelta(
                            (int) (row % GroupTrigger.GROUP_COUNT),
                            MEASURES.get((int) (contributions[index] % MEASURES.size())),
                            contributions[index + 1]);
        }
    }
}
