package io.tickgraph.models.epidemic;

import io.tickgraph.api.Edge;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.AttemptBounds;
import io.tickgraph.api.event.AttemptProcess;
import io.tickgraph.api.event.AttemptThresholds;
import io.tickgraph.models.EdgeWeights;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of the event method. With {@code uniformHazards}, the sender decides an attempt, and sends one that
 * succeeds without payload. Otherwise it sends those that {@code bounds} select, and the recipient decides. Both give the same
 * infections.
 */
record AttemptSender(
        PersonFields fields,
        AttemptProcess process,
        SenderPayloads payloads,
        ExposureFunction function,
        AttemptBounds bounds,
        double @Nullable [] uniformHazards,
        AttemptTypes types) {

    /** Examines every edge of the contagious rows, and lets them do so again in the next tick. */
    void searchAttempts(VertexBlock block) {
        VertexBlock senders = keepContagiousActive(block);
        long[] states = senders.readLongs(fields.state());
        if (uniformHazards == null) {
            long[][] columns = payloads.encodePayloads(senders, states);
            double[] factors = payloads.readMaxInfectivities(senders);
            for (int row = 0; row < senders.getRowCount(); row++) {
                sendDetailed(senders.getVertex(row), columns, row, factors[row]);
            }
        } else {
            for (int row = 0; row < senders.getRowCount(); row++) {
                sendUniform(senders.getVertex(row), uniformHazards[(int) states[row]]);
            }
        }
    }

    /** Returns the contagious rows. */
    VertexBlock keepContagiousActive(VertexBlock block) {
        VertexBlock senders = Columns.selectFlagged(block, process.contagiousFlags(), block.readLongs(fields.state()));
        Columns.visitVertices(senders, Vertex::stayActive);
        return senders;
    }

    /** See {@link io.tickgraph.api.event.EventProgram#encodeExposures}. */
    void encodeExposures(VertexBlock senders, long[] layers, double[] weights, double[][] timeColumns, long[][] words) {
        EdgeTimes times = function.times();
        for (int index = 0; times != null && index < senders.getRowCount(); index++) {
            int row = index;
            weights[row] *=
                    times.computeActiveFraction(attribute -> timeColumns[attribute.index()][row], senders.getTick());
        }
        long[][] columns = payloads.encodePayloads(senders, senders.readLongs(fields.state()));
        function.encodeExposures(senders, columns, layers, weights, senders.getRowCount(), words);
    }

    /** Fails the first tick of a run or a fork on invalid times, whether or not their edge ever has an attempt. */
    void checkTimes(VertexBlock block) {
        EdgeTimes times = function.times();
        if (times != null && times.isNew()) {
            Columns.visitVertices(block, times::checkEdges);
        }
    }

    void checkWeights(Vertex sender) {
        for (int edgeIndex = 0; edgeIndex < sender.getOutDegree(); edgeIndex++) {
            var _ = readWeight(sender.getEdge(edgeIndex));
        }
    }

    private void sendUniform(Vertex sender, double hazard) {
        AttemptWindow window = AttemptWindow.findWindow(sender, fields, process);
        for (int firstIndex = 0, degree = sender.getOutDegree(); firstIndex < degree; firstIndex += Long.BYTES) {
            for (int mask = window.findCandidates(firstIndex, degree, hazard); mask != 0; mask &= mask - 1) {
                int edgeIndex = firstIndex + Integer.numberOfTrailingZeros(mask);
                long threshold = window.findAttempt(edgeIndex, hazard);
                if (threshold != AttemptThresholds.NONE && AttemptThresholds.decode(threshold) < hazard) {
                    sender.send(types.uniform(), edgeIndex);
                }
            }
        }
    }

    private void sendDetailed(Vertex sender, long[][] columns, int row, double factor) {
        AttemptWindow window = AttemptWindow.findWindow(sender, fields, process);
        int state = sender.getInt(fields.state());
        for (int edgeIndex = 0, degree = sender.getOutDegree(); edgeIndex < degree; edgeIndex++) {
            Edge edge = sender.getEdge(edgeIndex);
            long layer = bounds.layer() == null ? 0 : edge.getLong(bounds.layer());
            double weight = readWeight(edge);
            long threshold = window.findAttempt(edgeIndex, bounds.computeBound(state, layer, weight) * factor);
            if (threshold != AttemptThresholds.NONE) {
                EdgeTimes times = function.times();
                weight *= times == null ? 1 : times.computeActiveFraction(edge::getDouble, sender.getTick());
                long[][] payload = {{columns[0][row]}, {columns[columns.length - 1][row]}};
                long[][] words = {{0}, {0}};
                function.encodeExposures(sender, payload, new long[] {layer}, new double[] {weight}, 1, words);
                sender.send(types.detailed(), edgeIndex, new long[] {words[0][0], words[1][0], threshold});
            }
        }
    }

    private double readWeight(Edge edge) {
        return bounds.weight() == null ? 1 : EdgeWeights.getWeight(edge, bounds.weight());
    }
}
