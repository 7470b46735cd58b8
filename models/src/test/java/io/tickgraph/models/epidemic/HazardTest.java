package io.tickgraph.models.epidemic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HazardTest {
    @ParameterizedTest
    @CsvSource({"0.02, 1", "0.02, 30", "0.5, 3", "0.99, 1", "1e-10, 1", "1e-9, 5000000"})
    void matchesProbabilityOfIndependentSignals(double probability, int signalCount) {
        long hazard = Hazard.multiplySaturating(Hazard.quantizeRate(Hazard.convertToRate(probability)), signalCount);
        double expected = -Math.expm1(signalCount * Math.log1p(-probability));
        assertTrue(Hazard.causesEvent(hazard, convertToBits(expected * (1 - 1e-6))));
        assertFalse(Hazard.causesEvent(hazard, convertToBits(expected * (1 + 1e-6))));
    }

    @Test
    void keepsProbabilitiesZeroAndOneExact() {
        assertFalse(Hazard.causesEvent(Hazard.quantizeRate(Hazard.convertToRate(0)), 0));
        assertTrue(Hazard.causesEvent(Hazard.quantizeRate(Hazard.convertToRate(1e-300)), 0));
        assertTrue(Hazard.causesEvent(Hazard.quantizeRate(Hazard.convertToRate(1)), -1));
    }

    @Test
    void multipliesLikeRepeatedAddition() {
        for (long hazard : new long[] {1, Hazard.quantizeRate(0.3), Hazard.CERTAIN}) {
            long sum = 0;
            for (int count = 1; count <= 2000; count++) {
                sum = Hazard.addSaturating(sum, hazard);
                assertEquals(sum, Hazard.multiplySaturating(hazard, count));
            }
        }
    }

    private static long convertToBits(double quantile) {
        return (long) (quantile * 0x1p63) << 1;
    }
}
