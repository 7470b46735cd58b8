package io.tickgraph.scenario;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.graph.GraphManifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ResultSchema} that was stored with a run, so that reading its results executes no model code. The encoding
 * is zlib-compressed JSON, whose keys are the component names of {@link Document} and of the records in it.
 */
public record StoredSchema(
        List<Field> fields,
        List<Counter> counters,
        List<RowTable> rowTables,
        List<CounterTable> counterTables,
        @Nullable TickCalendar calendar)
        implements ResultSchema {
    private static final JsonMapper MAPPER = new JsonMapper();

    private record Document(
            List<Field> fields,
            List<Counter> counters,
            List<RowTable> rowTables,
            List<GroupedTable> counterTables,
            @Nullable String startDate,
            int ticksPerDay) {}

    /** A {@link CounterTable} without its group functions, which only an engine calls. */
    private record GroupedTable(
            int index, String name, List<Group> groupBy, List<Counter> counters, CounterTable.Period period) {}

    /** {@code labels} is null if it equals the labels of the graph's attribute {@code name}, which may be many. */
    private record Group(
            int index,
            String name,
            ValueType type,
            @Nullable List<String> labels) {}

    public static byte[] encodeSchema(ResultSchema schema, GraphManifest manifest) {
        GraphSchema graph = GraphSchemas.convertManifest(manifest);
        TickCalendar calendar = schema.calendar();
        var document = new Document(
                schema.fields(),
                schema.counters(),
                schema.rowTables(),
                schema.counterTables().stream()
                        .map(table -> encodeTable(table, graph))
                        .toList(),
                calendar == null ? null : calendar.startDate().toString(),
                calendar == null ? 0 : calendar.ticksPerDay());
        var encoded = new ByteArrayOutputStream();
        try (var compressor = new DeflaterOutputStream(encoded)) {
            compressor.write(MAPPER.writeValueAsBytes(document));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return encoded.toByteArray();
    }

    /** Decodes the result of {@link #encodeSchema} for the same {@code manifest}. */
    public static StoredSchema decodeSchema(byte[] encoded, GraphManifest manifest) throws IOException {
        GraphSchema graph = GraphSchemas.convertManifest(manifest);
        Document document = decodeDocument(encoded);
        return new StoredSchema(
                document.fields,
                document.counters,
                document.rowTables,
                document.counterTables.stream()
                        .map(table -> decodeTable(table, graph))
                        .toList(),
                createCalendar(document));
    }

    /** Decodes only the calendar, which needs no graph. */
    public static @Nullable TickCalendar decodeCalendar(byte[] encoded) {
        try {
            return createCalendar(decodeDocument(encoded));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Document decodeDocument(byte[] encoded) throws IOException {
        try (var decompressor = new InflaterInputStream(new ByteArrayInputStream(encoded))) {
            return MAPPER.readValue(decompressor, Document.class);
        }
    }

    private static @Nullable TickCalendar createCalendar(Document document) {
        return document.startDate == null
                ? null
                : new TickCalendar(LocalDate.parse(document.startDate), document.ticksPerDay);
    }

    private static GroupedTable encodeTable(CounterTable table, GraphSchema graph) {
        List<Group> groups = table.groupBy().stream()
                .map(column -> new Group(
                        column.index(),
                        column.name(),
                        column.type(),
                        column.labels().equals(getLabels(graph, column.name())) ? null : column.labels()))
                .toList();
        return new GroupedTable(table.index(), table.name(), groups, table.counters(), table.period());
    }

    private static CounterTable decodeTable(GroupedTable table, GraphSchema graph) {
        List<VertexAttribute> columns = table.groupBy.stream()
                .map(group -> new VertexAttribute(
                        group.index,
                        group.name,
                        group.type,
                        group.labels == null ? getLabels(graph, group.name) : group.labels))
                .toList();
        return new CounterTable(table.index, table.name, columns, table.counters, List.of(), table.period);
    }

    /** Returns an empty list if {@code graph} has no such vertex attribute. */
    private static List<String> getLabels(GraphSchema graph, String attributeName) {
        return graph.vertexAttributes().stream()
                .filter(attribute -> attribute.name().equals(attributeName))
                .findFirst()
                .map(VertexAttribute::labels)
                .orElse(List.of());
    }
}
