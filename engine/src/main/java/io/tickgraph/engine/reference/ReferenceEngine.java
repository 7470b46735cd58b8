package io.tickgraph.engine.reference;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.engine.results.OutputSink;
import io.tickgraph.engine.results.StateView;
import io.tickgraph.graph.Graph;
import java.lang.foreign.Arena;
import java.util.List;

/** Executes a model on a whole graph, which must stay open. One thread at a time may call it. */
public final class ReferenceEngine implements AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private final VertexRanges ranges;
    private final RunState state;
    private List<TickEffects> effects = List.of();

    public ReferenceEngine(Graph graph, ModelDefinition model) {
        this(graph, model, Runtime.getRuntime().availableProcessors());
    }

    public ReferenceEngine(Graph graph, ModelDefinition model, int threadCount) {
        var flatGraph = new FlatGraph(graph);
        ranges = new VertexRanges(flatGraph.getVertexCount(), threadCount);
        try {
            state = RunState.create(flatGraph, model, ranges, arena);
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
        boolean wakesAll = globals.startTick();
        effects = ranges.mapRanges((rangeIndex, start, end) -> updateVertices(rangeIndex, start, end, wakesAll));
        long signalsSent = 0;
        for (Channel channel : state.channels()) {
            signalsSent += channel.deliverSignals(globals);
        }
        globals.finishTick(effects);
        long digest = ranges.mapRanges((_, start, end) -> state.computeDigest(start, end)).stream()
                .mapToLong(Long::longValue)
                .sum();
        return new TickSummary(globals.getTick(), digest, globals.copyCounters(), signalsSent);
    }

    /** Passes the output rows of the last tick to {@code sink}. */
    public void writeOutput(OutputSink sink) {
        effects.forEach(effect -> effect.writeOutput(state.globals().getTick(), sink));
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

    private TickEffects updateVertices(int rangeIndex, int start, int end, boolean wakesAll) {
        int tick = state.globals().getTick();
        VertexProgram program = state.model().program();
        var rangeEffects = new TickEffects(state.model());
        var cursor = new ReferenceVertex(state, rangeIndex, rangeEffects);
        for (int vertex = start; vertex < end; vertex++) {
            if (tick > 0 && !wakesAll && !state.isAwake(vertex, tick)) {
                continue;
            }
            state.staysActive()[vertex] = false;
            for (Channel channel : state.channels()) {
                channel.dropIgnoredSignals(vertex);
            }
            cursor.selectVertex(vertex);
            try {
                if (tick == 0) {
                    program.initialize(cursor);
                } else {
                    program.update(cursor);
                }
            } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError cause) {
                throw new ModelFailureException(tick, cursor.getId(), cause);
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
