package io.tickgraph.graph.generate;

import java.math.BigInteger;

/**
 * Draws edge endpoints in one region from its vertex count alone, so that other shards can draw them too.
 *
 * <p>In the regional profile the vertex of rank r is drawn with probability proportional to r^-1/2, which gives a
 * power-law degree distribution with exponent 3. A multiplier coprime to the vertex count maps ranks to vertices.
 */
final class EndpointSampler {
    private static final double INVERSE_GOLDEN_RATIO = 0.6180339887498949;

    private final Profile profile;
    private final int vertexCount;
    private final long rankMultiplier;

    EndpointSampler(Profile profile, int vertexCount) {
        this.profile = profile;
        this.vertexCount = vertexCount;
        long multiplier = (long) (vertexCount * INVERSE_GOLDEN_RATIO);
        while (!BigInteger.valueOf(multiplier)
                .gcd(BigInteger.valueOf(vertexCount))
                .equals(BigInteger.ONE)) {
            multiplier++;
        }
        rankMultiplier = multiplier;
    }

    int drawVertex(RandomStream random) {
        if (profile == Profile.UNIFORM) {
            return random.nextInt(vertexCount);
        }
        double uniform = random.nextDouble();
        long rank = 1 + (long) (uniform * uniform * vertexCount);
        return (int) (rank * rankMultiplier % vertexCount);
    }

    /** Draws a vertex other than {@code excluded}; the region must have at least two. */
    int drawOtherVertex(RandomStream random, int excluded) {
        int vertex = drawVertex(random);
        while (vertex == excluded) {
            vertex = drawVertex(random);
        }
        return vertex;
    }
}
