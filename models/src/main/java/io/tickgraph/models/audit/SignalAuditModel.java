package io.tickgraph.models.audit;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import java.util.Arrays;

/** A hash chain over the graph: any lost, repeated, early or late signal changes the state digest. */
public final class SignalAuditModel implements Model {
    private static final int MAX_HISTORY_WORDS = 1 << 20;
    private static final int ESTIMATE_ITERATION_COUNT = 100;

    @Override
    public String getName() {
        return "signal-audit";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Parameter parameters = builder.getParameters();
        Field value = builder.addField("value", FieldType.UINT64);
        var history = new Field[parameters.get("history_words").asIntIn(0, MAX_HISTORY_WORDS, 0)];
        Arrays.setAll(history, index -> builder.addField("history_" + (index + 1), FieldType.UINT64));
        SignalType.Builder signal = builder.addSignalType("value", Long.BYTES);
        var program = new Program(
                builder.getSeed(),
                parameters.get("period").asIntIn(1, Integer.MAX_VALUE, 1),
                parameters.get("stride").asLongIn(1, Long.MAX_VALUE, 1),
                parameters.get("relay_permille").asIntIn(0, 1000, 0),
                value,
                history,
                parameters.get("combine").asBooleanOr(true)
                        ? signal.buildCombined(Combiner.of(Reduction.SUM))
                        : signal.buildUncombined(1),
                builder.addDerivedTimer("emission"),
                builder.addCounter("updated"));
        builder.setExpectedTraffic(
                program.estimateSendingFraction(builder.getGraph()) * (1 + Long.BYTES), Integer.MAX_VALUE);
        return program;
    }

    private record Program(
            long seed,
            int period,
            long stride,
            int relayPermille,
            Field valueField,
            Field[] history,
            SignalType signal,
            Timer emission,
            Counter updated)
            implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {
            long value = Hashing.mix64(Hashing.mix64(vertex.getId() + Hashing.GAMMA) + seed);
            vertex.setLong(valueField, value);
            for (Field field : history) {
                vertex.setLong(field, Hashing.mix64(value + field.index()));
            }
            sendValue(vertex, value, false);
        }

        @Override
        public void update(Vertex vertex) {
            long value = vertex.getLong(valueField);
            int signalCount = vertex.getSignalCount(signal);
            if (signalCount > 0) {
                value = Hashing.mix64(Hashing.mix64(value + vertex.getTick()) + sumPayloads(vertex, signalCount));
                vertex.setLong(valueField, value);
                if (history.length > 0) {
                    vertex.setLong(history[vertex.getTick() % history.length], value);
                }
                vertex.addToCounter(updated, 1);
            }
            sendValue(
                    vertex,
                    value,
                    signalCount > 0 && relayPermille > 0 && Long.remainderUnsigned(value, 1000) < relayPermille);
        }

        @Override
        public void adaptToFork(Vertex vertex) {
            sendValue(vertex, vertex.getLong(valueField), false);
        }

        /** Iterates towards the steady state, in which a vertex sends if it emits, or receives a signal and relays it. */
        double estimateSendingFraction(GraphSchema graph) {
            double meanDegree =
                    (graph.directed() ? 1 : 2) * (double) graph.edgeCount() / (double) Math.max(1, graph.vertexCount());
            double emittingFraction = 1.0 / period / (double) stride;
            double fraction = 0;
            for (int iteration = 0; iteration < ESTIMATE_ITERATION_COUNT; iteration++) {
                double relayingFraction = -StrictMath.expm1(-meanDegree * fraction) * relayPermille / 1000;
                fraction = emittingFraction + (1 - emittingFraction) * relayingFraction;
            }
            return fraction;
        }

        private long sumPayloads(Vertex vertex, int signalCount) {
            if (signal.combined()) {
                return vertex.getCombined(signal, 0);
            }
            long sum = 0;
            for (int index = 0; index < signalCount; index++) {
                sum += vertex.getSignalWord(signal, index, 0);
            }
            return sum;
        }

        /** Broadcasts if the vertex relays or its periodic emission is due, and schedules the next emission. */
        private void sendValue(Vertex vertex, long value, boolean relays) {
            boolean sends = relays;
            if (stride == 1 || vertex.getId() % stride == 0) {
                int phase = vertex.getTick() % period;
                sends |= phase == 0;
                long nextTick = (long) vertex.getTick() - phase + period;
                if (period == 1) {
                    vertex.stayActive();
                } else if (nextTick <= Integer.MAX_VALUE && nextTick != vertex.getTimer(emission)) {
                    vertex.setTimer(emission, (int) nextTick);
                }
            }
            if (sends) {
                vertex.broadcast(signal, value);
            }
        }
    }
}
