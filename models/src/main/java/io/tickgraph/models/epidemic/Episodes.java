package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.bulk.BulkBlock;

/**
 * Identifies each stay of a person in a state, so that its random values do not depend on the tick in which it begins. The
 * episode grows with every change that does not lead to a later state of the list, so no pair of episode and state recurs.
 *
 * @param contagiousSince the first tick of the latest stay in a contact state
 */
record Episodes(Field episode, Field contagiousSince, long[] contagiousFlags) {
    static Episodes declareFields(ModelBuilder builder, Disease disease) {
        long[] contagiousFlags = new long[disease.states().size()];
        disease.transmissions()
                .forEach(transmission -> transmission.contact().stream().forEach(state -> contagiousFlags[state] = 1));
        return new Episodes(
                builder.addField("episode", FieldType.INT32),
                builder.addField("contagious_since", FieldType.INT32),
                contagiousFlags);
    }

    /** Begins a stay in {@code states} for every row, and returns the new episodes. */
    long[] beginStays(VertexBlock block, long[] previousStates, long[] states) {
        long[] episodes = block.readLongs(episode);
        long[] increments = Columns.allocate(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            increments[row] = (states[row] - previousStates[row] - 1) >>> (Long.SIZE - 1);
            episodes[row] += increments[row];
        }
        VertexBlock returning = block.selectRows(increments);
        returning.writeLongs(episode, returning.gatherColumn(episodes));
        Columns.writeConstant(Columns.selectFlagged(block, contagiousFlags, states), contagiousSince, block.getTick());
        return episodes;
    }

    /** Returns a random value for each row's stay in {@code states}. Draw index 0 is left to the draws by tick. */
    static long[] drawLongs(VertexBlock block, RandomStream stream, long[] episodes, long[] states) {
        return BulkBlock.of(block).drawLongs(stream, episodes, states, 1);
    }
}
