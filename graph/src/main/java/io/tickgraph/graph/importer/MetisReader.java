package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.LineReader;
import io.tickgraph.graph.table.Row;
import java.io.IOException;
import java.nio.file.Path;

/** Reads a METIS graph: after the header, line i lists the neighbors of vertex i, and each edge is listed twice. */
final class MetisReader {
    private final Row header;
    private final long vertexCount;
    private final boolean hasWeights;

    /** The number of fields before a line's first neighbor: the vertex size and the vertex weights. */
    private final int vertexFieldCount;

    private final EdgeCollector collector;
    private final RecordSink sink;

    /** The hashes of the edges listed at their lower endpoint minus those listed at their higher endpoint. */
    private long symmetryChecksum;

    private MetisReader(Row header, ImportContext context) {
        this.header = header;
        vertexCount = header.parseId(0, "the vertex count");
        if (!header.getField(2).matches("[01]{0,3}")) {
            throw header.createFieldError(2, "fmt", "is not one to three binary digits.");
        }
        int flags = Integer.parseInt("0" + header.getField(2), 2);
        int constraintCount =
                header.getField(3).matches("0?") ? 1 : (int) header.parseIndex(3, "ncon", Short.MAX_VALUE);
        hasWeights = (flags & 1) != 0;
        vertexFieldCount = ((flags & 4) != 0 ? 1 : 0) + ((flags & 2) != 0 ? constraintCount : 0);
        if (vertexFieldCount > 0) {
            context.notes().add("Ignored the vertex sizes and vertex weights of the METIS file.");
        }
        collector = new EdgeCollector(context, false, hasWeights, false);
        sink = collector.createSink();
    }

    static EdgeCollector readEdges(Path file, ImportContext context) throws IOException {
        checkInput(!context.options().isDirected(false), "%s: a METIS graph is undirected. Omit --directed.", file);
        try (var lines = new LineReader(context.options().toTextFile(file))) {
            var reader = new MetisReader(lines.readHeaderRow("vertices edges [fmt [ncon]]", 2, 4), context);
            reader.readVertices(lines);
            context.addNumberedVertices(reader.header, reader.vertexCount);
            return reader.collector;
        }
    }

    private void readVertices(LineReader lines) throws IOException {
        for (long id = 1; id <= vertexCount; id++) {
            Row row = lines.readRow();
            if (row != null) {
                readNeighbors(id, row);
            } else if (id < vertexCount) { // An empty last line needs no line terminator.
                throw header.createError("the header declares " + vertexCount + " vertices, but the file has lines for "
                        + (id - 1) + ". Check that the file is complete.");
            }
        }
        Row extraRow = lines.readNonBlankRow();
        if (extraRow != null) {
            throw extraRow.createError("the header declares only " + vertexCount
                    + " vertices. A blank line counts as a vertex. If this is not a METIS file, set --format.");
        }
        sink.flushRecords();
        if (symmetryChecksum != 0) {
            throw header.createError(
                    "the adjacency lists are not symmetric: each edge must be listed at both endpoints, with the same weight.");
        }
        if (collector.countEdges() != header.parseId(1, "the edge count")) {
            throw header.createError("the header declares " + header.getField(1) + " edges, but the file has "
                    + collector.countEdges() + ".");
        }
    }

    private void readNeighbors(long id, Row row) {
        int stride = hasWeights ? 2 : 1;
        int fieldCount = row.fields().length;
        if (fieldCount < vertexFieldCount || (fieldCount - vertexFieldCount) % stride != 0) {
            throw row.createError("expected " + vertexFieldCount + " vertex fields and " + stride
                    + " per neighbor, found " + fieldCount + " fields.");
        }
        for (int column = vertexFieldCount; column < fieldCount; column += stride) {
            long neighborId = row.parseIndex(column, "the neighbor", vertexCount);
            if (neighborId == id) {
                throw row.createError("vertex " + id
                        + " lists itself, but a METIS graph has no self-loops. A blank line counts as a vertex.");
            }
            double weight = collector.parseWeight(row, column + 1, ColumnType.UNTYPED);
            long hash = Hashing.mix64(Hashing.mix64(Hashing.mix64(Math.min(id, neighborId)) + Math.max(id, neighborId))
                    + Double.doubleToLongBits(weight));
            symmetryChecksum += id < neighborId ? hash : -hash;
            if (id < neighborId) {
                collector.addEdge(sink, row, VertexId.ofInteger(id), VertexId.ofInteger(neighborId), weight, "");
            }
        }
    }
}
