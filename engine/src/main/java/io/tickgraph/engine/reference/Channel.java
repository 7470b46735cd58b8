package io.tickgraph.engine.reference;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.reference.Outbox.SentSignals;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Delivers the signals of one type from the outbox of one tick to the inbox of the next. */
final class Channel {
    private final SignalType type;
    private final FlatGraph graph;
    private final VertexRanges ranges;
    private final Outbox outbox;
    private final byte[] wakeFlags;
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

    int getSignalCount(int vertex) {
        return inbox == null ? 0 : inbox.getCount(vertex);
    }

    void setWakeFlag(int vertex, boolean wakes) {
        wakeFlags[vertex] = (byte) (wakes ? 1 : 0);
    }

    /** Sets {@code awake[vertex - start]} for each vertex that a signal wakes. */
    void markWokenVertices(int start, byte[] awake) {
        if (inbox != null) {
            for (int index = 0; index < awake.length; index++) {
                awake[index] |= (byte) (Integer.signum(inbox.getCount(start + index)) & wakeFlags[start + index]);
            }
        }
    }

    /** Replaces the inbox by the signals that were sent in {@code sendingTick}. */
    void deliverSignals(TickView sendingTick) {
        if (inbox == null && outbox.hasSentSignals()) {
            inbox = new Inbox(type, graph.getVertexCount(), ranges.getRangeCount());
        }
        if (inbox != null) {
            ranges.runRanges(inbox::clearRange);
        }
        if (outbox.hasSentSignals()) {
            ranges.runRanges((rangeIndex, _, _) -> {
                SentSignals sent = outbox.getSentSignals(rangeIndex);
                deliverEdgeSignals(rangeIndex, sent.edgeSignals());
                deliverBroadcasts(rangeIndex, sent, sendingTick);
            });
        }
    }

    private void deliverEdgeSignals(int rangeIndex, LongList signals) {
        long[] words = new long[type.wordCount()];
        for (int offset = 0; offset < signals.size(); offset += 2 + words.length) {
            int target = (int) signals.get(offset + 1);
            if (getDeliveryFlag(target) != 0) {
                signals.copyTo(offset + 2, words);
                getInbox().addSignal(rangeIndex, signals.get(offset), target, words);
            }
        }
    }

    private void deliverBroadcasts(int rangeIndex, SentSignals sent, TickView sendingTick) {
        long[] payload = new long[type.getPayloadWordCount()];
        var source = new GraphCursor(graph);
        var edge = new EdgeSignalCursor(source, sendingTick, type, payload);
        EdgeFunction function = type.edgeFunction();
        for (int index = 0; index < sent.broadcasters().length; index++) {
            source.prefetchEdges(sent.broadcasters(), index);
            source.selectVertex(sent.broadcasters()[index]);
            sent.payloads().copyTo(index * payload.length, payload);
            if (function == null) {
                deliverPayload(rangeIndex, source, payload);
                continue;
            }
            for (int edgeIndex = 0, degree = source.getOutDegree(); edgeIndex < degree; edgeIndex++) {
                edge.selectEdge(edgeIndex);
                if (getDeliveryFlag(edge.getTarget()) != 0 && edge.applyFunction(function)) {
                    getInbox().addSignal(rangeIndex, source.getId(), edge.getTarget(), edge.getWords());
                }
            }
        }
    }

    private void deliverPayload(int rangeIndex, GraphCursor source, long[] payload) {
        int[] targets = source.loadTargets();
        int recipientCount = 0;
        for (int index = 0, degree = source.getOutDegree(); index < degree; index++) {
            int target = targets[index];
            targets[recipientCount] = target;
            recipientCount += getDeliveryFlag(target);
        }
        long sourceId = source.getId();
        Inbox destination = getInbox();
        for (int index = 0; index < recipientCount; index++) {
            destination.addSignal(rangeIndex, sourceId, targets[index], payload);
        }
    }

    /** Returns 0 if {@link SignalType#wakingOnly} drops the signals to {@code target}, otherwise 1. */
    private int getDeliveryFlag(int target) {
        return type.wakingOnly() ? wakeFlags[target] : 1;
    }
}
