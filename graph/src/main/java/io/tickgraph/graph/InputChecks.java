package io.tickgraph.graph;

import io.tickgraph.api.InvalidInputException;
import java.util.Locale;

/** Precondition checks on user input, which throw {@link InvalidInputException}. */
public final class InputChecks {
    private InputChecks() {}

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
    public static void checkInput(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new InvalidInputException(String.format(Locale.ROOT, format, arguments));
        }
    }

    /** Requires {@code minimum <= value <= maximum}. Allocates nothing on success. */
    public static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new InvalidInputException(name + " is " + value + ", expected "
                    + (minimum == maximum ? Long.toString(minimum) : minimum + ".." + maximum));
        }
    }

    public static void checkAtLeast(String name, long value, long minimum) {
        checkInput(value >= minimum, "%s is %d, expected at least %d", name, value, minimum);
    }

    static void checkEqual(String name, long value, long expected) {
        checkRange(name, value, expected, expected);
    }
}
