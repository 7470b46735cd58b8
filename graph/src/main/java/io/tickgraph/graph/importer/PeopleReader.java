package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.PartitionedTable;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Reads a people table: one row per vertex, with its id and its attributes. */
final class PeopleReader {
    private final ImportContext context;
    private final ImportOptions options;
    private final List<Table> tables;

    /** The normalized column names of the first part. All column indexes refer to this list. */
    private final List<String> columnNames;

    /** For each part, the index in it of each column of the first part. */
    private final List<int[]> columnsByPart;

    private final int idColumn;

    /** Ascending by name, so that the graph does not depend on the order of the columns. */
    private final int[] attributeColumns;

    private final List<AttributeColumn> attributes;
    private final RecordStore store;
    private int unlistedCount;

    /** Reads the headers and checks the options against them. */
    PeopleReader(List<Path> files, ImportFormat format, ImportContext context) throws IOException {
        this.context = context;
        options = context.options();
        tables = new ArrayList<>(new TableOpener(context).openPeopleTables(files));
        checkInput(!tables.isEmpty(), "%s is empty: it has neither a header nor a person.", files.getFirst());
        Table first = tables.getFirst();
        TableOpener.checkNoPandasHeader(first, "Give the file a header with column names.");
        columnNames = readColumnNames(
                first, format == ImportFormat.SOCIOPATTERNS ? SocioPatternsReader.METADATA_COLUMNS : List.of());
        idColumn = findIdColumn(first, options);
        columnsByPart = tables.stream().map(this::mapColumns).toList();
        for (int part = 0; part < tables.size(); part++) {
            if (columnsByPart.get(part)[idColumn] > 0) {
                tables.set(part, tables.get(part).withoutIdsInFirstColumn());
            }
        }
        List<Integer> selected = resolveColumns(options.attributeColumns, "--attributes");
        List<Integer> categorical = resolveColumns(options.categoricalColumns, "--categorical");
        int partitionColumn = findPartitionColumn();
        checkInput(
                partitionColumn != idColumn,
                "--partition-by names the id column of %s, expected an attribute.",
                first.getFile());
        attributeColumns = IntStream.range(0, columnNames.size())
                .filter(column -> column != idColumn)
                .filter(column -> column == partitionColumn
                        || (selected.isEmpty() ? isImportedByDefault(column) : selected.contains(column)))
                .boxed()
                .sorted(Comparator.comparing(columnNames::get))
                .mapToInt(Integer::intValue)
                .toArray();
        attributes = Arrays.stream(attributeColumns)
                .mapToObj(column -> new AttributeColumn(
                        columnNames.get(column),
                        AttributeColumn.Owner.PERSON,
                        categorical.contains(column) || hasStringType(column),
                        options))
                .toList();
        store = new RecordStore(context.spillDirectory(), 1 + attributes.size());
        List<String> ignoredNames = IntStream.range(0, columnNames.size())
                .filter(column ->
                        column != idColumn && Arrays.stream(attributeColumns).noneMatch(used -> used == column))
                .mapToObj(columnNames::get)
                .toList();
        if (!ignoredNames.isEmpty()) {
            context.notes()
                    .add("Ignored columns of the people: " + ColumnRole.quoteNames(ignoredNames)
                            + ". To import one, list it in --attributes.");
        }
    }

    private static int findIdColumn(Table table, ImportOptions options) {
        int namedIdColumn = ColumnRole.ID.findColumn(table, options.idColumn);
        if (namedIdColumn < 0) {
            table.checkIndexIsStored();
        }
        checkInput(
                namedIdColumn >= 0 || !table.hasHeader() || table.getStoredColumnCount() == 1,
                "%s: cannot tell which column holds the id. Set --id-column. %s",
                table.getFile(),
                ColumnRole.describeColumns(table));
        return Math.max(0, namedIdColumn);
    }

    /**
     * Excludes the unnamed first column, in which R and pandas write row numbers, and a directory such as {@code run=3}
     * that merely encloses all given paths.
     */
    private boolean isImportedByDefault(int column) {
        Table first = tables.getFirst();
        String name = first.getColumnName(column);
        if (column < first.getStoredColumnCount()) {
            return column > 0 || !first.hasHeader() || !name.isEmpty();
        }
        // Without --people, this is the vertex list beside a Graphalytics edge file.
        return !options.peoplePaths.isEmpty()
                && !PartitionedTable.isEnclosingColumn(first, column, options.peoplePaths);
    }

    private boolean hasStringType(int column) {
        return IntStream.range(0, tables.size())
                .anyMatch(part -> tables.get(part).getColumnType(columnsByPart.get(part)[column]) == ColumnType.STRING);
    }

    private static List<String> readColumnNames(Table table, List<String> defaultNames) {
        Set<String> names = new LinkedHashSet<>();
        for (int column = 0; column < table.getColumnCount(); column++) {
            String name = AttributeColumn.deriveName(table, column, defaultNames);
            checkInput(
                    names.add(name),
                    "%s: several columns are named %s.",
                    table.getFile(),
                    Row.quoteText(table.getColumnName(column).isEmpty() ? name : table.getColumnName(column)));
        }
        return List.copyOf(names);
    }

    private List<Integer> resolveColumns(List<String> selections, String optionName) {
        return selections.stream()
                .map(selection -> ColumnRole.resolveColumn(tables.getFirst(), columnNames, selection, optionName))
                .toList();
    }

    private int findPartitionColumn() {
        return options.partitionColumn == null
                ? -1
                : resolveColumns(List.of(options.partitionColumn), "--partition-by")
                        .getFirst();
    }

