package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies a model's edge function and wake function to batches of edges. */
final class EdgeEvaluator {
    static final int OUTPUT_ROW_COUNT = 512;

    /** Receives the results of an edge function. */
    interface Sink {
        /** Accepts {@code signals}, whose targets are slots. {@code wakeUnits} has the wake probability of each row. */
        void acceptSignals(EdgeBatch signals, long[] wakeUnits);

        /** Accepts a failed signal; see {@link EdgeFunction}. */
        void acceptFailure(int slot, int wakeUnits, ModelException failure);
    }

    final GraphShard graph;
    final int payloadWordCount;
    final int defaultWakeUnits;

    /** The unsigned bound of each word. */
    final long[] maxWords;

    private final SignalType type;
    private final EdgeLoop loop;
    private final long[] unsetWords;

    // What each function has read before, as in ShardEdge.readAttributes.
    private long edgeFunctionAttributes;
    private long wakeFunctionAttributes;
    private boolean wakeFunctionReadsEdge;

    private @Nullable TickView sendingTick;

    // The arguments of the current call of evaluateBatch.
    private @Nullable Sink currentSink;
    private int[] currentSlots = IntArrays.EMPTY_ARRAY;

    EdgeEvaluator(SignalProgram.Plan plan, GraphShard graph) {
        this.graph = graph;
        type = plan.type();
        loop = Objects.requireNonNull(plan.edgeLoop());
        RandomWake randomWake = type.randomWake();
        defaultWakeUnits = randomWake == null ? 0 : RandomWake.convertToUnits(randomWake.probability());
        payloadWordCount = type.getPayloadWordCount();
        List<Combiner> bounds =
                type.combined() ? type.combiners() : Collections.nCopies(type.wordCount(), Combiner.of(Reduction.SUM));
        maxWords = bounds.stream().mapToLong(Combiner::maxValue).toArray();
        unsetWords = bounds.stream()
                .mapToLong(bound -> bound.reduction().getIdentity())
                .toArray();
    }

    void setSendingTick(TickView view) {
        sendingTick = view;
    }

    TickView getSendingTick() {
        return Objects.requireNonNull(sendingTick);
    }

    /** Like {@link #computeLevels} with one level per row. Returns false if the wake function depends on the edge. */
    boolean computeRowLevels(EdgeBatch batch, int sign, int[] levels) {
        wakeFunctionReadsEdge = wakeFunctionReadsEdge || !loop.computeRowLevels(this, batch, sign, levels);
        return !wakeFunctionReadsEdge;
    }

    /** Stores {@code sign} times the level of each edge of {@code batch}; see {@link PullInbox}. */
    void computeLevels(EdgeBatch batch, int sign, int[] levels) {
        batch.touchEdgeValues(graph, wakeFunctionAttributes);
        wakeFunctionAttributes |= loop.computeLevels(this, batch, sign, levels);
    }

    /**
     * Passes the signals of {@code batch} to {@code sink}, without evaluating the edges into {@code skippedTargets}.
     *
     * @param slots the slot of each target of {@code batch}
     */
    void evaluateBatch(
            EdgeBatch batch, int[] slots, @Nullable IndexSet skippedTargets, Sink sink, Workspace workspace) {
        currentSink = sink;
        currentSlots = slots;
        batch.touchEdgeValues(graph, edgeFunctionAttributes);
        batch.touchSourceIds(graph, batch.remote);
        int count = skippedTargets == null
                ? batch.targetCount
                : batch.selectTargets(skippedTargets, 0, workspace.positions);
        int[] positions = skippedTargets == null ? workspace.listAllPositions(count) : workspace.positions.getValues();
        EdgeBatch output = workspace.evaluated;
        for (int start = 0; start < count; start += OUTPUT_ROW_COUNT) {
            presetRows(output, batch.remote, Math.min(OUTPUT_ROW_COUNT, count - start));
            edgeFunctionAttributes |=
                    loop.evaluateEdges(this, batch, positions, start, start + output.rowCount, workspace);
            for (int index = 0; index < output.targetCount; index++) {
                output.targets[index] = slots[output.targets[index]];
            }
            sink.acceptSignals(output, workspace.wakeUnits);
        }
    }

    /** Passes the exception of the edge function at a position of {@code batch} to the sink. */
    void reportFailure(EdgeBatch batch, int row, int position, Throwable cause) {
        var cursor = new SignalCursor(this, batch, LongArrays.EMPTY_ARRAY);
        cursor.moveToRow(row);
        cursor.moveToEdge(position, 0);
        ModelException failure = ModelException.wrapFailure(
                "The edge function failed for the signal from vertex id=" + cursor.getSourceId() + " to id="
                        + cursor.getTargetId() + " in shard=" + graph.getShardIndex() + ", sent at tick="
                        + cursor.getTick(),
                cause);
        Objects.requireNonNull(currentSink).acceptFailure(currentSlots[position], computeFailedUnits(cursor), failure);
    }

    private int computeFailedUnits(SignalCursor cursor) {
        WakeFunction wakeFunction = type.findWakeFunction();
        long payload = payloadWordCount == 0 ? 0 : cursor.getPayload(0);
        try {
            return RandomWake.convertToUnits(
                    wakeFunction == null ? 1 : wakeFunction.computeProbability(cursor, payload));
        } catch (Throwable _) {
            return RandomWake.UNIT_COUNT;
        }
    }

    private void presetRows(EdgeBatch output, boolean remote, int rowCount) {
        int wordCount = unsetWords.length;
        output.resetRows(remote, OUTPUT_ROW_COUNT, wordCount);
        output.singleEdgeRows = true;
        output.rowCount = rowCount;
        Arrays.fill(output.words, 0, rowCount * wordCount, 0);
        for (int word = 0; word < wordCount; word++) {
            for (int row = 0; unsetWords[word] != 0 && row < rowCount; row++) {
                output.words[row * wordCount + word] = unsetWords[word];
            }
        }
    }
}
