package io.tickgraph.engine.signal;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import java.util.Objects;

/**
 * The argument of a model's edge function. Each call of an {@link EdgeLoop} creates one, so that the JIT compiler can
 * keep its fields in registers and move what depends only on the source, such as two thirds of a draw, out of a row.
 */
final class SignalCursor extends ShardEdge implements EdgeSignal {
    private final EdgeBatch input;
    private final long[] outputWords;
    private final long[] maxWords;
    private final int payloadWordCount;
    private final int defaultWakeUnits;
    private final TickView view;
    private final int tick;

    private long sourceId;
    private int rowStart;
    private int edgeOffset;
    private int payloadOffset;
    private int position;
    private int outputOffset;
    private int wakeUnits;

    SignalCursor(EdgeEvaluator evaluator, EdgeBatch input, long[] outputWords) {
        super(evaluator.graph);
        this.input = input;
        this.outputWords = outputWords;
        maxWords = evaluator.maxWords;
        payloadWordCount = evaluator.payloadWordCount;
        defaultWakeUnits = evaluator.defaultWakeUnits;
        view = evaluator.getSendingTick();
        tick = view.getTick();
    }

    void moveToRow(int row) {
        sourceId = input.getSourceId(graph, row);
        rowStart = input.rowStarts[row];
        edgeOffset = input.firstEdges[row] - rowStart;
        payloadOffset = row * payloadWordCount;
    }

    /** Moves to a target of the current row. Its words go to {@code outputRow}. */
    void moveToEdge(int targetPosition, int outputRow) {
        position = targetPosition;
        edge = edgeOffset + targetPosition;
        outputOffset = outputRow * maxWords.length;
        wakeUnits = defaultWakeUnits;
    }

    int getWakeUnits() {
        return wakeUnits;
    }

    @Override
    public long getSourceId() {
        return sourceId;
    }

    @Override
    public long getTargetId() {
        return graph.getVertexId(input.targets[position]);
    }

    @Override
    public long drawLong(RandomStream stream) {
        int[] targets = input.targets;
        long sourceKey = stream.draw(sourceId, tick, 0);
        if (position > 0 && targets[position - 1] == targets[position]) {
            sourceKey = stream.draw(sourceId, tick, position - findFirstParallelEdge(targets, rowStart, position));
        }
        return RandomStream.drawWithKey(sourceKey, getTargetId());
    }

    @Override
    public long getPayload(int wordIndex) {
        return input.words[payloadOffset + Objects.checkIndex(wordIndex, payloadWordCount)];
    }

    @Override
    public void setWord(int wordIndex, long value) {
        if (Long.compareUnsigned(value, maxWords[wordIndex]) > 0) {
            new Combiner(Reduction.SUM, maxWords[wordIndex]).checkWord(value);
        }
        outputWords[outputOffset + wordIndex] = value;
    }

    @Override
    public void setWakeProbability(double probability) {
        wakeUnits = RandomWake.convertToUnits(probability);
    }

    @Override
    public int getTick() {
        return tick;
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return view.isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return view.getAggregate(aggregate);
    }

    /** Returns the first position from {@code start} with the target at {@code position}. A row is sorted by target. */
    private static int findFirstParallelEdge(int[] targets, int start, int position) {
        int low = start;
        for (int high = position; low < high; ) {
            int middle = (low + high) >>> 1;
            if (targets[middle] < targets[position]) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
