package io.tickgraph.models.algorithms;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.models.EdgeWeights;
import org.jspecify.annotations.Nullable;

/** Shortest paths from {@code source} over the edge attribute {@code weight}, or over unit weights without it. */
public final class SsspModel implements Model {
    @Override
    public String getName() {
        return "sssp";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        MinimumPropagation.declareTraffic(builder);
        // Non-negative doubles have the same order as their bits, so an integer minimum combines them.
        SignalType signal = builder.addSignalType("distance", Long.BYTES)
                .withEdgeFunction(new PathExtension(
                        builder.getGraph().findEdgeAttribute("weight").orElse(null)))
                .buildCombined(Combiner.of(Reduction.MIN));
        return new Program(
                ForkChecks.requireSourceId(builder),
                builder.addField("distance", FieldType.DOUBLE),
                signal,
                builder.addCounter("updated"));
    }

    private record PathExtension(@Nullable EdgeAttribute weightAttribute) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            double weight = weightAttribute == null ? 1 : EdgeWeights.getWeight(signal, weightAttribute);
            signal.setWord(0, Double.doubleToLongBits(Double.longBitsToDouble(signal.getPayload(0)) + weight));
            return true;
        }
    }

    private record Program(long sourceId, Field distance, SignalType signal, Counter updated) implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {
            vertex.setDouble(distance, Double.POSITIVE_INFINITY);
            if (vertex.getId() == sourceId) {
                relaxDistance(vertex, 0);
            }
        }

        @Override
        public void update(Vertex vertex) {
            relaxDistance(vertex, Double.longBitsToDouble(vertex.getCombined(signal, 0)));
        }

        private void relaxDistance(Vertex vertex, double candidate) {
            if (candidate < vertex.getDouble(distance)) {
                vertex.setDouble(distance, candidate);
                vertex.addToCounter(updated, 1);
                vertex.broadcast(signal, Double.doubleToLongBits(candidate));
            }
        }
    }
}
