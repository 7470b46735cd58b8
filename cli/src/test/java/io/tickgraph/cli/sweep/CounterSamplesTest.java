package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class CounterSamplesTest {
    @Test
    void pairsReplicatesBeforeItSummarizes() {
        CounterSamples baseline = createSamples(new double[][] {{1, 100}, {1, 300}, {1, 200}});
        CounterSummary summary =
                createSamples(new double[][] {{1, 99}, {1, 297}, {1, 198}}).computeSummary(baseline);

        assertArrayEquals(
                new double[] {108.9, 148.5, 198, 247.5, 287.1}, summary.curve().get(1), 1e-9);
        assertArrayEquals(
                new double[] {-2.9, -2.5, -2, -1.5, -1.1},
                summary.differenceCurve().get(1),
                1e-9);
        CounterSummary.OutcomeSummary total = summary.outcomes().getFirst();
        assertEquals(199, total.mean());
        // The differences have standard deviation 1, and the 97.5% quantile of t with 2 degrees of freedom is 4.3027.
        assertEquals(
                -2 - 4.3027 / Math.sqrt(3), total.difference().orElseThrow().low(), 1e-4);
    }

    @Test
    void findsTheFirstPeakOfANegativeCounter() {
        CounterSummary summary =
                createSamples(new double[][] {{-5, -2, -2, -3}}).computeSummary(null);

        assertEquals(-2, summary.outcomes().get(1).mean());
        assertEquals(1, summary.outcomes().get(2).mean());
    }

    @Test
    void omitsReplicatesWithoutEventFromPeakTick() {
        CounterSamples baseline = createSamples(new double[][] {{0, 1, 0}, {0, 1, 0}, {0, 0, 0}});
        CounterSummary.OutcomeSummary peakTick = createSamples(new double[][] {{0, 0, 1}, {0, 0, 0}, {0, 0, 1}})
                .computeSummary(baseline)
                .outcomes()
                .get(2);

        assertEquals(2, peakTick.mean());
        assertArrayEquals(new double[] {2, 2, 2, 2, 2}, peakTick.quantiles());
        assertEquals(1, peakTick.difference().orElseThrow().mean());
        assertEquals(
                Double.NaN,
                createSamples(new double[][] {{0, 0}})
                        .computeSummary(null)
                        .outcomes()
                        .get(2)
                        .mean());
    }

    @Test
    void givesNoIntervalForOneReplicate() {
        assertTrue(Double.isNaN(Statistics.estimateMean(new double[] {3}).low()));
    }

    private static CounterSamples createSamples(double[][] valuesByReplicate) {
        var samples = new CounterSamples(false, valuesByReplicate.length, valuesByReplicate.length, new int[] {0, 1});
        for (int replicate = 0; replicate < valuesByReplicate.length; replicate++) {
            for (int tick = 0; tick < valuesByReplicate[replicate].length; tick++) {
                samples.addValue(replicate, tick, valuesByReplicate[replicate][tick]);
            }
        }
        return samples;
    }
}
