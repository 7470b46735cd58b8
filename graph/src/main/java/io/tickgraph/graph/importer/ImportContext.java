package io.tickgraph.graph.importer;

import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import io.tickgraph.graph.table.Row;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The state that the readers of one pass over the input share.
 *
 * @param notes the decisions and irregularities for the import report; modified by the importing thread only
 */
record ImportContext(
        ImportOptions options,
        SpillDirectory spillDirectory,
        IdParser idParser,
        IdSpellings idSpellings,
        VertexIndex vertexIndex,
        Set<String> notes) {
    /** {@code idType} is null if the type of the ids is inferred. */
    ImportContext(ImportOptions options, SpillDirectory spillDirectory, IdScheme scheme, @Nullable IdType idType) {
        this(
                options,
                spillDirectory,
                new IdParser(scheme, idType),
                new IdSpellings(scheme, spillDirectory),
                new VertexIndex(),
                new LinkedHashSet<>());
    }

    /** Adds the vertices 1..{@code vertexCount} that {@code sizeRow} declares, including those without edges. */
    void addNumberedVertices(Row sizeRow, long vertexCount) throws IOException {
        long requiredBytes = (long) (vertexCount * (double) GraphImporter.HEAP_BYTES_PER_VERTEX);
        if (requiredBytes > Runtime.getRuntime().maxMemory()) {
            throw sizeRow.createError(vertexCount + " vertices need about " + (requiredBytes >> 20) + " MiB of heap. "
                    + GraphImporter.describeHeapLimit());
        }
        int batchSize = 1 << 18;
        Parallel.runTasks(
                Math.toIntExact(Math.ceilDiv(vertexCount, batchSize)),
                batch -> vertexIndex.assignIndexes(LongArrayList.toList(LongStream.rangeClosed(
                        (long) batch * batchSize + 1, Math.min(vertexCount, (batch + 1L) * batchSize)))));
    }
}
