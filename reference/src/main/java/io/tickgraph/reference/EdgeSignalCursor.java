package io.tickgraph.reference;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.WakeFunction;

/** The argument of an edge function: it reads {@code payload} and writes {@code words}. */
final class EdgeSignalCursor extends EdgeCursor implements EdgeSignal {
    private final TickView sendingTick;
    private final SignalType type;
    private final long[] payload;
    private final long[] words;
    private final int defaultWakeUnits;
    private int wakeUnits;

    EdgeSignalCursor(GraphCursor source, TickView sendingTick, SignalType type, long[] payload) {
        super(source, sendingTick);
        this.sendingTick = sendingTick;
        this.type = type;
        this.payload = payload;
        words = new long[type.wordCount()];
        RandomWake randomWake = type.randomWake();
        defaultWakeUnits = randomWake == null ? 0 : RandomWake.convertToUnits(randomWake.probability());
    }

    /** Returns whether the signal of the selected edge is delivered, with {@link #getWords}. */
    boolean applyFunction(EdgeFunction function) {
        for (int index = 0; index < words.length; index++) {
            words[index] =
                    type.combined() ? type.combiners().get(index).reduction().getIdentity() : 0;
        }
        wakeUnits = defaultWakeUnits;
        try {
            return function.apply(this);
        } catch (Throwable cause) {
            throw ModelFailureException.wrapFailure(getTick(), getSourceId(), cause);
        }
    }

    /** Returns the wake probability, in units, of the selected edge's signal after it has failed. */
    int computeFailedWakeUnits(WakeFunction function) {
        try {
            return RandomWake.convertToUnits(function.computeProbability(this, payload.length == 0 ? 0 : payload[0]));
        } catch (Throwable _) {
            return RandomWake.UNIT_COUNT;
        }
    }

    long[] getWords() {
        return words;
    }

    int getWakeUnits() {
        return wakeUnits;
    }

    @Override
    public void setWakeProbability(double probability) {
        wakeUnits = RandomWake.convertToUnits(probability);
    }

    @Override
    public long getPayload(int wordIndex) {
        return payload[wordIndex];
    }

    @Override
    public void setWord(int wordIndex, long value) {
        if (type.combined()) {
            type.combiners().get(wordIndex).checkWord(value);
        }
        words[wordIndex] = value;
    }

    @Override
    public int getTick() {
        return sendingTick.getTick();
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return sendingTick.isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return sendingTick.getAggregate(aggregate);
    }
}
