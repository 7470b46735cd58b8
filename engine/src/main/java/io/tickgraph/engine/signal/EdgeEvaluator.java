package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.ScaledWakeFunction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.DryRuns;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Applies a model's edge function and wake function to batches of edges. */
final class EdgeEvaluator {
    /** Receives the results of an edge function. */
    interface Sink {
        /** Accepts {@code signals}, whose targets are slots. {@code wakeUnits} has the wake probability of each row. */
        void acceptSignals(EdgeBatch signals, long[] wakeUnits);

        /** Accepts a failed signal; see {@link EdgeFunction}. */
        void acceptFailure(int slot, int wakeUnits, ModelException failure);
    }

    final GraphShard graph;
    final int payloadWordCount;
    final Combiner[] bounds;

    /** The {@link Combiner#maxValue} of each of {@link #bounds}. */
    final long[] maxWords;

    private final SignalType type;
    private final EdgeLoop loop;
    private final int defaultWakeUnits;
    private final @Nullable ScaledWakeFunction scaledFunction;

    // What each function has read before, as in ShardEdge.readAttributes.
    private long edgeFunctionAttributes;
    private long wakeFunctionAttributes;

    /** False once the wake function has read its edge or has failed. */
    private boolean hasRowLevels = true;

    /** The first stream from which the edge function has drawn. */
    private @Nullable RandomStream usedStream;

    private @Nullable TickView sendingTick;

