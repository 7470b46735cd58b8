package io.tickgraph.testing;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    void acceptsOnlyTheExpectedFailure() {
        expectFailure(NumberFormatException.class, "seven", () -> Integer.parseInt("seven"));

        assertThrows(
                AssertionError.class,
                () -> expectFailure(NumberFormatException.class, "seven", () -> Integer.parseInt("7")));
        assertThrows(
                AssertionError.class,
                () -> expectFailure(NumberFormatException.class, "seven", () -> Integer.parseInt("eight")));
        assertThrows(
                AssertionError.class,
                () -> expectFailure(IllegalStateException.class, "seven", () -> Integer.parseInt("seven")));
    }
}
