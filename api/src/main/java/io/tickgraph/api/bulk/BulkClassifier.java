package io.tickgraph.api.bulk;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import java.util.function.ToIntFunction;

/** A {@link io.tickgraph.api.Selection#classifier} that also works by column. */
public interface BulkClassifier extends ToIntFunction<VertexState> {
    /** Returns {@link #applyAsInt} of each row. It may only read attributes and fields. */
    long[] classifyRows(VertexBlock block);
}
