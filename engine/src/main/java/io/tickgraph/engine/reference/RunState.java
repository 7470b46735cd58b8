package io.tickgraph.engine.reference;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelDefinition;
import java.lang.foreign.Arena;

/** The complete state of a run. Each array of columns or channels is indexed by the model's handles. */
record RunState(
        FlatGraph graph,
        ModelDefinition model,
        Globals globals,
        BitsColumn[] fields,
        BitsColumn[] timers,
        boolean[] staysActive,
        Channel[] channels,
        SampleCutoff[] samples) {

    static RunState create(FlatGraph graph, ModelDefinition model, VertexRanges ranges, Arena arena) {
        int vertexCount = graph.getVertexCount();
        BitsColumn[] fields = model.fields().stream()
                .map(field -> new BitsColumn(arena, vertexCount, field.type().getSizeBytes()))
                .toArray(BitsColumn[]::new);
        BitsColumn[] timers = model.timers().stream()
                .map(timer -> timer.isDerived()
                        ? new BitsColumn(arena, vertexCount, Integer.BYTES)
                        : fields[timer.fieldIndex()])
                .toArray(BitsColumn[]::new);
        Channel[] channels = model.signalTypes().stream()
                .map(type -> new Channel(type, graph, ranges, arena))
                .toArray(Channel[]::new);
        SampleCutoff[] samples = model.samples().stream()
                .map(sample -> SampleCutoff.compute(sample, graph, ranges))
                .toArray(SampleCutoff[]::new);
        return new RunState(
                graph, model, new Globals(model), fields, timers, new boolean[vertexCount], channels, samples);
    }

    /** Returns whether a signal, a timer or a {@code stayActive} request wakes {@code vertex} in {@code tick}. */
    boolean isAwake(int vertex, int tick) {
        boolean awake = staysActive[vertex];
        for (BitsColumn timer : timers) {
            awake |= timer.getInt(vertex) == tick;
        }
        for (Channel channel : channels) {
            awake |= channel.wakesVertex(vertex);
        }
        return awake;
    }

    /** Returns the terms of the vertices {@code start..end-1} in the state digest. */
    long computeDigest(int start, int end) {
        var cursor = new GraphCursor(graph);
        long digest = 0;
        for (int vertex = start; vertex < end; vertex++) {
            cursor.selectVertex(vertex);
            long id = cursor.getId();
            for (int field = 0; field < fields.length; field++) {
                digest +=
                        Hashing.mix64(Hashing.mix64(id + (field + 1L) * Hashing.GAMMA) ^ fields[field].getBits(vertex));
            }
        }
        return digest;
    }
}
