package io.tickgraph.models.epidemic;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DwellDistributionTest {
    private static final int GRID_BITS = 18;

    @Test
    void matchesClosedFormsOfGammaSurvival() {
        for (double x : new double[] {0.001, 0.5, 2, 3.9, 4.1, 30}) {
            assertEquals(Math.exp(-x), SpecialFunctions.computeGammaSurvival(1, x), 1e-13);
            assertEquals(Math.exp(-x) * (1 + x + x * x / 2), SpecialFunctions.computeGammaSurvival(3, x), 1e-13);
        }
        assertEquals(0.5 - 1 / (3 * Math.sqrt(2e6 * Math.PI)), SpecialFunctions.computeGammaSurvival(1e6, 1e6), 1e-8);
    }

    @Test
    void matchesNormalQuantiles() {
        assertEquals(0.5, SpecialFunctions.computeNormalSurvival(0));
        assertEquals(0.025, SpecialFunctions.computeNormalSurvival(1.959963984540054), 1e-13);
        assertEquals(0.75, SpecialFunctions.computeNormalSurvival(-0.6744897501960817), 1e-13);
    }

    @Test
    void matchesMomentsOfIntegerDistributions() {
        assertMoments(DwellDistribution.createUniform(60, 60), 60, 0);
        assertMoments(DwellDistribution.createUniform(4, 8), 6, 2);
        assertMoments(DwellDistribution.createGeometric(1), 1, 0);
        assertMoments(DwellDistribution.createGeometric(6), 6, 30);
        assertMoments(
                DwellDistribution.createDiscrete(new int[] {9, 1, 9, 4}, new double[] {0.125, 0.75, 0.125, 0}), 3, 12);
    }

    @Test
    void matchesMomentsOfRoundedDistributions() {
        double roundingVariance = 1.0 / 12;
        assertMoments(DwellDistribution.createGamma(4, 5), 20, 100 + roundingVariance);
        assertMoments(DwellDistribution.createNormal(12, 2), 12, 4 + roundingVariance);
        double mean = Math.exp(3 + 0.125);
        assertMoments(
                DwellDistribution.createRounded(ContinuousDistribution.createLogNormal(3, 0.5)),
                mean,
                mean * mean * Math.expm1(0.25) + roundingVariance);
    }

    @Test
    void samplesBeyondTheTable() {
        assertMoments(DwellDistribution.createGeometric(86_400), 86_400, 86_400.0 * 86_399);
        assertEquals(Integer.MAX_VALUE, DwellDistribution.createGeometric(2e9).sampleTicks(-1));
        assertEquals(
                Integer.MAX_VALUE,
                DwellDistribution.createUniform(Integer.MAX_VALUE, Integer.MAX_VALUE)
                        .sampleTicks(0));
    }

    @Test
    void keepsExtremeQuantilesInRange() {
        assertEquals(4, DwellDistribution.createUniform(4, 8).sampleTicks(0));
        assertEquals(8, DwellDistribution.createUniform(4, 8).sampleTicks(-1));
        assertEquals(1, DwellDistribution.createUniform(0, 0).sampleTicks(-1));
        assertEquals(1, DwellDistribution.createNormal(1, 5).sampleTicks(0));
    }

    /** Integrates over a regular grid of quantiles, and checks that samples do not decrease along it. */
    private static void assertMoments(DwellDistribution distribution, double expectedMean, double expectedVariance) {
        int[] samples = LongStream.range(0, 1 << GRID_BITS)
                .mapToInt(index -> distribution.sampleTicks((2 * index + 1) << (Long.SIZE - 1 - GRID_BITS)))
                .toArray();
        assertArrayEquals(Arrays.stream(samples).sorted().toArray(), samples);
        double mean = Arrays.stream(samples).average().orElseThrow();
        double variance = Arrays.stream(samples)
                .mapToDouble(ticks -> (ticks - mean) * (ticks - mean))
                .average()
                .orElseThrow();
        assertEquals(expectedMean, mean, 1e-4 * expectedMean);
        assertEquals(expectedVariance, variance, 1e-3 * expectedVariance);
    }
}
