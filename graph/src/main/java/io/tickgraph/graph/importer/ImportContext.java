package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import io.tickgraph.graph.table.Delimiter;
import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.ParquetTable;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TextTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The state that the readers of one import share.
 *
 * @param notes the decisions and irregularities for the import report; modified by the importing thread only
 */
record ImportContext(ImportOptions options, SpillDirectory spillDirectory, VertexIndex vertexIndex, Set<String> notes) {
    /** Opens a Parquet or text file, and notes any title lines that precede its header. */
    Table openTable(
            Path file, @Nullable Delimiter delimiter, long skippedLineCount, Predicate<List<String>> isKnownHeader)
            throws IOException {
        if (InputFiles.isParquet(file)) {
            return new ParquetTable(file);
        }
        var table = new TextTable(file, delimiter, skippedLineCount, isKnownHeader);
        if (table.getLayout().titleLineCount() > 0) {
            notes.add("Ignored the text above the header in line "
                    + (table.getLayout().firstDataLine() - 1) + " of " + InputFiles.getFileName(file) + ".");
        }
        return table;
    }

    /** Opens a file with the delimiter and the skipped lines that the options give for edges. */
    Table openEdgeTable(Path file, Predicate<List<String>> isKnownHeader) throws IOException {
        return openTable(file, options.delimiter, options.skippedLineCount, isKnownHeader);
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

    /** Rejects an id column whose type cannot represent every id. */
    static void checkIdType(Table table, int column) {
        checkInput(
                !(table instanceof ParquetTable parquet && parquet.isSinglePrecision(column)),
                "%s: column %d holds 32-bit floating-point numbers, which round ids above 2^24. Export the ids as integers.",
                table.getFile(),
                column + 1);
    }
}
