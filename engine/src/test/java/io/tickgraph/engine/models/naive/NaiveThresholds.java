package io.tickgraph.engine.models.naive;

import java.util.Arrays;

/** The thresholds of docs/transmission-methods.md. It computes all of a window, without regard to any hazard. */
record NaiveThresholds(Draws draws) {
    double computeThreshold(Person sender, int stateIndex, int edgeIndex, int tick) {
        int window = (tick - sender.entryTick) / 32;
        int firstTick = sender.entryTick + 32 * window;
        double[] thresholds = new double[sender.exitTick < 0 ? 32 : Math.min(32, sender.exitTick - firstTick)];
        long key = Draws.mixKey(draws.drawForEpisode("attempt", sender, stateIndex, tick), window);
        long edgeKey = Draws.mixKey(key, edgeIndex);
        Arrays.setAll(thresholds, offset -> 0.25 - Math.log(1 - Draws.toUniform(Draws.mixKey(edgeKey, -1 - offset))));
        long leadingByte = (Draws.mixKey(key, -1 - edgeIndex / 8) >>> (8 * (edgeIndex % 8))) & 0xFF;
        double product = 1 - Draws.toUniform((leadingByte << 56) | (edgeKey >>> 8));
        for (int index = 1; -Math.log(product) / thresholds.length < 0.25; index++) {
            long bits = Draws.mixKey(edgeKey, index);
            int offset = (int) (((bits & 0xFFFFFFFFL) * thresholds.length) >>> 32);
            thresholds[offset] = Math.min(thresholds[offset], -Math.log(product) / thresholds.length);
            product *= 1 - ((double) (bits >>> 32) + 0.5) / 0x1p32;
        }
        return thresholds[tick - firstTick];
    }
}
