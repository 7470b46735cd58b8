package io.tickgraph.graph.importer;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.spill.Endpoints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.LongAdder;

/** Accumulates the degrees and the direction evidence of a {@link ParsedGraph}. Thread-safe. */
final class EdgeStatistics {
    private static final VarHandle INT_ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);

    private final int[] degrees;
    private final LongAdder selfLoopCount = new LongAdder();
    private final LongAdder descendingCount = new LongAdder();
    private final LongAdder symmetryChecksum = new LongAdder();

    EdgeStatistics(int vertexCount) {
        degrees = new int[vertexCount];
    }

    /** Adds edge records of {@code width} words, whose endpoints are final vertex indexes. */
    void addRecords(long[] words, int width) {
        long checksum = 0;
        long segmentDescendingCount = 0;
        for (int offset = 0; offset < words.length; offset += width) {
            int source = Endpoints.getSource(words[offset]);
            int target = Endpoints.getTarget(words[offset]);
            INT_ELEMENT.getAndAdd(degrees, source, 1);
            if (source == target) {
                selfLoopCount.increment();
            } else {
                INT_ELEMENT.getAndAdd(degrees, target, 1);
            }
            segmentDescendingCount += source > target ? 1 : 0;
            checksum += Hashing.mix64(words[offset])
                    - Hashing.mix64(Endpoints.packEndpoints(/* source= */ target, /* target= */ source));
        }
        symmetryChecksum.add(checksum);
        descendingCount.add(segmentDescendingCount);
    }

    int[] getDegrees() {
        return degrees;
    }

    long getSelfLoopCount() {
        return selfLoopCount.sum();
    }

    boolean hasDescendingEdge() {
        return descendingCount.sum() > 0;
    }

    boolean listsBothDirections() {
        return hasDescendingEdge() && symmetryChecksum.sum() == 0;
    }
}
