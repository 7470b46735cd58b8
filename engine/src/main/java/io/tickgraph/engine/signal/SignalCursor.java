package io.tickgraph.engine.signal;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.Column;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block of selected edges of a batch, and the argument of a model's edge function for one of them. What the function
 * has read before is loaded for the whole block.
 */
final class SignalCursor extends ShardEdge implements EdgeSignal {
    static final int MAX_EDGE_COUNT = 512;

    /** The attributes from this index are read one value at a time. */
    private static final int MAX_LOADED_ATTRIBUTE_COUNT = 16;

    /** Per-edge values of the current block. They belong to the thread's workspace. */
    record Buffers(
            int[] positions,
            long[] draws,
            long[] wakeUnits,
            byte[] acceptFlags,
            int[] edges,
            long[] attributeValues,
            IndexList factors,
            EdgeBatch output) {
        Buffers() {
            this(
                    new int[MAX_EDGE_COUNT],
                    new long[MAX_EDGE_COUNT],
                    new long[MAX_EDGE_COUNT],
                    new byte[MAX_EDGE_COUNT],
                    new int[MAX_EDGE_COUNT],
                    new long[MAX_LOADED_ATTRIBUTE_COUNT * MAX_EDGE_COUNT],
                    new IndexList(),
                    new EdgeBatch());
        }
    }

    private final EdgeEvaluator evaluator;
    private final EdgeBatch input;
    private final int[] rows;
    private final int[] positions;
    private final long[] draws;
    private final long[] wakeUnits;
    private final int[] edges;
    private final long[] attributeValues;
    private final long[] inputWords;
    private final long[] outputWords;
    private final Combiner[] bounds;
    private final int payloadWordCount;
    private final TickView view;

    /** The stream whose draws {@link #prepareDraws} has stored. */
    private @Nullable RandomStream preparedStream;

    /** A bit for each attribute that {@link #loadAttributes} has stored. */
    private long loadedAttributes;

    private int index;

    /** Most functions read this word, many of them repeatedly. */
    private long firstPayloadWord;

    SignalCursor(EdgeEvaluator evaluator, EdgeBatch input, Buffers buffers) {
        super(evaluator.graph);
        this.evaluator = evaluator;
        this.input = input;
        rows = input.findTargetRows();
        positions = buffers.positions;
        draws = buffers.draws;
        wakeUnits = buffers.wakeUnits;
        edges = buffers.edges;
        attributeValues = buffers.attributeValues;
        inputWords = input.words;
        outputWords = buffers.output.words;
        bounds = evaluator.bounds;
        payloadWordCount = evaluator.payloadWordCount;
        view = evaluator.getSendingTick();
    }

    void moveTo(int edgeIndex) {
        index = edgeIndex;
        if (payloadWordCount > 0) {
            firstPayloadWord = loadPayload(0);
        }
    }

    /**
     * Draws for the {@code count} edges of the block. In the function, each draw would delay a branch that cannot be
     * predicted; here they overlap.
     */
    void prepareDraws(RandomStream stream, int count) {
        preparedStream = stream;
        long tickKey = stream.computeTickKey(view.getTick(), 0);
        int[] targets = input.targets;
        long sourceKey = 0;
        int previousRow = -1;
        for (int edge = 0; edge < count; edge++) {
            int position = positions[edge];
            int target = targets[position];
            if (position > 0 && targets[position - 1] == target) {
                previousRow = -1;
                sourceKey = computeSourceKey(stream, position);
            } else if (rows[position] != previousRow) {
                previousRow = rows[position];
                sourceKey = RandomStream.drawWithKey(tickKey, input.getSourceId(graph, previousRow));
            }
            draws[edge] = sourceKey + graph.getVertexId(target) * Hashing.GAMMA;
        }
        // The compiler vectorizes this loop.
        for (int edge = 0; edge < count; edge++) {
            draws[edge] = Hashing.mix64(draws[edge]);
        }
    }

    /** Gathers the attributes in {@code attributeMask} for the {@code count} edges of the block, so that their misses overlap. */
    void loadAttributes(long attributeMask, int count) {
        loadedAttributes = attributeMask & ((1L << MAX_LOADED_ATTRIBUTE_COUNT) - 1);
        for (int edge = 0; loadedAttributes != 0 && edge < count; edge++) {
            edges[edge] = findEdge(positions[edge]);
        }
        for (long bits = loadedAttributes; bits != 0; bits &= bits - 1) {
            Column column = graph.getEdgeAttribute(Long.numberOfTrailingZeros(bits));
            int offset = Long.numberOfTrailingZeros(bits) * MAX_EDGE_COUNT;
            for (int edge = 0; edge < count; edge++) {
                attributeValues[offset + edge] = column.getLong(edges[edge]);
            }
        }
    }

    @Override
    long getRawValue(EdgeAttribute attribute) {
        return attribute.index() < MAX_LOADED_ATTRIBUTE_COUNT && (loadedAttributes & (1L << attribute.index())) != 0
                ? NativeMemory.getElement(attributeValues, (long) attribute.index() * MAX_EDGE_COUNT + index)
                : readAfterMiss(attribute);
    }

    private long readAfterMiss(EdgeAttribute attribute) {
        return super.getRawValue(attribute);
    }

    @Override
    int getEdge() {
        return findEdge(positions[index]);
    }

    @Override
    public long getSourceId() {
        return input.getSourceId(graph, rows[positions[index]]);
    }

    @Override
    public long getTargetId() {
        return graph.getVertexId(input.targets[positions[index]]);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // An equal stream merely takes the slower path.
    public long drawLong(RandomStream stream) {
        return stream == preparedStream ? draws[index] : drawUnprepared(stream);
    }

    @Override
    public long getPayload(int wordIndex) {
        return Objects.checkIndex(wordIndex, payloadWordCount) == 0 ? firstPayloadWord : loadPayload(wordIndex);
    }

    @Override
    public void setWord(int wordIndex, long value) {
        bounds[wordIndex].checkWord(value);
        outputWords[index * bounds.length + wordIndex] = value;
    }

    @Override
    public void setWakeProbability(double probability) {
        wakeUnits[index] = RandomWake.convertToUnits(probability);
    }

    @Override
    public int getTick() {
        return view.getTick();
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return view.isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return view.getAggregate(aggregate);
    }

    private long loadPayload(int wordIndex) {
        return inputWords[rows[positions[index]] * payloadWordCount + wordIndex];
    }

    private int findEdge(int position) {
        return input.firstEdges[rows[position]] + position - input.rowStarts[rows[position]];
    }

    private long drawUnprepared(RandomStream stream) {
        evaluator.recordStream(stream);
        return RandomStream.drawWithKey(computeSourceKey(stream, positions[index]), getTargetId());
    }

    /** Returns the part of {@link RandomStream#drawForEdge} that does not depend on the target. */
    private long computeSourceKey(RandomStream stream, int position) {
        int[] targets = input.targets;
        // A row is sorted by target, so a binary search finds the first of the parallel edges.
        int low = input.rowStarts[rows[position]];
        for (int high = position, probe = high - 1; low < high; probe = (low + high) >>> 1) {
            if (targets[probe] < targets[position]) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return stream.draw(input.getSourceId(graph, rows[position]), view.getTick(), position - low);
    }
}
