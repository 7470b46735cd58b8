package io.tickgraph.engine.reference;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One signal type: what each vertex sends in the current tick, and what it receives from the previous one. */
final class Channel {
    static final byte NO_BROADCAST = 0;
    static final byte SINGLE_BROADCAST = 1;
    static final byte REPEATING_BROADCAST = 2;

    private final SignalType type;
    private final FlatGraph graph;
    private final VertexRanges ranges;
    private final boolean[] wakeFlags;
    private final byte[] broadcastModes;
    private final BitsColumn[] payloads;
    /** Per range, its per-edge signals: source id, target, words. */
    private final LongList[] edgeSignals;
    /** Whether any vertex has ever sent this type. Tasks only set it; it is read after they have been joined. */
    private boolean used;

    private @Nullable Inbox inbox;

    Channel(SignalType type, FlatGraph graph, VertexRanges ranges, Arena arena) {
        this.type = type;
        this.graph = graph;
        this.ranges = ranges;
        wakeFlags = new boolean[graph.getVertexCount()];
        Arrays.fill(wakeFlags, true);
        broadcastModes = new byte[graph.getVertexCount()];
        payloads = new BitsColumn[type.perEdge() ? 0 : type.getPayloadWordCount()];
        int wordBytes = type.payloadBytes() <= Integer.BYTES ? Integer.BYTES : Long.BYTES;
        Arrays.setAll(payloads, _ -> new BitsColumn(arena, graph.getVertexCount(), wordBytes));
        edgeSignals = new LongList[ranges.getRangeCount()];
        Arrays.setAll(edgeSignals, _ -> new LongList());
    }

    void setWakeFlag(int vertex, boolean wakes) {
        wakeFlags[vertex] = wakes;
    }

    boolean wakesVertex(int vertex) {
        return getSignalCount(vertex) > 0 && wakeFlags[vertex];
    }

    /** Applies {@link SignalType#wakingOnly}. It must precede the update, which may change the wake flag. */
    void dropIgnoredSignals(int vertex) {
        if (inbox != null && type.wakingOnly() && !wakeFlags[vertex]) {
            inbox.removeSignals(vertex);
        }
    }

    int getSignalCount(int vertex) {
        return inbox == null ? 0 : inbox.getCount(vertex);
    }

    /** Requires that some vertex has a signal. */
    Inbox getInbox() {
        return Objects.requireNonNull(inbox);
    }

    void setBroadcast(int vertex, byte mode, long[] payload) {
        prepareSend(false, payload);
        broadcastModes[vertex] = mode;
        for (int word = 0; word < payload.length; word++) {
            payloads[word].setBits(vertex, payload[word]);
        }
    }

    void stopBroadcast(int vertex) {
        broadcastModes[vertex] = NO_BROADCAST;
    }

    void sendOnEdge(int rangeIndex, long sourceId, int target, long[] payload) {
        prepareSend(true, payload);
        edgeSignals[rangeIndex].add(sourceId);
        edgeSignals[rangeIndex].add(target);
        edgeSignals[rangeIndex].addAll(payload);
    }

    /** Replaces the inbox by the signals sent in the current tick, and returns their number. */
    long deliverSignals(TickView globals) {
        if (!used) {
            return 0;
        }
        Inbox target = inbox != null ? inbox : new Inbox(type, graph.getVertexCount(), ranges.getRangeCount());
        inbox = target;
        ranges.mapRanges((rangeIndex, start, end) -> {
            target.clearRange(rangeIndex, start, end);
            return rangeIndex;
        });
        VertexRanges.Task<Long> delivery = (rangeIndex, start, end) -> type.perEdge()
                ? deliverEdgeSignals(rangeIndex, target)
                : deliverBroadcasts(rangeIndex, start, end, globals, target);
        return ranges.mapRanges(delivery).stream().mapToLong(Long::longValue).sum();
    }

    private long deliverEdgeSignals(int rangeIndex, Inbox destination) {
        LongList signals = edgeSignals[rangeIndex];
        edgeSignals[rangeIndex] = new LongList();
        long[] words = new long[type.wordCount()];
        for (int offset = 0; offset < signals.size(); offset += 2 + words.length) {
            signals.copyTo(offset + 2, words);
            destination.addSignal(rangeIndex, signals.get(offset), (int) signals.get(offset + 1), words);
        }
        return signals.size() / (2 + words.length);
    }

    private long deliverBroadcasts(int rangeIndex, int start, int end, TickView globals, Inbox destination) {
        EdgeFunction function = type.edgeFunction();
        long[] payload = new long[payloads.length];
        var source = new GraphCursor(graph);
        var edge = new EdgeSignalCursor(source, globals, type, payload);
        int[] targets = {};
        long signalCount = 0;
        for (int vertex = start; vertex < end; vertex++) {
            if (broadcastModes[vertex] == NO_BROADCAST) {
                continue;
            }
            if (broadcastModes[vertex] == SINGLE_BROADCAST) {
                stopBroadcast(vertex);
            }
            for (int word = 0; word < payload.length; word++) {
                payload[word] = payloads[word].getBits(vertex);
            }
            source.selectVertex(vertex);
            long sourceId = source.getId();
            int degree = source.getOutDegree();
            signalCount += degree;
            if (function == null) {
                targets = degree <= targets.length ? targets : new int[degree];
                source.copyTargets(targets);
                for (int index = 0; index < degree; index++) {
                    destination.addSignal(rangeIndex, sourceId, targets[index], payload);
                }
            } else {
                for (int index = 0; index < degree; index++) {
                    edge.selectEdge(index);
                    if ((!type.wakingOnly() || wakeFlags[edge.getTarget()]) && edge.applyFunction(function)) {
                        destination.addSignal(rangeIndex, sourceId, edge.getTarget(), edge.getWords());
                    }
                }
            }
        }
        return signalCount;
    }

    private void prepareSend(boolean perEdge, long[] payload) {
        if (perEdge != type.perEdge()) {
            throw createError("requires " + (type.perEdge() ? "send" : "a broadcast"));
        }
        if (payload.length != type.getPayloadWordCount()) {
            throw createError("requires " + type.getPayloadWordCount() + " payload words, found " + payload.length);
        }
        int lastWordBits = type.payloadBytes() % Long.BYTES * Byte.SIZE;
        if (lastWordBits != 0 && payload[payload.length - 1] >>> lastWordBits != 0) {
            throw createError(
                    "has payloadBytes=" + type.payloadBytes() + ", found payload=" + Arrays.toString(payload));
        }
        if (type.combined() && type.edgeFunction() == null) {
            for (int word = 0; word < payload.length; word++) {
                type.combiners().get(word).checkWord(payload[word]);
            }
        }
        if (!used) {
            used = true; // An unconditional write would invalidate this cache line in every other core.
        }
    }

    private IllegalArgumentException createError(String cause) {
        return new IllegalArgumentException("Signal type '" + type.name() + "' " + cause);
    }
}
