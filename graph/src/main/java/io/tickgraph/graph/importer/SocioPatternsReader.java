package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads SocioPatterns rows {@code time i j [class_i class_j]} and sums them into one edge per pair of people, unless the edges have attributes. */
final class SocioPatternsReader {
    private static final Pattern TIME_NAME = Pattern.compile("(?i)t|ts|(date_?)?time(_?stamp|_?step)?");

    /** The column names of a SocioPatterns metadata file, which has no header. */
    static final List<String> METADATA_COLUMNS = List.of("id", "class", "gender");

    private static final List<String> CONTACT_COLUMNS = List.of("time");
    private static final Set<String> METADATA_GENDERS = Set.of("F", "M", "U", "Unknown");
    private static final int SECONDS_PER_ROW = 20;

    private record Pair(VertexId lowerId, VertexId higherId) {}

    private record Contact(Row row, long rowCount) {}

    private final ImportContext context;
    private final Map<Pair, Contact> contacts = new ConcurrentHashMap<>();
    private final Map<VertexId, Integer> classCodes = new ConcurrentHashMap<>();
    private final CategoryDictionary classes = new CategoryDictionary("class", "Remove the class columns.");
    private volatile boolean hasTargetOtherThanGender;

    SocioPatternsReader(ImportContext context) {
        this.context = context;
    }

    EdgeCollector readEdges(List<Path> files) throws IOException {
        ImportOptions options = context.options();
        checkInput(
                !options.isDirected(false),
                "%s: SocioPatterns contacts are undirected. Omit --directed.",
                files.getFirst());
        List<Table> parts = new TableOpener(context).openContactTables(files, ImportFormat.SOCIOPATTERNS);
        List<EdgeColumns> columnsByPart = parts.stream()
                .map(part -> resolveColumns(part, parts.getFirst()))
                .toList();
        List<Table> tables = EdgeColumns.applyCommentRules(parts, columnsByPart);
        var attributes = EdgeAttributeReader.inspectTables(tables, columnsByPart, CONTACT_COLUMNS, options);
        var collector = new EdgeCollector(context, false, !options.hasEdgeAttributes(), false, attributes);
        TableScanner.scanRows(tables, part -> {
            RecordSink sink = collector.createSink();
            return sink.createHandler(createParser(parts.get(part), columnsByPart.get(part), (row, pair) -> {
                if (options.hasEdgeAttributes()) {
                    collector.addEdge(sink, row, pair.lowerId(), pair.higherId(), 1, "");
                    attributes.addValues(sink, row, part);
                } else {
                    contacts.merge(
                            pair,
                            new Contact(row, 1),
                            (contact, _) -> new Contact(contact.row(), contact.rowCount() + 1));
                }
            }));
        });
        checkInput(
                (contacts.isEmpty() && collector.countEdges() == 0)
                        || hasTargetOtherThanGender
                        || options.idType != null,
                "%s: every id j is F, M, U or Unknown, as in the metadata file \"id class gender\". Import the contact file "
                        + "and give this one with --people, or set --ids text if these are ids.",
                files.getFirst());
        if (options.hasEdgeAttributes()) {
            context.notes().add("Each row is an edge without a weight, which lasts " + SECONDS_PER_ROW + " s.");
        } else {
            addSummedEdges(collector);
        }
        return collector;
    }

    private void addSummedEdges(EdgeCollector collector) {
        RecordSink sink = collector.createSink();
        contacts.forEach((pair, contact) -> collector.addEdge(
                sink,
                contact.row(),
                pair.lowerId(),
                pair.higherId(),
                (double) contact.rowCount() * SECONDS_PER_ROW,
                ""));
        sink.flushRecords();
        context.notes()
                .add(
                        "Summed "
                                + contacts.values().stream()
                                        .mapToLong(Contact::rowCount)
                                        .sum() + " rows of " + SECONDS_PER_ROW
                                + " s into one edge per pair. The weight is the duration in seconds, multiplied by --weight-scale.");
        contacts.clear();
    }

