package io.tickgraph.results;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.RowTable;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.scenario.OutputSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Collects the output of one tick. A row of a row table is the vertex id and the values; one of a counter table is the
 * group's values and the deltas. The methods of the sink throw {@link UncheckedIOException} if spilling fails.
 */
final class TickRows implements OutputSink, AutoCloseable {
    private final Set<String> requiredNames;
    private final IdDictionary ids;
    private final Path spillDirectory;
    private final long maxHeapBytes;
    private final Map<String, RowSpool> spoolsByName = new HashMap<>();
    private final Set<String> rowTableNames = new HashSet<>();
    private long heapBytes;

    // Rows arrive in long sequences of one table.
    private String currentName = "";
    private @Nullable RowSpool currentSpool;

    /** Tables other than {@code requiredNames} are dropped. Rows beyond {@code maxHeapBytes} are spilled. */
    TickRows(Set<String> requiredNames, IdDictionary ids, Path spillDirectory, long maxHeapBytes) {
        this.requiredNames = requiredNames;
        this.ids = ids;
        this.spillDirectory = spillDirectory;
        this.maxHeapBytes = maxHeapBytes;
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        if (switchTable(table.name(), 1 + values.length, ids, table.cases())) {
            rowTableNames.add(table.name());
        }
        if (currentSpool != null) {
            RowList rows = reserveRow(currentSpool);
            rows.appendValue(vertexId);
            rows.appendValues(values, 0, values.length);
        }
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        appendGroupRow(table, groupValues, deltas, false);
    }

    @Override
    public void acceptGroup(int tick, CounterTable table, long[] groupValues) {
        appendGroupRow(table, groupValues, new long[table.counters().size()], true);
    }

    /** The row's last value is 1 for a registration, and otherwise 0. */
    private void appendGroupRow(CounterTable table, long[] groupValues, long[] deltas, boolean isRegistration) {
        switchTable(table.name(), groupValues.length + deltas.length + 1, IdDictionary.EMPTY, null);
        if (currentSpool != null) {
            RowList rows = reserveRow(currentSpool);
            rows.appendValues(groupValues, 0, groupValues.length);
            rows.appendValues(deltas, 0, deltas.length);
            rows.appendValues(new long[] {isRegistration ? 1 : 0}, 0, 1);
        }
    }

    /** Puts the rows of row tables in the order of their files. No row may follow. */
    void sortRows() throws IOException {
        for (var entry : spoolsByName.entrySet()) {
            entry.getValue().finishRows(rowTableNames.contains(entry.getKey()));
        }
    }

    /** Returns null if the table {@code name} has no rows. */
    @Nullable
    RowSpool findRows(String name) {
        return spoolsByName.get(name);
    }

    /** Returns the heap that all rows would need without spilling. */
    long estimateHeapBytes() {
        return spoolsByName.values().stream()
                .mapToLong(spool -> spool.getRowCount() * spool.estimateRowBytes())
                .sum();
    }

    /** Returns the size of the temporary files if all rows are spilled. */
    long computeSpillBytes() {
        return spoolsByName.values().stream()
                .mapToLong(RowSpool::computeSpillBytes)
                .sum();
    }

    boolean isSpilled() {
        return spoolsByName.values().stream().anyMatch(RowSpool::isSpilled);
    }

    /** Deletes the spilled rows. Those on the heap remain readable. */
    @Override
    public void close() throws IOException {
        IOConsumer.forAll(RowSpool::close, spoolsByName.values());
    }

    /** Returns the list that takes the next row of {@code spool}. */
    private RowList reserveRow(RowSpool spool) {
        if (heapBytes >= maxHeapBytes) {
            Uncheck.run(() -> IOConsumer.forEach(spoolsByName.values(), RowSpool::spillRows));
            heapBytes = 0;
        }
        heapBytes += spool.estimateRowBytes();
        return spool.getBuffer();
    }

    /** Returns false if {@code name} is already the current table. */
    private boolean switchTable(String name, int rowLength, IdDictionary keyIds, @Nullable CaseDefinition cases) {
        if (name.equals(currentName)) {
            return false;
        }
        currentName = name;
        currentSpool = requiredNames.contains(name)
                ? spoolsByName.computeIfAbsent(
                        name, _ -> new RowSpool(spillDirectory, rowLength, keyIds, cases, maxHeapBytes))
                : null;
        return true;
    }
}
