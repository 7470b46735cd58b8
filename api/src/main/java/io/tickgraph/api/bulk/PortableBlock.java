package io.tickgraph.api.bulk;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.VertexBlock;
import java.util.function.IntToLongFunction;

/** Defines {@link BulkBlock} on the methods of the model API. */
record PortableBlock(VertexBlock block) implements BulkBlock {
    @Override
    public long[] allocateColumn() {
        return block.createColumn();
    }

    @Override
    public long[] lookUp(long[] table, long[] indexes) {
        return computeColumn(row -> table[Math.toIntExact(indexes[row])]);
    }

    @Override
    public long[] drawLongs(RandomStream stream, long[] ticks, long[] drawIndexes, int indexOffset) {
        return computeColumn(row ->
                stream.draw(block.getVertex(row).getId(), (int) ticks[row], (int) drawIndexes[row] + indexOffset));
    }

    @Override
    public long[] flagSelected(Selection selection) {
        return computeColumn(row -> block.getVertex(row).isSelected(selection) ? 1 : 0);
    }

    @Override
    public long[] flagSampled(Sample sample) {
        return computeColumn(row -> block.getVertex(row).isInSample(sample) ? 1 : 0);
    }

    private long[] computeColumn(IntToLongFunction function) {
        long[] column = block.createColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            column[row] = function.applyAsLong(row);
        }
        return column;
    }
}
