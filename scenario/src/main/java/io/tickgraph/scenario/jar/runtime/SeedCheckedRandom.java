package io.tickgraph.scenario.jar.runtime;

import java.util.Random;

/** Replaces {@link Random}. Libraries construct unseeded generators that they never use, so only a draw is refused. */
public class SeedCheckedRandom extends Random {
    public static final String ADVICE = "Draw from a RandomStream, or seed the generator from one.";

    private static final long serialVersionUID = 1L;

    private boolean isSeeded;

    public SeedCheckedRandom() {
        super(0);
        isSeeded = false; // The superclass's constructor has called setSeed.
    }

    public SeedCheckedRandom(long seed) {
        super(seed);
        isSeeded = true;
    }

    @Override
    public synchronized void setSeed(long seed) {
        super.setSeed(seed);
        isSeeded = true;
    }

    @Override
    protected int next(int bitCount) {
        if (!isSeeded) {
            throw new NondeterminismError("A draw from new java.util.Random() without a seed", ADVICE);
        }
        return super.next(bitCount);
    }
}
