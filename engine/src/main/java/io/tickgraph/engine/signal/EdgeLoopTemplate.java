package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.ScaledWakeFunction;
import io.tickgraph.api.StaticWakeEdgeFunction;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.jit.Specializer;
import io.tickgraph.graph.RowBatch;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** The edge loop, which {@link Specializer} may clone for one function. */
final class EdgeLoopTemplate implements EdgeLoop {
    private static final @Nullable EdgeFunction CONSTANT =
            Specializer.getConstant(MethodHandles.lookup(), EdgeFunction.class);

    private final EdgeFunction function;

    EdgeLoopTemplate(EdgeFunction function) {
        this.function = function;
    }

    @Override
    public void evaluateEdges(EdgeEvaluator evaluator, SignalCursor cursor, int count, byte[] acceptFlags) {
        for (int index = 0; index < count; index++) {
            cursor.moveTo(index);
            try {
                acceptFlags[index] = (byte) ((CONSTANT == null ? function : CONSTANT).apply(cursor) ? 1 : 0);
            } catch (Throwable failure) {
                acceptFlags[index] = 0;
                evaluator.reportFailure(cursor, index, failure);
            }
        }
    }

    @Override
    public long computeLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels) {
        var cursor = new WakeLevelCursor(evaluator.graph, batch);
        int wordCount = evaluator.payloadWordCount;
        for (int row = 0, position = 0; row < batch.rowCount; row++) {
            long payload = wordCount == 0 ? 0 : batch.words[row * wordCount];
            int edgeOffset = batch.firstEdges[row] - position;
            int end = batch.rowStarts[row + 1];
            for (; RowBatch.isBefore(position, end); position++) {
                cursor.moveTo(row, position, edgeOffset + position);
                levels[position] = computeLevel(evaluator, cursor, payload, sign);
            }
        }
        return cursor.readAttributes;
    }

    @Override
    public boolean computeRowLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels) {
        var edge = new UnknownEdge();
        int wordCount = evaluator.payloadWordCount;
        for (int row = 0; row < batch.rowCount && !edge.wasRead(); row++) {
            levels[row] = computeLevel(evaluator, edge, wordCount == 0 ? 0 : batch.words[row * wordCount], sign);
        }
        return !edge.wasRead();
    }

    @Override
    public boolean evaluateSignal(EdgeSignal signal) {
        return function.apply(signal);
    }

    private int computeLevel(EdgeEvaluator evaluator, Edge cursor, long payload, int sign) {
        WakeFunction wakeFunction = ((StaticWakeEdgeFunction) (CONSTANT == null ? function : CONSTANT)).wakeFunction();
        try {
            return wakeFunction instanceof ScaledWakeFunction scaled
                    ? Levels.convertToBase(scaled.base().computeProbability(cursor, payload & scaled.baseMask()))
                    : Levels.convertToLevel(wakeFunction.computeProbability(cursor, payload));
        } catch (Throwable _) {
            evaluator.disableRowLevels();
            // The pull reports the failure if it counts. It may also be a lack of memory, which would not recur when
            // the signal is removed. Subtracting nothing keeps the sum an upper bound in either case.
            return sign > 0 ? evaluator.getMaxValue() : 0;
        }
    }
}
