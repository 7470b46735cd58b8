package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Timer;
import io.tickgraph.api.VertexBlock;
import java.util.List;

/**
 * The state of a person. Every scenario declares the same fields, so that digests do not depend on which features it
 * uses and a fork can add any of them.
 *
 * @param exitTick the tick of the scheduled transition, or 0
 * @param branch the index of the scheduled transition in {@link Branches}
 * @param isolatedUntil the first tick after the person's latest isolation, or 0
 * @param protection the vaccine efficacy in units of 1 / {@link #FULL_PROTECTION}
 */
record PersonFields(Field state, Timer exitTick, Field branch, Field isolatedUntil, Field protection) {
    static final int FULL_PROTECTION = 10_000;

    static PersonFields declareFields(ModelBuilder builder, List<String> states) {
        return new PersonFields(
                builder.addEnumField("state", states),
                builder.addTimer("exit_tick"),
                builder.addField("branch", FieldType.UINT8),
                builder.addField("isolated_until", FieldType.INT32),
                builder.addField("protection", FieldType.UINT16));
    }

    /** Returns {@code tick + tickCount}, saturated at the largest tick. */
    static int addTicks(int tick, int tickCount) {
        return (int) Math.min(Integer.MAX_VALUE, (long) tick + tickCount);
    }

    /** Returns 1 for each row that is isolated in {@code tick}, and 0 for the others. */
    long[] flagIsolated(VertexBlock block, int tick) {
        long[] flags = block.readLongs(isolatedUntil);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            flags[row] = (tick - flags[row]) >>> (Long.SIZE - 1);
        }
        return flags;
    }

    /**
     * Isolates each row for its element of {@code tickCounts} from this tick, without shortening a current isolation.
     *
     * @return the rows that were not isolated yet
     */
    VertexBlock extendIsolations(VertexBlock block, long[] tickCounts) {
        long tick = block.getTick();
        long[] endTicks = block.readLongs(isolatedUntil);
        long[] flags = Columns.allocate(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            flags[row] = (endTicks[row] - tick - 1) >>> (Long.SIZE - 1);
            endTicks[row] = Math.max(endTicks[row], Math.min(Integer.MAX_VALUE, tick + tickCounts[row]));
        }
        block.writeLongs(isolatedUntil, endTicks);
        return block.selectRows(flags);
    }
}
