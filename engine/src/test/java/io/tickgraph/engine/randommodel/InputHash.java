package io.tickgraph.engine.randommodel;

import io.tickgraph.api.Hashing;
import java.util.SplittableRandom;

/** An order-dependent hash of the values that one call of the model has read. */
final class InputHash {
    private long value;

    InputHash addLong(long input) {
        value = Hashing.mix64(value + Hashing.GAMMA + input);
        return this;
    }

    InputHash addDouble(double input) {
        return addLong(Double.doubleToLongBits(input));
    }

    InputHash addBoolean(boolean input) {
        return addLong(input ? 1 : 0);
    }

    long getValue() {
        return value;
    }

    SplittableRandom createRandom() {
        return new SplittableRandom(value);
    }
}
