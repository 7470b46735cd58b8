package io.tickgraph.engine.signal;

import io.tickgraph.api.Aggregate;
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
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
            long[] firstPayloadWords,
            long[] draws,
            long[] wakeUnits,
            byte[] acceptFlags,
            int[] edges,
            long[] attributeValues,
            LongArrayList rowKeys,
            int[] repeatedEdges,
            IndexList factors,
            EdgeBatch output) {
        Buffers() {
            this(
                    new int[MAX_EDGE_COUNT],
                    new long[MAX_EDGE_COUNT],
                    new long[MAX_EDGE_COUNT],
                    new long[MAX_EDGE_COUNT],
                    new byte[MAX_EDGE_COUNT],
                    new int[MAX_EDGE_COUNT],
                    new long[MAX_LOADED_ATTRIBUTE_COUNT * MAX_EDGE_COUNT],
                    new LongArrayList(),
                    new int[MAX_EDGE_COUNT],
                    new IndexList(),
                    new EdgeBatch());
        }
    }

    private final EdgeEvaluator evaluator;
    private final EdgeBatch input;
    private final int[] rows;
    private final int[] positions;
    private final long[] firstPayloadWords;
    private final long[] draws;
    private final long[] wakeUnits;
    private final int[] edges;
    private final long[] attributeValues;
    private final LongArrayList rowKeys;
    private final int[] repeatedEdges;
    private final long[] inputWords;
    private final long[] outputWords;
    private final long[] maxWords;
    private final int payloadWordCount;
    private final TickView view;

    /** The stream whose draws {@link #prepareDraws} has stored. */
    private @Nullable RandomStream preparedStream;

    /** A bit for each attribute that {@link #loadAttributes} has stored. */
    private long loadedAttributes;

    private int index;

    SignalCursor(EdgeEvaluator evaluator, EdgeBatch input, Buffers buffers) {
        super(evaluator.graph);
        this.evaluator = evaluator;
        this.input = input;
        rows = input.findTargetRows();
        positions = buffers.positions;
        firstPayloadWords = buffers.firstPayloadWords;
        draws = buffers.draws;
        wakeUnits = buffers.wakeUnits;
        edges = buffers.edges;
        attributeValues = buffers.attributeValues;
        rowKeys = buffers.rowKeys;
        repeatedEdges = buffers.repeatedEdges;
        inputWords = input.words;
        outputWords = buffers.output.words;
        maxWords = evaluator.maxWords;
        payloadWordCount = evaluator.payloadWordCount;
        view = evaluator.getSendingTick();
    }

    /** {@code edgeIndex} is not checked, and must be below {@link #MAX_EDGE_COUNT}. */
    void moveTo(int edgeIndex) {
        index = edgeIndex;
    }

    /** Gathers the first payload word, which most functions read, for the {@code count} edges of the block. */
    void loadPayloads(int count) {
        for (int edge = 0; payloadWordCount > 0 && edge < count; edge++) {
            firstPayloadWords[edge] = inputWords[rows[positions[edge]] * payloadWordCount];
        }
    }

    /**
     * Draws for the {@code count} edges of the block. In the function, each draw would delay a branch that cannot be
     * predicted; here they overlap. {@code stream} must be the same for all blocks.
     */
    void prepareDraws(RandomStream stream, int count) {
        if (preparedStream == null) {
            preparedStream = stream;
            computeRowKeys(stream.computeTickKey(view.getTick(), 0));
        }
        int[] targets = input.targets;
        long[] keys = rowKeys.elements();
        int repeatCount = 0;
        // A call in this loop would double its time, so the edges that may be parallel are corrected afterwards.
        for (int edge = 0; edge < count; edge++) {
            int position = positions[edge];
            int target = targets[position];
            draws[edge] = keys[rows[position]] + graph.getVertexId(target) * Hashing.GAMMA;
            if (position > 0 && targets[position - 1] == target) {
                repeatedEdges[repeatCount++] = edge;
            }
        }
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            int position = positions[repeatedEdges[repeat]];
            draws[repeatedEdges[repeat]] += computeSourceKey(stream, position) - keys[rows[position]];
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
        return stream == preparedStream ? NativeMemory.getElement(draws, index) : drawUnprepared(stream);
    }

    @Override
    public long getPayload(int wordIndex) {
        return Objects.checkIndex(wordIndex, payloadWordCount) == 0
                ? NativeMemory.getElement(firstPayloadWords, index)
                : loadPayload(wordIndex);
    }

    @Override
    public void setWord(int wordIndex, long value) {
        if (Long.compareUnsigned(value, maxWords[wordIndex]) > 0) {
            evaluator.bounds[wordIndex].checkWord(value);
        }
        NativeMemory.setElement(outputWords, (long) index * maxWords.length + wordIndex, value);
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

    /** Stores the source key of each row's edges, except parallel ones. A test for a new row could not be predicted. */
    private void computeRowKeys(long tickKey) {
        rowKeys.size(input.rowCount);
        long[] keys = rowKeys.elements();
        for (int row = 0; row < input.rowCount; row++) {
            keys[row] = RandomStream.drawWithKey(tickKey, input.getSourceId(graph, row));
        }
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
