package io.tickgraph.simulation;

import io.tickgraph.protocol.ProtocolSettings;
import java.util.random.RandomGenerator;

/** Draws {@link ProtocolSettings} in which each duration lies between half and twice its default. */
final class RandomSettings {
    private RandomSettings() {}

    static ProtocolSettings drawSettings(RandomGenerator random) {
        return ProtocolSettings.DEFAULTS.scaleDurations(_ -> StrictMath.pow(2, random.nextDouble(-1, 1)));
    }
}