    /** See {@link DryRuns}. */
    private int maxDryRunCount;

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
        scaledFunction = type.findWakeFunction() instanceof ScaledWakeFunction scaled ? scaled : null;
        bounds = new Combiner[type.wordCount()];
        Arrays.setAll(bounds, word -> type.combined() ? type.combiners().get(word) : Combiner.of(Reduction.SUM));
        maxWords = Arrays.stream(bounds).mapToLong(Combiner::maxValue).toArray();
    }

    void setSendingTick(TickView view) {
        sendingTick = view;
    }

    void setMaxDryRunCount(int count) {
        maxDryRunCount = count;
    }

    TickView getSendingTick() {
        return Objects.requireNonNull(sendingTick);
    }

    /** Stores {@code sign} times the level of each row. Returns false if the wake function depends on the edge or fails. */
    boolean computeRowLevels(EdgeBatch batch, int sign, int[] levels) {
        if (hasRowLevels) {
            DryRuns.callInReverse(
                    batch.rowCount, maxDryRunCount, row -> callWakeFunction(new UnknownEdge(), batch, row));
        }
        if (hasRowLevels && !loop.computeRowLevels(this, batch, sign, levels)) {
            hasRowLevels = false;
        }
        if (hasRowLevels && scaledFunction != null) {
            int[] factors = computeFactors(batch, sign);
            for (int row = 0; row < batch.rowCount; row++) {
                levels[row] = Levels.scaleBase(levels[row], factors[row]);
            }
        }
        applySign(sign, levels, batch.rowCount);
        return hasRowLevels;
    }

    /** Returns whether every level so far has been {@link Levels#convertToLevel} of a function of the payload alone. */
    boolean hasRowLevels() {
        return hasRowLevels && !isScaled() && wakeFunctionAttributes == 0;
    }

    void disableRowLevels() {
        hasRowLevels = false;
    }

    /** Returns the wake probability of {@code payload} if the edge function accepts it on any edge; otherwise NaN. */
    double evaluateForAnyEdge(long[] payload) {
        var signal = new UnknownSignal(this, payload);
        try {
            return loop.evaluateSignal(signal) && !signal.wasRead() ? signal.getWakeProbability() : Double.NaN;
        } catch (Throwable _) {
            return Double.NaN; // The pull reports a failure if it counts.
        }
    }

    /** Returns whether a <b>value</b>, which the wake function gives an edge, is a {@linkplain Levels base} instead of a level. */
    boolean isScaled() {
        return scaledFunction != null;
    }

    /** Returns the value of the highest level. */
    int getMaxValue() {
        return isScaled() ? Levels.MAX_BASE : Levels.MAX_LEVEL;
    }

    /** Returns the bits of a payload on which a value depends. */
    long getValueMask() {
        return scaledFunction == null ? -1 : scaledFunction.baseMask();
    }

    /** Stores the value of each edge of {@code batch}; 0 for a removal whose function fails. */
    void computeValues(EdgeBatch batch, int sign, int[] values) {
        batch.touchEdgeValues(graph, wakeFunctionAttributes);
        DryRuns.callInReverse(batch.targetCount, maxDryRunCount, position -> {
            int row = batch.findTargetRows()[position];
            var cursor = new WakeLevelCursor(graph, batch);
            cursor.moveTo(row, position, batch.firstEdges[row] + position - batch.rowStarts[row]);
            callWakeFunction(cursor, batch, row);
        });
        wakeFunctionAttributes |= loop.computeLevels(this, batch, sign, values);
    }

    private void callWakeFunction(Edge edge, EdgeBatch batch, int row) {
        var _ = Objects.requireNonNull(type.findWakeFunction())
                .computeProbability(edge, getFirstPayloadWord(batch, row));
    }

    private long getFirstPayloadWord(EdgeBatch batch, int row) {
        return payloadWordCount == 0 ? 0 : batch.words[row * payloadWordCount];
    }

    /** Replaces the value of each edge of {@code batch} with {@code sign} times its level. */
    void convertValues(EdgeBatch batch, int sign, int[] values) {
        if (isScaled()) {
            int[] factors = computeFactors(batch, sign);
            int[] rows = batch.findTargetRows();
            for (int position = 0; position < batch.targetCount; position++) {
                values[position] = Levels.scaleBase(values[position], factors[rows[position]]);
            }
        }
        applySign(sign, values, batch.targetCount);
    }

    /** Returns the {@linkplain Levels factor} of each row. A failure is treated like that of a value. Requires {@link #isScaled}. */
    int[] computeFactors(EdgeBatch batch, int sign) {
        LongToDoubleFunction function = Objects.requireNonNull(scaledFunction).factor();
        int[] factors = Workspace.getCurrent().cursorBuffers.factors().resize(batch.rowCount);
        DryRuns.callInReverse(batch.rowCount, maxDryRunCount, row -> {
            var _ = function.applyAsDouble(getFirstPayloadWord(batch, row));
        });
        for (int row = 0; row < batch.rowCount; row++) {
            try {
                factors[row] = Levels.convertToFactor(function.applyAsDouble(getFirstPayloadWord(batch, row)));
            } catch (Throwable _) {
                factors[row] = sign > 0 ? Levels.MAX_FACTOR : 0;
            }
        }
        return factors;
    }

    static void applySign(int sign, int[] levels, int count) {
        for (int index = 0; sign < 0 && index < count; index++) {
            levels[index] = -levels[index];
        }
    }

    /** Returns all that the wake function has read in {@link #computeValues}, as in {@link ShardEdge#readAttributes}. */
    long getWakeFunctionAttributes() {
        return wakeFunctionAttributes;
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
        SignalCursor.Buffers buffers = workspace.cursorBuffers;
        EdgeBatch output = buffers.output();
        output.resetRows(batch.remote, SignalCursor.MAX_EDGE_COUNT, bounds.length);
        output.shortRows = true;
        var cursor = new SignalCursor(this, batch, buffers);
        int[] selectedPositions = skippedTargets == null ? null : workspace.positions.getValues();
        if (maxDryRunCount > 0 && count > 0) {
            output.rowCount = Math.min(SignalCursor.MAX_EDGE_COUNT, Math.min(maxDryRunCount, count));
            loadBlock(cursor, buffers, selectedPositions, count - output.rowCount);
            DryRuns.callInReverse(output.rowCount, maxDryRunCount, index -> {
                cursor.moveTo(index);
                loop.evaluateSignal(cursor);
            });
        }
        for (int start = 0; start < count; start += output.rowCount) {
            output.rowCount = Math.min(SignalCursor.MAX_EDGE_COUNT, count - start);
            loadBlock(cursor, buffers, selectedPositions, start);
            loop.evaluateEdges(this, cursor, output.rowCount, buffers.acceptFlags());
            listAcceptedSignals(batch, buffers);
            sink.acceptSignals(output, buffers.wakeUnits());
        }
        edgeFunctionAttributes |= cursor.readAttributes;
    }

    /** Gives each row of the output an edge, from index {@code start} of {@code selectedPositions}, or of all if it is null. */
    private void loadBlock(
            SignalCursor cursor, SignalCursor.Buffers buffers, int @Nullable [] selectedPositions, int start) {
        int rowCount = buffers.output().rowCount;
        if (selectedPositions == null) {
            listRange(start, rowCount, buffers.positions());
        } else {
            System.arraycopy(selectedPositions, start, buffers.positions(), 0, rowCount);
        }
        presetRows(buffers.output(), buffers.wakeUnits());
        cursor.loadPayloads(rowCount);
        cursor.loadAttributes(edgeFunctionAttributes, rowCount);
        if (usedStream != null) {
            cursor.prepareDraws(usedStream, rowCount);
        }
    }

    void recordStream(RandomStream stream) {
        usedStream = usedStream == null ? stream : usedStream;
    }

    /** Passes the exception of the edge function for edge {@code index} of {@code cursor} to the sink. */
    void reportFailure(SignalCursor cursor, int index, Throwable cause) {
        int position = Workspace.getCurrent().cursorBuffers.positions()[index];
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

    private static void listRange(int start, int count, int[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = start + index;
        }
    }

    /** Gives each row the words and the wake probability of a signal whose function sets none. */
    private void presetRows(EdgeBatch output, long[] wakeUnits) {
        Arrays.fill(wakeUnits, 0, output.rowCount, defaultWakeUnits);
        Arrays.fill(output.words, 0, output.rowCount * bounds.length, 0);
        for (int word = 0; word < bounds.length; word++) {
            long identity = bounds[word].reduction().getIdentity();
            for (int row = 0; identity != 0 && row < output.rowCount; row++) {
                output.words[row * bounds.length + word] = identity;
            }
        }
    }

    /** Gives each accepted row of the output its source and its slot as a target. */
    private void listAcceptedSignals(EdgeBatch batch, SignalCursor.Buffers buffers) {
        EdgeBatch output = buffers.output();
        byte[] acceptFlags = buffers.acceptFlags();
        int[] outputRows = output.targetRows;
        int count = 0;
        for (int row = 0; row < output.rowCount; row++) {
            outputRows[count] = row;
            count += acceptFlags[row];
        }
        output.targetCount = count;
        int[] positions = buffers.positions();
        for (int index = 0; index < count; index++) {
            output.targets[index] = currentSlots[positions[outputRows[index]]];
        }
        for (int row = 0; !type.combined() && row < output.rowCount; row++) {
            output.sources[row] = batch.sources[batch.targetRows[positions[row]]];
        }
    }
}
