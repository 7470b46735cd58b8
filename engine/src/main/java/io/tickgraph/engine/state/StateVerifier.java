package io.tickgraph.engine.state;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import java.util.ArrayList;
import java.util.List;

/** The registry of everything that a shard's executor keeps between ticks. */
final class StateVerifier {
    private final int shard;
    private final List<Part> parts = new ArrayList<>();

    private record Part(String name, CheckedState state) {}

    StateVerifier(int shard) {
        this.shard = shard;
    }

    void addPart(String name, CheckedState state) {
        parts.add(new Part(name, state));
    }

    void verifyParts() {
        for (Part part : parts) {
            if (!part.state.isIntact()) {
                throw new CorruptStateException(shard, part.name);
            }
        }
    }

    /** The high 32 bits of {@code bitIndex} select a part, and the low 32 bits a bit in it. */
    void flipBit(long bitIndex) {
        parts.get(Math.floorMod(bitIndex >> Integer.SIZE, parts.size())).state.flipBit(Integer.toUnsignedLong((int)
                bitIndex));
    }
}