    /** Returns the people with the class that the contact rows give them, if the rows have class columns. */
    AttributeRecords collectPeople() {
        var people = new AttributeRecords(new RecordStore(context.spillDirectory(), classCodes.isEmpty() ? 1 : 2));
        if (!classCodes.isEmpty()) {
            checkInput(
                    classCodes.size() >= context.vertexIndex().getVertexCount(),
                    "Only some SocioPatterns files have class columns. Give the classes with --people.");
            var sink = new RecordSink(context, people.getStore());
            classCodes.forEach((id, code) -> {
                sink.startPerson(id);
                sink.addValue(code);
            });
            sink.flushRecords();
            people.addCategoricalAttribute(classes, context.options().similarLabels);
        }
        return people;
    }

    /** A part without a header, as {@code split} produces, has the columns that the header of the first part names. */
    private EdgeColumns resolveColumns(Table part, Table firstPart) {
        checkInput(
                part.getStoredColumnCount() >= 3,
                "%s: expected the SocioPatterns columns \"time i j\". %s",
                part.getFile(),
                ColumnRole.describeColumns(part));
        Table table = !part.hasHeader() && firstPart.hasHeader() ? firstPart : part;
        ColumnRole.checkPartColumns(part.getColumnCount() == table.getColumnCount(), part, firstPart);
        int sourceColumn = findIdColumn(table, ColumnRole.SOURCE, context.options().sourceColumn, 1);
        int targetColumn = findIdColumn(table, ColumnRole.TARGET, context.options().targetColumn, 2);
        checkInput(
                sourceColumn != targetColumn,
                "%s: --source-column and --target-column must be different columns.",
                table.getFile());
        var columns = new EdgeColumns(
                sourceColumn,
                targetColumn,
                -1,
                -1,
                EdgeAttributeReader.resolveColumns(table, CONTACT_COLUMNS, context.options()));
        columns.validateColumns(table);
        return columns;
    }

    private Consumer<Row> createParser(Table table, EdgeColumns columns, BiConsumer<Row, Pair> addContact) {
        int sourceColumn = columns.source();
        int targetColumn = columns.target();
        boolean startsWithTime = sourceColumn == 1 && targetColumn == 2;
        boolean readsClasses = startsWithTime
                && table.getStoredColumnCount() == 5
                && context.options().peoplePaths.isEmpty();
        IdColumn sourceIds = IdColumn.of(table, sourceColumn, "the id");
        IdColumn targetIds = IdColumn.of(table, targetColumn, "the id");
        return row -> {
            if (startsWithTime && !Numbers.isNumber(row.getField(0))) {
                throw row.createFieldError(0, "the time", "is not a number.");
            }
            VertexId sourceId = context.idParser().parseId(row, sourceIds);
            VertexId targetId = context.idParser().parseId(row, targetIds);
            if (!hasTargetOtherThanGender && !METADATA_GENDERS.contains(row.getField(targetColumn))) {
                hasTargetOtherThanGender = true;
            }
            addContact.accept(
                    row,
                    sourceId.number() <= targetId.number()
                            ? new Pair(sourceId, targetId)
                            : new Pair(targetId, sourceId));
            if (readsClasses) {
                recordClass(row, sourceId, 3);
                recordClass(row, targetId, 4);
            }
        };
    }

    private int findIdColumn(Table table, ColumnRole role, @Nullable String selection, int defaultColumn) {
        int column = role.findColumn(table, selection, context.options().edgePaths);
        if (column >= 0) {
            return column;
        }
        checkInput(
                table.getColumnNames().stream().skip(defaultColumn).limit(1).noneMatch(TIME_NAME.asMatchPredicate()),
                "%s: expected the SocioPatterns columns \"time i j\", but column %d is the time. Set --source-column and --target-column.",
                table.getFile(),
                defaultColumn + 1);
        return defaultColumn;
    }

    private void recordClass(Row row, VertexId id, int column) {
        int code = classes.encodeField(row, row.getField(column));
        if (classCodes.computeIfAbsent(id, _ -> code) != code) {
            throw row.createFieldError(
                    column,
                    "the class",
                    "differs from the class of person " + Row.quoteText(row.getField(column - 2))
                            + " in another row. Give the classes with --people.");
        }
    }
}
