package io.tickgraph.graph.generate;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.generate.RandomStream.Purpose;
import java.util.Arrays;

/**
 * The vertex and edge counts of every region and pair of regions. Region {@code r} is shard {@code r}; regions fill a
 * square grid row by row. Takes time and memory quadratic in the shard count and independent of the vertex count.
 */
final class RegionLayout {
    private static final double POPULATION_SPREAD = 0.25;
    private static final double DENSITY_SPREAD = 0.3;

    private final GeneratorSpec spec;
    private final int gridWidth;
    private final long[] firstIds;
    private final long[] localEdgeCounts;

    /** Element [a][b] counts the edges of random stream (a, b). Regions a and b also share those of [b][a]. */
    private final long[][] cutEdgeCounts;

    RegionLayout(GeneratorSpec spec) {
        this.spec = spec;
        int regionCount = spec.shardCount();
        gridWidth = (int) Math.ceil(Math.sqrt(regionCount));
        double[] populations = new double[regionCount];
        double[] loads = new double[regionCount];
        for (int region = 0; region < regionCount; region++) {
            var random = new RandomStream(spec.seed(), Purpose.REGION, region);
            populations[region] = drawFactor(random, POPULATION_SPREAD) * (region == 0 ? spec.largeShardFactor() : 1);
            loads[region] = drawFactor(random, DENSITY_SPREAD);
        }
        long[] vertexCounts = apportionTotal(spec.vertexCount(), populations, 0.5);
        firstIds = new long[regionCount + 1];
        for (int region = 0; region < regionCount; region++) {
            checkInput(
                    vertexCounts[region] <= GraphShard.MAX_VERTEX_COUNT,
                    "Shard %d would have %d people, but the limit is %d. Increase --shards.",
                    region,
                    vertexCounts[region],
                    GraphShard.MAX_VERTEX_COUNT);
            firstIds[region + 1] = firstIds[region] + vertexCounts[region];
            loads[region] *= getVertexCount(region);
        }

        long edgeCount = Math.round(spec.vertexCount() * spec.meanDegree() / 2);
        long cutEdgeCount = Math.round(edgeCount * spec.cutFraction());
        localEdgeCounts = apportionTotal(edgeCount - cutEdgeCount, loads, 0.5);
        long[] cutShares = apportionTotal(cutEdgeCount, loads, 0.5);
        cutEdgeCounts = new long[regionCount][];
        for (int region = 0; region < regionCount; region++) {
            // A region of one vertex has only cut edges, and one without a destination only local edges.
            long regionEdgeCount = localEdgeCounts[region] + cutShares[region];
            boolean hasLocalPairs = vertexCounts[region] > 1;
            cutEdgeCounts[region] =
                    distributeCutEdges(region, hasLocalPairs ? cutShares[region] : regionEdgeCount, loads);
            localEdgeCounts[region] = hasLocalPairs
                    ? regionEdgeCount - Arrays.stream(cutEdgeCounts[region]).sum()
                    : 0;
            checkInput(
                    spec.vertexCount() == 1
                            || localEdgeCounts[region]
                                            + Arrays.stream(cutEdgeCounts[region])
                                                    .sum()
                                    == regionEdgeCount,
                    "Shard %d has one person and no adjacent shard with people, so its edges have no destination. Decrease --shards, or omit --adjacent-only.",
                    region);
        }
    }

    long getFirstId(int region) {
        return firstIds[region];
    }

    int getVertexCount(int region) {
        return (int) (firstIds[region + 1] - firstIds[region]);
    }

    long getLocalEdgeCount(int region) {
        return localEdgeCounts[region];
    }

    long getCutEdgeCount(int origin, int destination) {
        return cutEdgeCounts[origin][destination];
    }

    long countIncidentCutEdges(int region) {
        long count = 0;
        for (int peer = 0; peer < spec.shardCount(); peer++) {
            count += cutEdgeCounts[region][peer] + cutEdgeCounts[peer][region];
        }
        return count;
    }

    private double drawFactor(RandomStream random, double spread) {
        return spec.profile() == Profile.UNIFORM ? 1 : 1 + spread * (2 * random.nextDouble() - 1);
    }

    private long[] distributeCutEdges(int origin, long count, double[] loads) {
        double[] weights = new double[loads.length];
        Arrays.setAll(weights, region -> region == origin ? 0 : loads[region] * computeDistanceWeight(origin, region));
        return apportionTotal(count, weights, new RandomStream(spec.seed(), Purpose.DESTINATIONS, origin).nextDouble());
    }

    private double computeDistanceWeight(int origin, int destination) {
        int columns = origin % gridWidth - destination % gridWidth;
        int rows = origin / gridWidth - destination / gridWidth;
        int squaredDistance = columns * columns + rows * rows;
        if (spec.adjacentOnly()) {
            return squaredDistance == 1 ? 1 : 0;
        }
        return spec.profile() == Profile.UNIFORM ? 1 : 1 / (squaredDistance * Math.sqrt(squaredDistance));
    }

    /** Splits {@code total} in proportion to {@code weights} by rounding cumulative shares; all zero if they are. */
    private static long[] apportionTotal(long total, double[] weights, double roundingOffset) {
        double weightSum = 0;
        for (double weight : weights) {
            weightSum += weight;
        }
        long[] shares = new long[weights.length];
        double cumulativeWeight = 0;
        long assigned = 0;
        for (int index = 0; index < weights.length && weightSum > 0; index++) {
            cumulativeWeight += weights[index];
            shares[index] = Math.min(total, (long) (cumulativeWeight / weightSum * total + roundingOffset)) - assigned;
            assigned += shares[index];
        }
        return shares;
    }
}
