package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.LineReader;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import io.tickgraph.graph.table.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Reads an EpiHiper text network: a line of JSON, a header, and one directed contact per row. */
final class EpiHiperReader {
    private static final String SOURCE_ID = "sourcePID";
    private static final String TARGET_ID = "targetPID";

    private final Table table;
    private final JsonNode metadata;
    private final EpiHiperActivities activities;
    private final IdParser idParser;
    private final IdColumn sourceColumn;
    private final IdColumn targetColumn;
    private final int sourceActivityColumn;
    private final int targetActivityColumn;
    private final int durationColumn;
    private final int activeColumn;
    private final int weightColumn;
    private final int layerColumn;
    private final boolean usesDuration;
    private final double timeResolution;

    private EpiHiperReader(
            Table part, JsonNode metadata, ImportContext context, ConcurrentMap<List<String>, String> activityNames) {
        ImportOptions options = context.options();
        this.metadata = metadata;
        timeResolution = metadata.path("timeResolution").asDouble();
        if (!(timeResolution > 0)) {
            throw Row.createError(
                    part.getFile(), 1, "the JSON line of an EpiHiper network needs a positive timeResolution.");
        }
        activities = new EpiHiperActivities(
                metadata.path("activityEncoding").path("features"),
                activityNames,
                !ImportOptions.NO_COLUMN.equals(options.layerColumn));
        table = part;
        idParser = context.idParser();
        sourceColumn = IdColumn.of(
                table,
                ColumnRole.SOURCE.findColumn(table, Objects.requireNonNullElse(options.sourceColumn, SOURCE_ID)),
                SOURCE_ID);
        targetColumn = IdColumn.of(
                table,
                ColumnRole.TARGET.findColumn(table, Objects.requireNonNullElse(options.targetColumn, TARGET_ID)),
                TARGET_ID);
        sourceActivityColumn = requireColumn("sourceActivity");
        targetActivityColumn = requireColumn("targetActivity");
        durationColumn = requireColumn("duration");
        activeColumn =
                table.getColumnNames().stream().anyMatch("active"::equalsIgnoreCase) ? requireColumn("active") : -1;
        weightColumn = ColumnRole.WEIGHT.findColumn(table, options.weightColumn, options.edgePaths);
        layerColumn = ColumnRole.LAYER.findColumn(table, options.layerColumn, options.edgePaths);
        usesDuration = options.weightColumn == null;
    }

    static EdgeCollector readEdges(List<Path> files, ImportContext context) throws IOException {
        List<JsonNode> metadataByPart = new ArrayList<>();
        for (Path file : files) {
            metadataByPart.add(readMetadata(context.options().toTextFile(file)));
        }
        List<Table> tables = new TableOpener(context).openContactTables(files, ImportFormat.EPIHIPER);
        var activityNames = new ConcurrentHashMap<List<String>, String>();
        List<EpiHiperReader> parts = IntStream.range(0, files.size())
                .mapToObj(
                        part -> new EpiHiperReader(tables.get(part), metadataByPart.get(part), context, activityNames))
                .toList();
        var collector = new EdgeCollector(context, context.options().isDirected(true), true, true);
        var inactiveCount = new LongAdder();
        TableScanner.scanRows(tables, partIndex -> {
            RecordSink sink = collector.createSink();
            return sink.createHandler(row -> parts.get(partIndex).readRow(row, collector, sink, inactiveCount));
        });
        checkEdgeCount(parts, collector.countEdges());
        if (parts.getFirst().usesDuration) {
            context.notes()
                    .add("The weight is duration / timeResolution"
                            + (parts.getFirst().weightColumn < 0 ? "." : ", multiplied by the weight column."));
        }
        if (inactiveCount.sum() > 0) {
            checkInput(
                    !ImportOptions.NO_COLUMN.equals(context.options().weightColumn),
                    "%s has inactive contacts, which are imported with weight 0. Omit --weight-column none.",
                    files.getFirst());
            context.notes().add("Inactive contacts, imported with weight 0: " + inactiveCount.sum() + ".");
        }
        return collector;
    }

    /** The JSON line of a part declares either the edges of that part or those of the whole network. */
    private static void checkEdgeCount(List<EpiHiperReader> parts, long rowCount) {
        List<Long> declaredCounts = parts.stream()
                .map(part -> part.metadata.path("numberOfEdges").asLong(rowCount))
                .toList();
        if (declaredCounts.getFirst() != rowCount
                && declaredCounts.stream().mapToLong(Long::longValue).sum() != rowCount) {
            throw Row.createError(
                    parts.getFirst().table.getFile(),
                    1,
                    "numberOfEdges is " + declaredCounts.getFirst() + ", but there are " + rowCount
                            + " rows. Check that the file is complete and that all parts are given.");
        }
    }

    private static JsonNode readMetadata(TextFile input) throws IOException {
        Path file = input.path();
        JsonNode metadata;
        try {
            metadata = new ObjectMapper().readTree(LineReader.readFirstLine(input));
        } catch (JsonProcessingException exception) {
            throw Row.createError(
                    file, 1, "expected the JSON line of an EpiHiper network: " + exception.getOriginalMessage());
        }
        if (!metadata.path("encoding").asText("text").equals("text")) {
            throw Row.createError(
                    file,
                    1,
                    "the encoding is " + metadata.path("encoding")
                            + ", expected \"text\". Convert the network to text first.");
        }
        return metadata;
    }

    private int requireColumn(String name) {
        return ColumnRole.resolveColumn(table, table.getColumnNames(), name, "the EpiHiper column");
    }

    private void readRow(Row row, EdgeCollector collector, RecordSink sink, LongAdder inactiveCount) {
        double weight = collector.parseWeight(row, weightColumn, ColumnType.UNTYPED);
        if (usesDuration) {
            weight *= collector.parseWeight(row, durationColumn, table.getColumnType(durationColumn)) / timeResolution;
        }
        if (activeColumn >= 0 && !isActive(row)) {
            inactiveCount.increment();
            weight = 0;
        }
        collector.addEdge(
                sink,
                row,
                idParser.parseId(row, sourceColumn),
                idParser.parseId(row, targetColumn),
                weight,
                readLayer(row));
    }

    private boolean isActive(Row row) {
        return switch (row.getField(activeColumn).toLowerCase(Locale.ROOT)) {
            case "1", "true" -> true;
            case "0", "false" -> false;
            default -> throw row.createFieldError(activeColumn, "active", "is not 0 or 1.");
        };
    }

    /** Names the layer after both activities, so that the two directions of a contact are in the same layer. */
    private String readLayer(Row row) {
        if (layerColumn >= 0) {
            boolean isActivity = layerColumn == sourceActivityColumn || layerColumn == targetActivityColumn;
            return isActivity ? activities.decodeActivity(row, layerColumn) : row.getField(layerColumn);
        }
        String source = activities.decodeActivity(row, sourceActivityColumn);
        String target = activities.decodeActivity(row, targetActivityColumn);
        int order = source.compareTo(target);
        if (order == 0) {
            return source;
        }
        return order < 0 ? source + "_" + target : target + "_" + source;
    }
}
