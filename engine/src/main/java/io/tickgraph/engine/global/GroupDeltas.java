package io.tickgraph.engine.global;

import io.tickgraph.api.GroupTrigger;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** One shard's additions to the groups of all group triggers in one tick. Not thread-safe. */
public final class GroupDeltas {
    private static final List<GroupTrigger.Measure> MEASURES = List.of(GroupTrigger.Measure.values());

    private final Long2LongOpenHashMap deltasByKey = new Long2LongOpenHashMap(0);

    public void addDelta(GroupTrigger trigger, long group, GroupTrigger.Measure measure, long delta) {
        long row = (long) trigger.index() * GroupTrigger.GROUP_COUNT + trigger.checkGroup(group);
        deltasByKey.addTo(row * MEASURES.size() + MEASURES.indexOf(measure), delta);
    }

    /** Returns {@code contributions} followed by pairs of ascending key and delta other than 0, and forgets the deltas. */
    public long[] drainDeltas(long[] contributions) {
        if (deltasByKey.isEmpty()) {
            return contributions;
        }
        long[] keys = deltasByKey.keySet().toLongArray();
        Arrays.sort(keys);
        long[] extended = Arrays.copyOf(contributions, contributions.length + 2 * keys.length);
        int length = contributions.length;
        for (long key : keys) {
            extended[length] = key;
            extended[length + 1] = deltasByKey.get(key);
            length += extended[length + 1] == 0 ? 0 : 2;
        }
        deltasByKey.clear();
        return Arrays.copyOf(extended, length);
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
