package io.tickgraph.engine.signal;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies a model's edge function to batches of edges, and is that function's argument. */
final class EdgeEvaluator extends ShardEdge implements EdgeSignal {
    private static final int OUTPUT_ROW_COUNT = 512;

    private final SignalType type;
    private final Inbox failureInbox;
    private boolean skipsTargets;
    private final EdgeLoop loop;
    private final int payloadWordCount;
    private final long[] unsetWords;
    private final Combiner[] bounds;
    private final int defaultWakeUnits;
    private int[] wakeUnits = new int[0];
    private int currentWakeUnits;
    private EdgeBatch input = new EdgeBatch();
    private EdgeBatch output = input;
    private int[] positions = IntArrays.EMPTY_ARRAY;
    private long[] outputWords = new long[0];
    private @Nullable TickView view;
    private int tick;
    private int row;
    private int position;
    private int outputOffset;

    EdgeEvaluator(SignalType type, EdgeLoop loop, GraphShard graph, Inbox failureInbox) {
        super(graph);
        this.type = type;
        this.failureInbox = failureInbox;
        this.loop = loop;
        RandomWake randomWake = type.randomWake();
        defaultWakeUnits = randomWake == null ? 0 : RandomWake.convertToUnits(randomWake.probability());
        payloadWordCount = type.getPayloadWordCount();
        bounds = new Combiner[type.wordCount()];
        Arrays.setAll(bounds, word -> type.combined() ? type.combiners().get(word) : Combiner.of(Reduction.SUM));
        unsetWords = Arrays.stream(bounds)
                .mapToLong(combiner -> combiner.reduction().getIdentity())
                .toArray();
    }

    void setSendingTick(TickView sendingTick) {
        view = sendingTick;
        tick = sendingTick.getTick();
    }

    /** Delivers the signals of {@code workspace.edges}, without evaluating the edges into {@code skippedTargets}. */
    void deliverBatch(Workspace workspace, @Nullable IndexSet skippedTargets, Inbox inbox) {
        input = workspace.edges;
        prefetchAttributes(input);
        positions = workspace.selectedPositions.resize(input.targetCount);
        int selectedCount = selectEdges(input.targets, input.targetCount, skippedTargets, positions);
        row = 0;
        skipsTargets = skippedTargets != null;
        wakeUnits = workspace.wakeUnits.resize(OUTPUT_ROW_COUNT);
        output = workspace.evaluatedEdges;
        for (int first = 0; first < selectedCount; first += OUTPUT_ROW_COUNT) {
            output.resetRows(input.remote, OUTPUT_ROW_COUNT, unsetWords.length);
            outputWords = output.words;
            loop.evaluateEdges(this, first, Math.min(selectedCount, first + OUTPUT_ROW_COUNT));
            inbox.deliverEvaluated(output, wakeUnits);
        }
    }

    /** Moves to selected edge {@code index}, which must not decrease within a batch, and resets its words. */
    void moveTo(int index) {
        position = positions[index];
        while (input.rowStarts[row + 1] <= position) {
            row++;
        }
        outputOffset = output.rowCount * unsetWords.length;
        if (unsetWords.length == 1) {
            outputWords[outputOffset] = unsetWords[0];
        } else {
            System.arraycopy(unsetWords, 0, outputWords, outputOffset, unsetWords.length);
        }
        currentWakeUnits = defaultWakeUnits;
    }

    /** Appends the current signal to the output. */
    void acceptSignal() {
        wakeUnits[output.rowCount] = currentWakeUnits;
        output.appendEdge(input.sources[row], input.targets[position]);
    }

    /** Throws {@code cause}, or records it if the rule of {@link io.tickgraph.api.EdgeFunction} may ignore it. */
    void acceptFailedSignal(Throwable cause) {
        ModelException failure = ModelException.wrapFailure(
                "The edge function failed for the signal from vertex id=" + getSourceId() + " to id=" + getTargetId()
                        + " in shard=" + graph.getShardIndex() + ", sent at tick=" + tick,
                cause);
        WakeFunction wakeFunction = type.findWakeFunction();
        if (wakeFunction != null) {
            try {
                setWakeProbability(wakeFunction.computeProbability(this, payloadWordCount > 0 ? getPayload(0) : 0));
            } catch (Throwable _) {
                setWakeProbability(1);
            }
        } else if (skipsTargets || !type.wakingOnly()) {
            throw failure;
        }
        failureInbox.recordFailure(input.targets[position], failure);
        acceptSignal();
    }

    private static int selectEdges(int[] targets, int targetCount, @Nullable IndexSet skippedTargets, int[] positions) {
        int count = 0;
        for (int index = 0; index < targetCount; index++) {
            positions[count] = index;
            count += skippedTargets == null ? 1 : 1 - skippedTargets.getBit(targets[index]);
        }
        return count;
    }

    @Override
    int getEdge() {
        return input.firstEdges[row] + position - input.rowStarts[row];
    }

    @Override
    public long getSourceId() {
        return input.getSourceId(graph, row);
    }

    @Override
    public long getTargetId() {
        return graph.getVertexId(input.targets[position]);
    }

    @Override
    public long drawLong(RandomStream stream) {
        return stream.drawForEdge(getSourceId(), getTargetId(), getEdge() - findFirstParallelEdge(), tick);
    }

    @Override
    public long getPayload(int wordIndex) {
        return input.words[row * payloadWordCount + Objects.checkIndex(wordIndex, payloadWordCount)];
    }

    @Override
    public void setWord(int wordIndex, long value) {
        bounds[wordIndex].checkWord(value);
        outputWords[outputOffset + wordIndex] = value;
    }

    @Override
    public void setWakeProbability(double probability) {
        currentWakeUnits = RandomWake.convertToUnits(probability);
    }

    @Override
    public int getTick() {
        return tick;
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return Objects.requireNonNull(view).isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return Objects.requireNonNull(view).getAggregate(aggregate);
    }

    /** Returns the first edge from the current source to the current target. A source's edges are sorted by target. */
    private int findFirstParallelEdge() {
        int source = input.sources[row];
        int firstEdge = input.remote ? graph.getIncomingEdgeStart(source) : graph.getLocalEdgeStart(source);
        int low = firstEdge;
        int high = getEdge();
        // The first probe is the preceding edge, because parallel edges are rare.
        for (int probe = high - 1; low < high; probe = low + ((high - low) >>> 1)) {
            int target = input.remote
                    ? graph.getIncomingTarget(probe)
                    : graph.getLocalTarget(graph.getRowOffset(source), probe - firstEdge);
            if (target < input.targets[position]) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return high;
    }
}
