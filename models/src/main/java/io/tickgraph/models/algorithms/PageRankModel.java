package io.tickgraph.models.algorithms;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;

/** PageRank with one iteration per tick. The rank of vertices without outgoing edges is shared by all vertices. */
public final class PageRankModel implements Model {
    /** Ranks are summed in fixed point. Their total is 1, so no sum overflows. */
    private static final double FIXED_POINT_ONE = 0x1p62;

    @Override
    public String getName() {
        return "pagerank";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Parameter parameters = builder.getParameters();
        int iterationCount = readIterationCount(parameters);
        ForkChecks.findParent(builder).ifPresent(parent -> checkFork(parent, parameters));
        builder.setExpectedTraffic(1 + Long.BYTES, Math.max(1, iterationCount));
        return new Program(
                readDamping(parameters),
                iterationCount,
                (double) builder.getGraph().vertexCount(),
                builder.addField("rank", FieldType.DOUBLE),
                builder.addSignalType("rank", Long.BYTES).buildCombined(Combiner.of(Reduction.SUM)),
                builder.addAggregate("dangling_rank", Reduction.SUM));
    }

    private static int readIterationCount(Parameter parameters) {
        return parameters.get("iterations").asIntIn(0, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    private static double readDamping(Parameter parameters) {
        return parameters.get("damping").asDoubleIn(0, 1, 0.85);
    }

    /** The last iteration sends no ranks, so none can follow it. Before it, the fork's first tick is always an iteration. */
    private static void checkFork(ScenarioHistory.Ancestor parent, Parameter parameters) {
        int parentCount = readIterationCount(parent.parameters());
        int iterationCount = readIterationCount(parameters);
        if (parentCount <= parent.lastTick()
                && (iterationCount != parentCount || readDamping(parameters) != readDamping(parent.parameters()))) {
            throw parameters.createError(
                    "a fork cannot change iterations or damping after the parent's last iteration in tick "
                            + parentCount + "; fork at an earlier tick");
        }
        if (iterationCount != parentCount && iterationCount <= parent.lastTick()) {
            throw parameters
                    .get("iterations")
                    .createError("must exceed the fork's tick " + parent.lastTick() + "; fork at an earlier tick");
        }
    }

    private record Program(
            double damping,
            int iterationCount,
            double vertexCount,
            Field rankField,
            SignalType signal,
            Aggregate danglingRank)
            implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {
            publishRank(vertex, 1 / vertexCount);
        }

        @Override
        public void update(Vertex vertex) {
            double received =
                    (double) vertex.getCombined(signal, 0) + (double) vertex.getAggregate(danglingRank) / vertexCount;
            publishRank(vertex, (1 - damping) / vertexCount + damping * received / FIXED_POINT_ONE);
        }

        private void publishRank(Vertex vertex, double rank) {
            vertex.setDouble(rankField, rank);
            if (vertex.getTick() >= iterationCount) {
                return;
            }
            vertex.stayActive();
            if (vertex.getOutDegree() == 0) {
                vertex.contribute(danglingRank, Math.round(rank * FIXED_POINT_ONE));
            } else {
                vertex.broadcast(signal, Math.round(rank * FIXED_POINT_ONE / vertex.getOutDegree()));
            }
        }
    }
}
