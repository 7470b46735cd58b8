package io.tickgraph.scenario;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import java.util.List;
import java.util.stream.Stream;

/** Checks that the results of a fork can include those of the ancestors before its parent. */
public final class AncestorChecks {
    private AncestorChecks() {}

    /** Returns false if {@code fork} has only tables and counters of {@code parent}, which has passed the same checks. */
    public static boolean isRequired(ModelDefinition fork, ModelDefinition parent) {
        return !listTableNames(parent).containsAll(listTableNames(fork))
                || !listCounterNames(parent).containsAll(listCounterNames(fork));
    }

    /** Also refuses a table that returns, because the ticks since its removal would look like ticks without events. */
    public static void checkAncestor(ModelDefinition fork, ModelDefinition parent, ModelDefinition ancestor) {
        fork.checkTablesOf(ancestor);
        for (String name : listTableNames(ancestor)) {
            if (listTableNames(fork).contains(name) && !listTableNames(parent).contains(name)) {
                throw new InvalidInputException("A fork cannot add the output table '" + name
                        + "' again, because an earlier fork removed it and its rows would have a gap."
                        + " Fork at a tick that still had the table");
            }
        }
    }

    private static List<String> listTableNames(ModelDefinition model) {
        return Stream.concat(
                        model.rowTables().stream().map(RowTable::name),
                        model.counterTables().stream().map(CounterTable::name))
                .toList();
    }

    private static List<String> listCounterNames(ModelDefinition model) {
        return model.counters().stream().map(Counter::name).toList();
    }
}
