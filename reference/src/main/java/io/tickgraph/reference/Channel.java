package io.tickgraph.reference;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.reference.Outbox.SentSignals;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Delivers the signals of one type from the outbox of one tick to the inbox of the next. */
final class Channel {
    private final SignalType type;
    private final FlatGraph graph;
    private final VertexRanges ranges;
    private final Outbox outbox;
    private final byte[] wakeFlags;
    /** For each recipient of a failed signal that counts only if it is observed, an evaluation of it, which throws. */
    private final Map<Integer, Runnable> failedSignals = new ConcurrentHashMap<>();

    /** If the type drops its signals unless they wake the recipient, 1 for each vertex that they wake; otherwise null. */
    private final byte @Nullable [] wokenFlags;

    /** Allocated when the first signal is delivered. */
    private @Nullable Inbox inbox;

    Channel(SignalType type, FlatGraph graph, VertexRanges ranges, Arena arena) {
        this(type, graph, ranges, new Outbox(type, graph, ranges, arena), new byte[graph.getVertexCount()]);
        Arrays.fill(wakeFlags, (byte) 1);
    }

    private Channel(SignalType type, FlatGraph graph, VertexRanges ranges, Outbox outbox, byte[] wakeFlags) {
        this.type = type;
        this.graph = graph;
        this.ranges = ranges;
        this.outbox = outbox;
        this.wakeFlags = wakeFlags;
        wokenFlags = type.randomWake() != null && type.randomWake().dropsUnlessWoken()
                ? new byte[graph.getVertexCount()]
                : null;
    }

    /** Returns a channel with this one's outbox and wake flags, and an empty inbox. */
    Channel createFork(SignalType forkType) {
        return new Channel(forkType, graph, ranges, outbox, wakeFlags);
    }

    Outbox getOutbox() {
        return outbox;
    }

    /** Requires that some vertex has a signal. */
    Inbox getInbox() {
        return Objects.requireNonNull(inbox);
    }

    /** Every read of a vertex's signals starts with this call. */
    int getSignalCount(int vertex) {
        if (wokenFlags != null && wokenFlags[vertex] == 0) {
            return 0;
        }
        throwIfSignalFailed(vertex);
        return inbox == null ? 0 : inbox.getCount(vertex);
    }

    void setWakeFlag(int vertex, boolean wakes) {
        wakeFlags[vertex] = (byte) (wakes ? 1 : 0);
    }

    /** Sets {@code awake[vertex - start]} for each vertex that a signal wakes. */
    void markWokenVertices(int start, int tick, byte[] awake, ReferenceVertex cursor) {
        if (inbox == null) {
            return;
        }
        RandomWake randomWake = type.randomWake();
        byte[] recipients = randomWake == null ? awake : new byte[awake.length];
        for (int index = 0; index < recipients.length; index++) {
            recipients[index] |= (byte) (Integer.signum(inbox.getCount(start + index)) & wakeFlags[start + index]);
        }
        if (randomWake != null) {
            long unitsPerSignal = RandomWake.convertToUnits(randomWake.probability());

            for (int vertex : Flags.listSetFlags(recipients, start)) {
                cursor.selectVertex(vertex);
                long units = type.edgeFunction() != null
                        ? inbox.getWakeUnits(vertex)
                        : inbox.getCount(vertex) * unitsPerSignal;
                double draw = RandomStream.toUnitInterval(randomWake.stream().draw(cursor.getId(), tick, 0));
                if (draw < (double) units / RandomWake.UNIT_COUNT
                        && units >= randomWake.computeMinUnits(cursor, tick)) {
                    throwIfSignalFailed(vertex);
                    awake[vertex - start] = 1;
                    if (wokenFlags != null) {
                        wokenFlags[vertex] = 1;
                    }
                }
            }
        }
    }

    /** Replaces the inbox by the signals that were sent in {@code sendingTick}. */
    void deliverSignals(TickView sendingTick) {
        failedSignals.clear();
        if (wokenFlags != null && inbox != null) {
            Arrays.fill(wokenFlags, (byte) 0);
        }
        if (inbox == null && outbox.hasSentSignals()) {
            inbox = new Inbox(type, graph.getVertexCount(), ranges.getRangeCount());
        }
        if (inbox != null) {
            ranges.runRanges(inbox::clearRange);
        }
        if (outbox.hasSentSignals()) {
            ranges.runRanges((rangeIndex, _, _) -> {
                SentSignals sent = outbox.getSentSignals(rangeIndex);
                EdgeFunction function = type.edgeFunction();
                if (type.perEdge()) {
                    deliverEdgeSignals(rangeIndex, sent.edgeSignals(), sendingTick);
                } else if (function != null) {
                    applyEdgeFunction(rangeIndex, sent, function, sendingTick);
                } else {
                    deliverBroadcasts(rangeIndex, sent);
                }
            });
        }
    }

