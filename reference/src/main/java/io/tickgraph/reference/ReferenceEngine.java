package io.tickgraph.reference;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.OutputSink;
import io.tickgraph.scenario.StateView;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Executes a model on a whole graph, which must stay open. One thread at a time may call it. */
public final class ReferenceEngine implements AutoCloseable {
    private static final int FULL_DIGEST_INTERVAL_TICKS = 100;

    private final Arena arena = Arena.ofShared();
    private final VertexRanges ranges;
    private final List<TickEffects> effects = new ArrayList<>();
    private RunState state;
    private boolean startsFork;
    private long digest;

    public ReferenceEngine(Graph graph, ModelDefinition model) {
        this(graph, model, Runtime.getRuntime().availableProcessors());
    }

    public ReferenceEngine(Graph graph, ModelDefinition model, int threadCount) {
        model.checkExecutable();
        var flatGraph = new FlatGraph(graph);
        ranges = new VertexRanges(flatGraph.getVertexCount(), threadCount);
        try {
            state = RunState.createState(flatGraph, model, null, ranges, arena);
            digest = computeFullDigest();
        } catch (RuntimeException exception) {
            ranges.close();
            arena.close();
            throw exception;
        }
    }

    /**
     * Executes the next tick, starting with tick 0.
     *
     * @throws ModelFailureException if model code throws; the engine can then only be closed
     */
    public TickSummary executeTick() {
        Globals globals = state.globals();
        TickValues previousTick = globals.getTickValues();
        boolean wakesAll = globals.startTick();
        int tick = globals.getTickValues().tick();
        VertexProgram program = state.model().program();
        effects.clear();
        globals.setSelectedVertices(state.model().selections().stream()
                .map(selection -> Selections.selectVertices(selection, state))
                .toList());
        if (startsFork) {
            effects.addAll(ranges.mapRanges((rangeIndex, start, end) ->
                    visitVertices(rangeIndex, IntStream.range(start, end).toArray(), program::adaptToFork)));
            startsFork = false;
        }
        for (Channel channel : state.channels()) {
            channel.deliverSignals(previousTick);
        }
        Consumer<Vertex> step = tick == 0 ? program::initialize : program::update;
        effects.addAll(ranges.mapRanges((rangeIndex, start, end) ->
                visitVertices(rangeIndex, state.takeAwakeVertices(start, end, tick, tick == 0 || wakesAll), step)));
        long signalsSent = 0;
        for (Channel channel : state.channels()) {
            signalsSent += channel.getOutbox().finishTick();
        }
        globals.finishTick(effects);
        updateDigest(tick);
        return new TickSummary(tick, digest, globals.copyCounters(), signalsSent);
    }

    /**
     * Continues from the last executed tick as a fork with {@code forkModel}.
     *
     * @throws io.tickgraph.api.InvalidInputException if {@link ModelDefinition#checkForkOf} refuses the model
     */
    public void continueAsFork(ModelDefinition forkModel) {
        if (state.globals().getTickValues().tick() < 0) {
            throw new IllegalStateException("A fork requires that tick 0 has been executed");
        }
        forkModel.checkExecutable();
        forkModel.checkForkOf(state.model());
        state = RunState.createState(state.graph(), forkModel, state, ranges, arena);
        digest = computeFullDigest();
        startsFork = true;
    }

    /** Passes the output rows of the last tick to {@code sink}. */
    public void writeOutput(OutputSink sink) {
        effects.forEach(
                effect -> effect.writeOutput(state.globals().getTickValues().tick(), sink));
    }

    /** Returns live views of the state that together contain each vertex once. */
    public List<StateView> listStateViews() {
        return state.graph().getSections().stream()
                .<StateView>map(section -> new SectionState(section, state.fields()))
                .toList();
    }

    @Override
    public void close() {
        ranges.close();
        arena.close();
    }

    /** Applies the changes of the tick's writes, and periodically checks the sum against the whole state. */
    private void updateDigest(int tick) {
        digest += effects.stream().mapToLong(TickEffects::getDigestDelta).sum();
        if (tick % FULL_DIGEST_INTERVAL_TICKS == 0 && computeFullDigest() != digest) {
            throw new IllegalStateException(
                    "The reference state at tick=" + tick + " does not match the digest of its writes");
        }
    }

    private long computeFullDigest() {
        return ranges.sumRanges((_, start, end) -> state.computeDigest(start, end));
    }

    private TickEffects visitVertices(int rangeIndex, int[] vertices, Consumer<Vertex> step) {
        var rangeEffects = new TickEffects(state.model());
        var cursor = new ReferenceVertex(state, rangeIndex, rangeEffects, startsFork);
        boolean registersGroups = state.model().registersGroups()
                && (startsFork || state.globals().getTickValues().tick() == 0);
        for (int vertex : vertices) {
            cursor.selectVertex(vertex);
            try {
                step.accept(cursor);
                if (registersGroups) {
                    rangeEffects.registerGroups(cursor);
                }
            } catch (Throwable cause) {
                throw ModelFailureException.wrapFailure(cursor.getTick(), cursor.getId(), cause);
            }
        }
        return rangeEffects;
    }

    private record SectionState(FlatGraph.Section section, BitsColumn[] fields) implements StateView {
        @Override
        public int getVertexCount() {
            return section.file().getVertexCount();
        }

        @Override
        public long getVertexId(int index) {
            return section.file().getVertexId(index);
        }

        @Override
        public long getFieldBits(int index, int fieldIndex) {
            return fields[fieldIndex].getBits(section.start() + index);
        }
    }
}
