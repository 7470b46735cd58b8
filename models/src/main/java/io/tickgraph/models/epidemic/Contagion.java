package io.tickgraph.models.epidemic;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import java.util.List;

/**
 * The sending side of the per-tick method. If all signals are equivalent, they have the type {@code counted}, without
 * payload; otherwise {@code detailed}. {@link Infection} gives the same result for both.
 */
record Contagion(
        TransmissionTable table,
        BySendingTick<Restrictions> restrictions,
        SignalType counted,
        BySendingTick<SignalType> detailed,
        boolean sendsDetailed,
        SenderPayloads senderPayloads,
        long[] susceptibleFlags,
        long[] contagiousFlags) {
    /** The result holds for all ticks, since a fork needs individual signals to apply new parameters to them. */
    static boolean needsDetailed(Stage stage, GraphSchema graph, TransmissionTable table, Restrictions restrictions) {
        return distinguishesSignals(stage, graph, table) || restrictions.readsLayer();
    }

    /** Returns whether individual signals matter even in a tick without restrictions. */
    static boolean distinguishesSignals(Stage stage, GraphSchema graph, TransmissionTable table) {
        return stage.model().get("outputs").get("transitions").asBooleanOr(false)
                || table.classCount() > 1
                || table.dependsOnLayer()
                || !ContactStrength.parseStrength(stage, graph).isUniform();
    }

    /** Derives the wake flags and the repeating broadcasts from {@code states} and the fields. */
    void updateSignals(VertexBlock block, long[] states) {
        SignalType type = sendsDetailed ? detailed.current() : counted;
        block.setWakeOnSignal(type, Columns.lookUp(block, susceptibleFlags, states));
        long[] sendingFlags = Columns.lookUp(block, contagiousFlags, states);
        if (!sendsDetailed) {
            block.setRepeatingBroadcast(type, sendingFlags);
            return;
        }
        VertexBlock senders = block.selectRows(sendingFlags);
        long[][] payloads = encodePayloads(senders, senders.gatherColumn(states));
        for (int word = 0; word < payloads.length; word++) {
            long[] column = block.createColumn();
            senders.scatterColumn(payloads[word], column);
            payloads[word] = column;
        }
        block.setRepeatingBroadcast(type, sendingFlags, payloads);
    }

    /** Derives all wake flags and broadcasts again, for the parameters of a fork. */
    void resetSignals(VertexBlock block, long[] states) {
        long[] wakeFlags = Columns.lookUp(block, susceptibleFlags, states);
        long[] zeros = block.createColumn();
        for (SignalType type : List.of(counted, detailed.current(), detailed.getRules(block.getTick() - 1))) {
            long[][] payloads = new long[type.getPayloadWordCount()][];
            Arrays.fill(payloads, zeros);
            block.setWakeOnSignal(type, wakeFlags);
            block.setRepeatingBroadcast(type, zeros, payloads);
        }
        updateSignals(block, states);
    }

    private long[][] encodePayloads(VertexBlock senders, long[] states) {
        long[][] payloads = senderPayloads.encodePayloads(senders, states);
        if (restrictions.current().usesIsolation()) {
            long[] isolatedFlags = senders.createColumn();
            for (int row = 0, rowCount = senders.getRowCount(); row < rowCount; row++) {
                isolatedFlags[row] = payloads[0][row] & Restrictions.ISOLATION_BIT;
            }
            // The payload changes when the isolation ends.
            Columns.visitVertices(senders.selectRows(isolatedFlags), Vertex::stayActive);
        }
        return payloads;
    }
}
