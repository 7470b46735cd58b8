package io.tickgraph.engine.signal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.NativeArena;
import org.junit.jupiter.api.Test;

final class ParityArrayTest {
    @Test
    void detectsTwoFlipsInOneElement() {
        try (var arena = new NativeArena()) {
            var array = new ParityArray(1, arena);
            array.allocateElements();
            for (int value : new int[] {0, 5, 0x55555555, Integer.MAX_VALUE}) {
                for (int first = 0; first < Long.SIZE; first++) {
                    for (int second = 0; second <= first; second++) {
                        array.set(0, value);
                        assertEquals(value, array.get(0));
                        array.flipBit(first);
                        if (second < first) {
                            array.flipBit(second);
                        }
                        assertThrows(CorruptStateException.class, () -> array.get(0), first + " and " + second);
                    }
                }
            }
        }
    }
}
