package io.tickgraph.engine.kernel;

import io.tickgraph.api.event.EventProgram;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.TimerIndex;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one shard that the kernel reads and writes.
 *
 * @param packed null if the program's tables do not allow it
 */
record PersonColumns(
        FieldColumn state,
        FieldColumn exitTick,
        FieldColumn episode,
        FieldColumn contagiousSince,
        @Nullable PackedStays packed) {

    static PersonColumns findColumns(KernelTables tables, ShardState shard, TimerIndex exits, int vertexCount) {
        EventProgram program = tables.program();
        FieldColumn state = shard.getField(program.getTables().state().index());
        FieldColumn episode = shard.getField(program.getProcess().episode().index());
        return new PersonColumns(
                state,
                exits.getColumn(),
                episode,
                shard.getField(program.getProcess().contagiousSince().index()),
                tables.packed() == null ? null : new PackedStays(state, episode, exits, vertexCount, tables.packed()));
    }

    /** Reads three fields of the ascending {@code vertices[0..count)}, wherever they are current. */
    void readStays(int[] vertices, int count, long[] states, long[] episodes, long[] exitTicks) {
        if (packed != null && packed.isPacked()) {
            packed.readStays(vertices, count, states, episodes, exitTicks);
        } else {
            state.readValues(vertices, states, count);
            episode.readValues(vertices, episodes, count);
            exitTick.readValues(vertices, exitTicks, count);
        }
    }
}
