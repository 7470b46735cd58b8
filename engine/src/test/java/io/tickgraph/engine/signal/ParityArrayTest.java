package io.tickgraph.engine.signal;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.NativeArena;
import org.junit.jupiter.api.Test;

final class ParityArrayTest {
    /** Expected to fail: see journal/bug-k3-cancelling-flips.md. */
    @Test
    void detectsTwoFlipsInOneElement() {
        try (var arena = new NativeArena()) {
            var array = new ParityArray(1, arena);
            array.allocateElements();
            array.set(0, 5);
            array.flipBit(0);
            array.flipBit(1);

            expectFailure(
                    AssertionError.class,
                    "nothing was thrown",
                    () -> assertThrows(CorruptStateException.class, () -> array.get(0)));
        }
    }
}
