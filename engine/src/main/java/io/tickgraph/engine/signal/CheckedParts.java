package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import java.util.ArrayList;
import java.util.List;

/** The kept state of one signal type. It is verified only after a use, since most types are idle in most ticks. */
final class CheckedParts implements CheckedState {
    private final List<CheckedState> parts = new ArrayList<>();
    private boolean accessed;

    <T extends CheckedState> T addPart(T part) {
        parts.add(part);
        return part;
    }

    /** Must accompany every tick or capture that depends on a part other than a {@link CheckedLong}. */
    void markAccessed() {
        accessed = true;
    }

    @Override
    public boolean isIntact() {
        for (CheckedState part : parts) {
            if ((accessed || part instanceof CheckedLong) && !part.isIntact()) {
                return false;
            }
        }
        accessed = false;
        return true;
    }

    @Override
    public void flipBit(long bitIndex) {
        parts.get((int) (bitIndex % parts.size())).flipBit(bitIndex / parts.size());
    }
}
