package io.tickgraph.engine.memory;

/** One integer, initially zero, whose checksum is its negation. */
public final class CheckedLong implements CheckedState {
    private long value;
    private long negatedValue;

    public long get() {
        return value;
    }

    public void set(long newValue) {
        add(newValue - value);
    }

    public void add(long delta) {
        value += delta;
        negatedValue -= delta;
    }

    @Override
    public boolean isIntact() {
        return value == -negatedValue;
    }

    @Override
    public void flipBit(long bitIndex) {
        value ^= 1L << bitIndex;
    }
}
