package io.tickgraph.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;

/** Marks the test of an open bug as expected to fail. The root POM compiles this class with every module's tests. */
public final class ExpectedFailure {
    private ExpectedFailure() {}

    /**
     * Executes {@code check}, which asserts the correct behaviour, and fails unless it throws a {@code failureType}
     * whose message contains {@code messagePart}. Keep the set-up outside {@code check}, so that its failures count.
     */
    public static void expectFailure(Class<? extends Throwable> failureType, String messagePart, Executable check) {
        Throwable failure = assertThrows(
                failureType,
                check,
                "If the bug is fixed, remove expectFailure and the entry under \"Known issues\" in README.md");
        if (!String.valueOf(failure.getMessage()).contains(messagePart)) {
            throw new AssertionError("The failure's message lacks messagePart=\"" + messagePart + "\"", failure);
        }
    }
}
