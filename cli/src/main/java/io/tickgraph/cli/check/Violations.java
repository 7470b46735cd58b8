package io.tickgraph.cli.check;

import io.tickgraph.cli.console.TextTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the violations of each promise and keeps the first few. */
final class Violations {
    private static final int MAX_EXAMPLES_PER_PROMISE = 10;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<Violation> examples = new ArrayList<>();
    private final Consumer<Violation> listener;

    record Violation(Promise promise, String message) {}

    Violations(Consumer<Violation> listener) {
        this.listener = listener;
        Arrays.stream(Promise.values()).forEach(promise -> counts.put(promise, 0L));
    }

    void addViolation(Promise promise, Operation operation, String message) {
        if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
            var violation =
                    new Violation(promise, TextTable.sanitizeText(operation.describeRequest() + ": " + message));
            examples.add(violation);
            listener.accept(violation);
        }
    }

    Map<Promise, Long> getCounts() {
        return new EnumMap<>(counts);
    }

    List<Violation> getExamples() {
        return List.copyOf(examples);
    }
}