    /** Returns the attribute name of the {@code --partition-by} column, which must be set. */
    String getPartitionAttributeName() {
        return columnNames.get(findPartitionColumn());
    }

    /** Returns the index in {@code table} of each column of the first part. */
    private int[] mapColumns(Table table) {
        List<String> names = readColumnNames(table, columnNames);
        ColumnRole.checkPartColumns(new HashSet<>(names).equals(new HashSet<>(columnNames)), table, tables.getFirst());
        return columnNames.stream().mapToInt(names::indexOf).toArray();
    }

    private IdColumn getIdColumn(int part) {
        return IdColumn.of(tables.get(part), columnsByPart.get(part)[idColumn], "the id");
    }

    void readPeople() throws IOException {
        TableScanner.scanRows(tables, part -> {
            IdColumn ids = getIdColumn(part);
            return row -> {
                context.idParser().parseId(row, ids);
                for (int attribute = 0; attribute < attributeColumns.length; attribute++) {
                    int column = columnsByPart.get(part)[attributeColumns[attribute]];
                    attributes
                            .get(attribute)
                            .inspectField(row, column, tables.get(part).getValueType(column));
                }
            };
        });
        attributes.forEach(AttributeColumn::inferType);
        TableScanner.scanRows(tables, part -> {
            IdColumn ids = getIdColumn(part);
            var sink = new RecordSink(context, store);
            return sink.createHandler(row -> {
                sink.startPerson(context.idParser().parseId(row, ids));
                for (int attribute = 0; attribute < attributeColumns.length; attribute++) {
                    int column = columnsByPart.get(part)[attributeColumns[attribute]];
                    sink.addValue(attributes
                            .get(attribute)
                            .encodeField(row, column, tables.get(part).getColumnType(column)));
                }
            });
        });
        checkInput(
                store.countRecords() > 0,
                "%s has a header but no people.",
                tables.getFirst().getFile());
    }

    /** Checks that no id has two rows, and adds a record of missing values for each vertex that has none. */
    AttributeRecords finishRecords(VertexIndex.Numbering numbering) throws IOException {
        var listedIndexes = new BitSet();
        var duplicateId = new AtomicLong(-1);
        store.readSegments(words -> {
            synchronized (listedIndexes) {
                for (int offset = 0; offset < words.length; offset += store.getWidth()) {
                    int index = (int) words[offset];
                    if (listedIndexes.get(index)) {
                        duplicateId.accumulateAndGet(numbering.getId(index), Math::max);
                    }
                    listedIndexes.set(index);
                }
            }
        });
        if (duplicateId.get() >= 0) {
            throw createDuplicateError(duplicateId.get());
        }
        listedIndexes.flip(0, numbering.ids().length);
        if (!listedIndexes.isEmpty()) {
            addUnlistedPeople(listedIndexes, numbering);
        }
        var records = new AttributeRecords(store);
        attributes.forEach(attribute -> attribute.declareAttribute(records));
        return records;
    }

    /** Rejects a table that lists no endpoint of any edge. Call it after {@link #finishRecords}. */
    void checkSharesIdsWithEdges(int[] degrees) {
        checkInput(
                unlistedCount == 0
                        || Arrays.stream(degrees).filter(degree -> degree > 0).count() > unlistedCount,
                "%s has none of the ids in the edges. Check --id-column, and that both files write the ids alike.",
                tables.getFirst().getFile());
    }

    /** Scans the table again, because records do not store line numbers. */
    private InvalidInputException createDuplicateError(long id) throws IOException {
        var rows = new TreeSet<>(Comparator.comparing(Row::positionPrefix).thenComparingLong(Row::position));
        TableScanner.scanRows(tables, part -> {
            IdColumn ids = getIdColumn(part);
            return row -> {
                if (context.idParser().parseId(row, ids).number() == id) {
                    synchronized (rows) {
                        rows.add(row);
                        if (rows.size() > 2) {
                            rows.removeLast();
                        }
                    }
                }
            };
        });
        return rows.last()
                .createError("duplicate id " + context.idSpellings().describeId(id) + ", first listed in "
                        + rows.first().positionPrefix() + rows.first().position() + ".");
    }

    private void addUnlistedPeople(BitSet indexes, VertexIndex.Numbering numbering) throws IOException {
        String description = "%s has no row for %s of the ids in the edges, such as %s."
                .formatted(
                        InputFiles.getFileName(tables.getFirst().getFile()),
                        indexes.cardinality(),
                        context.idSpellings()
                                .describeId(indexes.stream()
                                        .mapToLong(numbering::getId)
                                        .min()
                                        .orElseThrow()));
        checkInput(
                !context.idParser().separatesSpellings(),
                "%s If spellings such as 007 and 7 are one person, set --ids integer; otherwise set --ids text.",
                description);
        unlistedCount = indexes.cardinality();
        for (AttributeColumn attribute : attributes) {
            checkInput(
                    attribute.acceptsMissingValue(),
                    "%s Add the rows, or set --missing-value to the number that replaces their %s.",
                    description,
                    Row.quoteText(attribute.getName()));
        }
        context.notes().add(description + " Their attributes are missing values.");
        long[] values = attributes.stream()
                .mapToLong(AttributeColumn::encodeMissingValue)
                .toArray();
        var words = new LongArrayList();
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            if (words.size() >= RecordSink.SEGMENT_WORD_COUNT) {
                store.addSegment(words);
                words.clear();
            }
            words.add(index);
            words.addElements(words.size(), values);
        }
        store.addSegment(words);
    }
}
