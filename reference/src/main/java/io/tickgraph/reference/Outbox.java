package io.tickgraph.reference;

import io.tickgraph.api.SignalType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.util.Arrays;

/** The signals of one type that all vertices send. */
final class Outbox {
    static final byte NO_BROADCAST = 0;
    static final byte SINGLE_BROADCAST = 1;
    static final byte REPEATING_BROADCAST = 2;

    /**
     * What one range of vertices sent in a finished tick.
     *
     * @param payloads the payload words of each element of {@code broadcasters}
     * @param edgeSignals the source vertex, edge index and words of each per-edge signal
     */
    record SentSignals(int[] broadcasters, LongArrayList payloads, LongArrayList edgeSignals) {}

    private final SignalType type;
    private final FlatGraph graph;
    private final VertexRanges ranges;
    private final byte[] broadcastModes;
    private final BitsColumn[] payloads;
    private final LongArrayList[] edgeSignalsByRange;
    private final SentSignals[] sentByRange;
    private long sentCount;
    /** Whether any vertex has ever sent this type. Tasks only set it; it is read after they have been joined. */
    private boolean used;

    Outbox(SignalType type, FlatGraph graph, VertexRanges ranges, Arena arena) {
        this.type = type;
        this.graph = graph;
        this.ranges = ranges;
        broadcastModes = new byte[graph.getVertexCount()];
        payloads = new BitsColumn[type.perEdge() ? 0 : type.getPayloadWordCount()];
        int wordBytes = type.payloadBytes() <= Integer.BYTES ? Integer.BYTES : Long.BYTES;
        Arrays.setAll(payloads, _ -> new BitsColumn(arena, graph.getVertexCount(), wordBytes));
        edgeSignalsByRange = new LongArrayList[ranges.getRangeCount()];
        Arrays.setAll(edgeSignalsByRange, _ -> new LongArrayList());
        sentByRange = new SentSignals[ranges.getRangeCount()];
    }

    void setBroadcast(int vertex, byte mode, long[] payload) {
        prepareSend(false, payload);
        broadcastModes[vertex] = mode;
        for (int word = 0; word < payload.length; word++) {
            payloads[word].setBits(vertex, payload[word]);
        }
    }

    void stopBroadcast(int vertex) {
        checkSendMethod(false);
        broadcastModes[vertex] = NO_BROADCAST;
    }

    void sendOnEdge(int rangeIndex, int vertex, int edgeIndex, long[] payload) {
        prepareSend(true, payload);
        LongArrayList signals = edgeSignalsByRange[rangeIndex];
        signals.add(vertex);
        signals.add(edgeIndex);
        for (long word : payload) {
            signals.add(word);
        }
    }

    /** Fixes the signals of the current tick as {@link #getSentSignals}, and returns their number. */
    long finishTick() {
        sentCount = used ? ranges.sumRanges(this::collectSignals) : 0;
        return sentCount;
    }

    boolean hasSentSignals() {
        return sentCount > 0;
    }

    SentSignals getSentSignals(int rangeIndex) {
        return sentByRange[rangeIndex];
    }

    private long collectSignals(int rangeIndex, int start, int end) {
        int[] broadcasters = Flags.listSetFlags(Arrays.copyOfRange(broadcastModes, start, end), start);
        var sent = new SentSignals(broadcasters, new LongArrayList(), edgeSignalsByRange[rangeIndex]);
        sentByRange[rangeIndex] = sent;
        edgeSignalsByRange[rangeIndex] = new LongArrayList();
        long signalCount = sent.edgeSignals().size() / (2 + type.wordCount());
        var source = new GraphCursor(graph);
        for (int vertex : broadcasters) {
            source.selectVertex(vertex);
            signalCount += source.getOutDegree();
            for (BitsColumn payload : payloads) {
                sent.payloads().add(payload.getBits(vertex));
            }
            if (broadcastModes[vertex] == SINGLE_BROADCAST) {
                broadcastModes[vertex] = NO_BROADCAST;
            }
        }
        return signalCount;
    }

    private void checkSendMethod(boolean perEdge) {
        if (perEdge != type.perEdge()) {
            throw createError("requires " + (type.perEdge() ? "send" : "a broadcast"));
        }
    }

    private void prepareSend(boolean perEdge, long[] payload) {
        checkSendMethod(perEdge);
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
