package io.tickgraph.api.bulk;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.VertexBlock;

/** Further operations on the rows of a {@link VertexBlock}. Each returns a new column, and a <b>flag</b> is 1 or 0. */
public interface BulkBlock {
    static BulkBlock of(VertexBlock block) {
        return block instanceof BulkBlock bulk ? bulk : new PortableBlock(block);
    }

    /** Like {@link VertexBlock#createColumn}, with undefined elements. */
    long[] allocateColumn();

    /** Returns the elements of {@code table} at the {@code indexes}, which must be valid. */
    long[] lookUp(long[] table, long[] indexes);

    /** Returns {@link RandomStream#draw} for each row's id, tick and draw index plus {@code indexOffset}. None is negative. */
    long[] drawLongs(RandomStream stream, long[] ticks, long[] drawIndexes, int indexOffset);

    /** Returns {@link io.tickgraph.api.Vertex#isSelected} as flags. */
    long[] flagSelected(Selection selection);

    /** Returns {@link io.tickgraph.api.Vertex#isInSample} as flags. */
    long[] flagSampled(Sample sample);
}
