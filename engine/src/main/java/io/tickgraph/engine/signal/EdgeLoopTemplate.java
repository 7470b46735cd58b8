package io.tickgraph.engine.signal;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.StaticWakeEdgeFunction;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.jit.Specializer;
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
    public void evaluateEdges(EdgeEvaluator evaluator, int start, int end) {
        for (int index = start; index < end; index++) {
            evaluator.moveTo(index);
            try {
                if ((CONSTANT == null ? function : CONSTANT).apply(evaluator)) {
                    evaluator.acceptSignal();
                }
            } catch (Throwable failure) {
                evaluator.acceptFailedSignal(failure);
            }
        }
    }

    @Override
    public void computeWakeLevels(WakeLevelCursor cursor, EdgeBatch batch, int payloadWordCount, int[] levels) {
        WakeFunction wakeFunction = ((StaticWakeEdgeFunction) (CONSTANT == null ? function : CONSTANT)).wakeFunction();
        for (int row = 0; row < batch.rowCount; row++) {
            long payload = payloadWordCount == 0 ? 0 : batch.words[row * payloadWordCount];
            int edgeOffset = batch.firstEdges[row] - batch.rowStarts[row];
            int end = batch.rowStarts[row + 1];
            for (int position = batch.rowStarts[row]; position < end; position++) {
                cursor.moveTo(row, position, edgeOffset + position);
                levels[position] = DeferredSignals.convertToLevel(wakeFunction.computeProbability(cursor, payload));
            }
        }
    }
}
