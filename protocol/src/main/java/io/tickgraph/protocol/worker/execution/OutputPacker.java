package io.tickgraph.protocol.worker.execution;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.scenario.StoredSchema;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Packs output rows into one {@link Artifacts.OutputPart} per table, so that a client downloads only its tables. */
final class OutputPacker {
    record ShardRows(int shard, RetainedRows rows) {}

    record Part(String tableName, LocalBlobs.Content content) {}

    private record IndexedRows(ShardRows source, int[] tableOffsets) {}

    private OutputPacker() {}

    /**
     * Returns a part for each table that has rows in {@code outputs}. If {@code encodedSchema} is empty, one part holds
     * all tables. Reads all rows, so it must run outside the event loop.
     */
    static List<Part> planParts(byte[] encodedSchema, String manifestJson, List<ShardRows> outputs) throws IOException {
        if (encodedSchema.length > 0) {
            try {
                return splitTables(
                        StoredSchema.decodeSchema(encodedSchema, GraphManifest.parseJson(manifestJson)), outputs);
            } catch (IllegalArgumentException _) {
                // Either the checksum finds corrupt rows, or a jar has declared other tables here, which clients
                // report.
            }
        }
        return List.of(new Part(
                Artifacts.OutputPart.ALL_TABLES,
                target -> writeRecords(target, outputs, output -> output, (_, rows) -> rows)));
    }

    private static List<Part> splitTables(ResultSchema schema, List<ShardRows> outputs) {
        var indexedOutputs = new ArrayList<IndexedRows>();
        for (ShardRows output : outputs) {
            byte[] bytes = output.rows().data().readArray();
            if (bytes.length > 0) {
                indexedOutputs.add(new IndexedRows(output, OutputDecoder.findTableOffsets(schema, bytes)));
            }
            output.rows().verifyChecksum(bytes);
        }
        List<String> names = Stream.concat(
                        schema.rowTables().stream().map(RowTable::name),
                        schema.counterTables().stream().map(CounterTable::name))
                .toList();
        var parts = new ArrayList<Part>();
        for (String name : names) {
            int tableIndex = names.indexOf(name);
            List<IndexedRows> selected = indexedOutputs.stream()
                    .filter(output -> OutputDecoder.hasRecords(output.tableOffsets(), tableIndex))
                    .toList();
            BiFunction<IndexedRows, byte[], byte[]> extractRows =
                    (output, rows) -> OutputDecoder.extractTable(rows, output.tableOffsets(), tableIndex);
            if (!selected.isEmpty()) {
                parts.add(new Part(name, target -> writeRecords(target, selected, IndexedRows::source, extractRows)));
            }
        }
        return parts;
    }

    private static <T> void writeRecords(
            OutputStream target,
            List<T> records,
            Function<T, ShardRows> getSource,
            BiFunction<T, byte[], byte[]> extractRows)
            throws IOException {
        var output = new DataOutputStream(new AdaptiveGzipOutputStream(target));
        for (T record : records) {
            ShardRows source = getSource.apply(record);
            byte[] rows = source.rows().data().readArray();
            byte[] bytes = extractRows.apply(record, rows);
            output.writeInt(source.shard());
            output.writeInt(source.rows().tick());
            output.writeInt(bytes.length);
            output.write(bytes);
            source.rows().verifyChecksum(rows);
        }
        output.close();
    }
}