    /** Each step loops over a few signals, so that their cache misses overlap. */
    private void deliverEdgeSignals(int rangeIndex, LongArrayList signals, TickView sendingTick) {
        int length = 2 + type.wordCount();
        var neighbors = new NeighborList(graph);
        var source = new GraphCursor(graph);
        var edge = new EdgeCursor(source, sendingTick);
        for (int first = 0; first < signals.size(); first += NeighborList.MAX_SOURCE_COUNT * length) {
            int[] sources = new int[Math.min(NeighborList.MAX_SOURCE_COUNT, (signals.size() - first) / length)];
            int[] targets = new int[sources.length];
            for (int index = 0; index < sources.length; index++) {
                sources[index] = (int) signals.getLong(first + index * length);
            }
            neighbors.prefetchRows(sources);
            for (int index = 0; index < sources.length; index++) {
                source.selectVertex(sources[index]);
                edge.selectEdge((int) signals.getLong(first + index * length + 1));
                targets[index] = edge.getTarget();
            }
            for (int index = 0; index < sources.length; index++) {
                if (acceptsSignals(targets[index])) {
                    source.selectVertex(sources[index]);
                    int offset = first + index * length + 2;
                    getInbox().addSignal(rangeIndex, source.getId(), targets[index], signals.elements(), offset);
                }
            }
        }
    }

    private void deliverBroadcasts(int rangeIndex, SentSignals sent) {
        int[] broadcasters = sent.broadcasters();
        var edges = new NeighborList(graph);
        for (int first = 0; first < broadcasters.length; first += NeighborList.MAX_SOURCE_COUNT) {
            int end = Math.min(broadcasters.length, first + NeighborList.MAX_SOURCE_COUNT);
            edges.loadEdges(Arrays.copyOfRange(broadcasters, first, end));
            if (type.wakingOnly()) {
                edges.retainTargets(wakeFlags);
            }
            Inbox destination = getInbox();
            long[] payloads = sent.payloads().elements();
            edges.prefetchCounts(destination);
            for (int index = 0; index < edges.size(); index++) {
                int offset = (first + edges.getSourceIndex(index)) * type.wordCount();
                destination.addSignal(rangeIndex, edges.getSourceId(index), edges.getTarget(index), payloads, offset);
            }
        }
    }

    private void applyEdgeFunction(int rangeIndex, SentSignals sent, EdgeFunction function, TickView sendingTick) {
        long[] payload = new long[type.getPayloadWordCount()];
        var source = new GraphCursor(graph);
        var edge = new EdgeSignalCursor(source, sendingTick, type, payload);
        for (int index = 0; index < sent.broadcasters().length; index++) {
            source.selectVertex(sent.broadcasters()[index]);
            sent.payloads().getElements(index * payload.length, payload, 0, payload.length);
            for (int edgeIndex = 0, degree = source.getOutDegree(); edgeIndex < degree; edgeIndex++) {
                edge.selectEdge(edgeIndex);
                try {
                    deliverEdge(rangeIndex, edge, function);
                } catch (ModelFailureException failure) {
                    WakeFunction wakeFunction = type.findWakeFunction();
                    if (wakeFunction == null) {
                        throw failure;
                    }
                    getInbox().addWakeUnits(edge.getTarget(), edge.computeFailedWakeUnits(wakeFunction));
                    failedSignals.put(
                            edge.getTarget(),
                            createEvaluation(source.getVertex(), edgeIndex, payload.clone(), sendingTick));
                }
            }
        }
    }

    private void deliverEdge(int rangeIndex, EdgeSignalCursor edge, EdgeFunction function) {
        if (acceptsSignals(edge.getTarget()) && edge.applyFunction(function)) {
            getInbox().addSignal(rangeIndex, edge.getSourceId(), edge.getTarget(), edge.getWords(), 0);
            if (type.randomWake() != null) {
                getInbox().addWakeUnits(edge.getTarget(), edge.getWakeUnits());
            }
        }
    }

    /** Returns a task that applies the edge function again. It takes far less memory than the function's exception. */
    private Runnable createEvaluation(int sourceVertex, int edgeIndex, long[] payload, TickView sendingTick) {
        return () -> {
            var source = new GraphCursor(graph);
            source.selectVertex(sourceVertex);
            var edge = new EdgeSignalCursor(source, sendingTick, type, payload);
            edge.selectEdge(edgeIndex);
            edge.applyFunction(Objects.requireNonNull(type.edgeFunction()));
        };
    }

    private void throwIfSignalFailed(int vertex) {
        if (!failedSignals.isEmpty() && failedSignals.containsKey(vertex)) {
            failedSignals.get(vertex).run();
        }
    }

    private boolean acceptsSignals(int target) {
        return !type.wakingOnly() || wakeFlags[target] != 0;
    }
}
