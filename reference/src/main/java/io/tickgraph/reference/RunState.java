package io.tickgraph.reference;

import io.tickgraph.api.Census;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelDefinition;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The complete state of a run. Each array of columns, channels, samples or empty groups is indexed by the model's handles.
 *
 * @param wakeRequests for even and odd ticks, a flag for each vertex that called {@code stayActive} in the tick before
 */
record RunState(
        FlatGraph graph,
        ModelDefinition model,
        Globals globals,
        BitsColumn[] fields,
        BitsColumn[] timers,
        byte[][] wakeRequests,
        Channel[] channels,
        SampleCutoff[] samples,
        int[] firstEmptyGroups) {

    /** Creates the state before tick 0, or that of a fork, which takes over the storage of {@code parent}. */
    static RunState createState(
            FlatGraph graph, ModelDefinition model, @Nullable RunState parent, VertexRanges ranges, Arena arena) {
        model.checkVertexIds(graph::containsId);
        int vertexCount = graph.getVertexCount();
        BitsColumn[] fields = model.fields().stream()
                .map(field -> parent != null && field.index() < parent.fields.length
                        ? parent.fields[field.index()]
                        : new BitsColumn(arena, vertexCount, field.type().getSizeBytes()))
                .toArray(BitsColumn[]::new);
        BitsColumn[] timers = model.timers().stream()
                .map(timer -> {
                    if (parent != null && timer.index() < parent.timers.length) {
                        return parent.timers[timer.index()];
                    }
                    return timer.isDerived()
                            ? new BitsColumn(arena, vertexCount, Integer.BYTES)
                            : fields[timer.fieldIndex()];
                })
                .toArray(BitsColumn[]::new);
        Channel[] channels = model.signalTypes().stream()
                .map(type -> parent != null && type.index() < parent.channels.length
                        ? parent.channels[type.index()].createFork(type)
                        : new Channel(type, graph, ranges, arena))
                .toArray(Channel[]::new);
        var samples = new SampleCutoff[model.samples().size()];
        Arrays.setAll(
                samples, index -> SampleCutoff.computeCutoff(model.samples().get(index), samples, graph, ranges));
        Globals globals = parent != null ? parent.globals.createFork(model) : new Globals(model, -1);
        byte[][] wakeRequests = parent != null ? parent.wakeRequests : new byte[2][vertexCount];
        int[] firstEmptyGroups = model.censuses().stream()
                .mapToInt(census -> findEmptyGroup(census, graph))
                .toArray();
        return new RunState(graph, model, globals, fields, timers, wakeRequests, channels, samples, firstEmptyGroups);
    }

    private static int findEmptyGroup(Census census, FlatGraph graph) {
        var occupiedGroups = new BitSet();
        IntConsumer markGroup = group -> occupiedGroups.set(Objects.checkIndex(group, census.groupCount()));
        var cursor = new GraphCursor(graph);
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            cursor.selectVertex(vertex);
            try {
                census.classifier().accept(cursor, markGroup);
            } catch (Throwable cause) {
                throw ModelFailureException.wrapFailure(0, cursor.getId(), cause);
            }
        }
        int group = occupiedGroups.nextClearBit(0);
        return group < census.groupCount() ? group : -1;
    }

    /** Returns the term of one field of one vertex in the state digest. */
    static long hashField(long vertexId, int fieldIndex, long bits) {
        return Hashing.mix64(Hashing.mix64(vertexId + (fieldIndex + 1L) * Hashing.GAMMA) ^ bits);
    }

    /** Returns the vertices in {@code start..end-1} that are updated in {@code tick}, and clears their requests. */
    int[] takeAwakeVertices(int start, int end, int tick, boolean wakesAll) {
        byte[] awake = Arrays.copyOfRange(wakeRequests[tick % 2], start, end);
        Arrays.fill(wakeRequests[tick % 2], start, end, (byte) 0);
        if (wakesAll) {
            Arrays.fill(awake, (byte) 1);
        }
        for (BitSet selected : globals.getSelectedVertices()) {
            selected.get(start, end).stream().forEach(index -> awake[index] = 1);
        }
        for (BitsColumn timer : timers) {
            markDueVertices(timer, tick, start, awake);
        }
        for (Channel channel : channels) {
            channel.markWokenVertices(start, tick, awake, new ReferenceVertex(this, 0, new TickEffects(model), false));
        }
        return Flags.listSetFlags(awake, start);
    }

    /** Returns the terms of the vertices {@code start..end-1} in the state digest. */
    long computeDigest(int start, int end) {
        var cursor = new GraphCursor(graph);
        long digest = 0;
        for (int vertex = start; vertex < end; vertex++) {
            cursor.selectVertex(vertex);
            long id = cursor.getId();
            for (int field = 0; field < fields.length; field++) {
                digest += hashField(id, field, fields[field].getBits(vertex));
            }
        }
        return digest;
    }

    private static void markDueVertices(BitsColumn timer, int tick, int start, byte[] awake) {
        for (int index = 0; index < awake.length; index++) {
            if (timer.getInt(start + index) == tick) {
                awake[index] = 1;
            }
        }
    }
}
