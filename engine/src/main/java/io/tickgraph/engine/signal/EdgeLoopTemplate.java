package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeFunction;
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
    public long evaluateEdges(
            EdgeEvaluator evaluator, EdgeBatch input, int[] positions, int start, int end, Workspace workspace) {
        EdgeBatch output = workspace.evaluated;
        long[] wakeUnits = workspace.wakeUnits;
        var cursor = new SignalCursor(evaluator, input, output.words);
        int acceptedCount = 0;
        for (int index = start, row = input.findRow(positions[start]); index < end; row++) {
            int rowEnd = input.rowStarts[row + 1];
            if (positions[index] >= rowEnd) {
                continue;
            }
            cursor.moveToRow(row);
            int source = input.sources[row];
            do {
                int outputRow = index - start;
                cursor.moveToEdge(positions[index], outputRow);
                output.sources[outputRow] = source;
                output.targets[acceptedCount] = positions[index];
                output.targetRows[acceptedCount] = outputRow;
                try {
                    acceptedCount += (CONSTANT == null ? function : CONSTANT).apply(cursor) ? 1 : 0;
                } catch (Throwable failure) {
                    evaluator.reportFailure(input, row, positions[index], failure);
                }
                wakeUnits[outputRow] = cursor.getWakeUnits();
            } while (++index < end && positions[index] < rowEnd);
        }
        output.targetCount = acceptedCount;
        return cursor.readAttributes;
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
                levels[position] = computeLevel(cursor, payload, sign);
            }
        }
        return cursor.readAttributes;
    }

    @Override
    public boolean computeRowLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels) {
        var edge = new UnknownEdge();
        int wordCount = evaluator.payloadWordCount;
        for (int row = 0; row < batch.rowCount && !edge.wasRead(); row++) {
            levels[row] = computeLevel(edge, wordCount == 0 ? 0 : batch.words[row * wordCount], sign);
        }
        return !edge.wasRead();
    }

    private int computeLevel(Edge cursor, long payload, int sign) {
        WakeFunction wakeFunction = ((StaticWakeEdgeFunction) (CONSTANT == null ? function : CONSTANT)).wakeFunction();
        try {
            return sign * PullInbox.convertToLevel(wakeFunction.computeProbability(cursor, payload));
        } catch (Throwable _) {
            // The pull reports the failure if it counts. It may also be a lack of memory, which would not recur when
            // the signal is removed. Subtracting nothing keeps the sum an upper bound in either case.
            return sign > 0 ? PullInbox.MAX_LEVEL : 0;
        }
    }
}
