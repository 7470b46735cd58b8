package io.tickgraph.engine.results;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.scenario.OutputFormat;
import io.tickgraph.engine.scenario.OutputSink;
import io.tickgraph.graph.IdDictionary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes a model's output tables. The files depend on neither the order in which output arrives nor its sharding.
 * Tables are matched by name, so that a fork's files can include the output of each ancestor that
 * {@link io.tickgraph.api.ModelDefinition#checkTablesOf} accepts. Not thread-safe.
 */
public final class OutputTables implements OutputSink, AutoCloseable {
    private final Path outputDirectory;
    private final List<OutputFormat> formats;
    private Predicate<String> isSelected = _ -> true;
    private final Map<String, RowResultTable> rowTables = new HashMap<>();
    private final Map<String, CounterResultTable> counterTables = new HashMap<>();
    private @Nullable ScratchDatabase database;
    private DateColumn dates = DateColumn.NONE;
    private boolean hasCompleteTransitions = true;

    public OutputTables(Path outputDirectory, ResultSchema schema, List<OutputFormat> formats, IdDictionary ids)
            throws IOException {
        this(outputDirectory, schema.rowTables(), schema.counterTables(), formats, ids);
        dates = new DateColumn(schema.calendar());
    }

    OutputTables(
            Path outputDirectory,
            List<RowTable> rowDeclarations,
            List<CounterTable> counterDeclarations,
            List<OutputFormat> formats,
            IdDictionary ids)
            throws IOException {
        this.outputDirectory = outputDirectory;
        this.formats = formats;
        try {
            for (RowTable table : rowDeclarations) {
                rowTables.put(table.name(), new RowResultTable(getDatabase(), table, ids));
            }
            for (CounterTable table : counterDeclarations) {
                counterTables.put(table.name(), new CounterResultTable(getDatabase(), table));
            }
        } catch (SQLException exception) {
            close();
            throw ScratchDatabase.convertException(exception);
        }
    }

    /** Restricts the output to the table {@code name}. Call it after {@link #addAncestor} and before the first row. */
    public void selectTable(String name) {
        var names = new TreeSet<>(rowTables.keySet());
        names.addAll(counterTables.keySet());
        if (findReproductionSource() != null) {
            names.add(ReproductionTable.NAME);
        }
        if (!names.contains(name)) {
            throw new InvalidInputException("The run has no table '" + name + "'; its output tables are "
                    + names.stream().map(other -> "'" + other + "'").toList());
        }
        isSelected = name::equals;
        counterTables.keySet().removeIf(isSelected.negate());
        if (!name.equals(ReproductionTable.NAME)) {
            rowTables.keySet().removeIf(isSelected.negate());
        }
    }

    /** Declares an ancestor of a fork. Rt is written only if every ancestor recorded the transition list. */
    public void addAncestor(ResultSchema ancestor) {
        hasCompleteTransitions &=
                ancestor.rowTables().stream().anyMatch(table -> table.name().equals(ReproductionTable.SOURCE_NAME));
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        RowResultTable target = rowTables.get(table.name());
        if (target == null) {
            return;
        }

        try {
            target.addRow(tick, vertexId, values);
        } catch (SQLException exception) {
            throw new UncheckedIOException(ScratchDatabase.convertException(exception));
        }
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        CounterResultTable target = counterTables.get(table.name());
        if (target == null) {
            return;
        }

        try {
            target.addDeltas(tick, groupValues, deltas);
        } catch (SQLException exception) {
            throw new UncheckedIOException(ScratchDatabase.convertException(exception));
        }
    }

    /** Returns the names of all files that the tables of {@code schema} can have. */
    public static Set<String> listFileNames(ResultSchema schema, List<OutputFormat> formats) {
        var tableNames = new TreeSet<String>();
        schema.rowTables().forEach(table -> tableNames.add(table.name()));
        schema.counterTables().forEach(table -> tableNames.add(table.name()));
        if (tableNames.contains(ReproductionTable.SOURCE_NAME)) {
            tableNames.add(ReproductionTable.NAME);
        }
        return tableNames.stream()
                .flatMap(name -> formats.stream().map(format -> name + "." + format.getExtension()))
                .collect(Collectors.toSet());
    }

    /**
     * Writes the files for the ticks {@code 0..lastTick}, whose output must be complete, and returns their columns by
     * file name. Call it once.
     */
    public Map<String, List<TableColumn>> commitFiles(int lastTick) throws IOException {
        var tables = new TreeMap<String, ResultTable>(counterTables);
        tables.putAll(rowTables);
        RowResultTable transitions = findReproductionSource();
        if (transitions != null) {
            tables.put(ReproductionTable.NAME, new ReproductionTable(getDatabase(), transitions));
        }
        tables.keySet().removeIf(isSelected.negate());
        var columnsByFileName = new HashMap<String, List<TableColumn>>();
        try {
            for (var entry : tables.entrySet()) {
                writeTable(entry.getKey(), entry.getValue(), lastTick);
                formats.forEach(format -> columnsByFileName.put(
                        entry.getKey() + "." + format.getExtension(),
                        dates.appendColumn(entry.getValue().listColumns())));
            }
            return columnsByFileName;
        } catch (SQLException exception) {
            throw ScratchDatabase.convertException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        if (database != null) {
            database.close();
        }
    }

    /** Returns null unless Rt can be derived. */
    private @Nullable RowResultTable findReproductionSource() {
        RowResultTable transitions = rowTables.get(ReproductionTable.SOURCE_NAME);
        boolean isUsable = transitions != null
                && hasCompleteTransitions
                && transitions.getDeclaration().cases() != null;
        boolean isNameTaken =
                rowTables.containsKey(ReproductionTable.NAME) || counterTables.containsKey(ReproductionTable.NAME);
        return isUsable && !isNameTaken ? transitions : null;
    }

    private void writeTable(String name, ResultTable table, int lastTick) throws IOException, SQLException {
        try (var csvFile = new PendingFile(outputDirectory.resolve(name + ".csv"))) {
            table.writeCsv(csvFile.getPartialPath(), lastTick, dates);
            if (formats.contains(OutputFormat.PARQUET)) {
                Path parquetFile = outputDirectory.resolve(name + ".parquet");
                getDatabase()
                        .convertToParquet(
                                csvFile.getPartialPath(), dates.appendColumn(table.listColumns()), parquetFile);
            }
            if (formats.contains(OutputFormat.CSV)) {
                csvFile.commitFile();
            }
        }
    }

    /** Opens the database on first use, so that a model without tables does not load DuckDB's native library. */
    private ScratchDatabase getDatabase() throws IOException {
        if (database == null) {
            database = new ScratchDatabase(outputDirectory);
        }
        return database;
    }
}
