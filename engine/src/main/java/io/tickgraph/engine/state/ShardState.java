package io.tickgraph.engine.state;

import io.tickgraph.api.Field;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The columns of one shard and their digest. The fields come first, in declaration order. */
public final class ShardState {
    private final GraphShard graph;
    private final NativeArena arena;
    private final List<StateColumn> columns = new ArrayList<>();
    private final StateColumn[] fields;

    /** Less than the field count between restoring the parent of a fork that appends fields and the first tick. */
    private int digestFieldCount;

    private long digest;
    private @Nullable PreservedPages preservedPages;

    public ShardState(GraphShard graph, List<Field> declaredFields, NativeArena arena) {
        this.graph = graph;
        this.arena = arena;
        fields = declaredFields.stream()
                .map(field -> addColumn(
                        "field " + field.index() + " " + field.name(),
                        field.type().getSizeBytes()))
                .toArray(StateColumn[]::new);
    }

    /** Adds a zeroed column that is captured but is outside the digest. {@code name} is part of the capture format. */
    public StateColumn addColumn(String name, int sizeBytes) {
        int sizeShift = NativeMemory.computeSizeShift(sizeBytes);
        long address =
                arena.allocateZeroed(((long) IndexSet.countWords(graph.getVertexCount()) * Long.SIZE) << sizeShift);
        var column = new StateColumn(new ColumnFormat(name, sizeShift), columns.size(), address);
        columns.add(column);
        return column;
    }

    /** Returns the column of a field, for reading; {@link #setField} writes it. */
    public StateColumn getField(int fieldIndex) {
        return fields[fieldIndex];
    }

    /** Sets the zero-extended {@code bits} of a field and updates the digest. */
    public void setField(int fieldIndex, int vertex, long vertexId, long bits) {
        StateColumn column = fields[fieldIndex];
        digest += StateDigest.computeChange(vertexId, fieldIndex, column.getBits(vertex), bits);
        column.setBits(vertex, bits);
    }

    public long getDigest() {
        return digest;
    }

    /** Extends the digest to the fields that it does not cover yet, and removes the barrier of a finished capture. */
    public void beginTick() {
        digest += computeDigest(digestFieldCount, fields.length);
        digestFieldCount = fields.length;
        if (preservedPages != null && preservedPages.isClosed()) {
            setPreservedPages(null);
        }
    }

    public long computeFullDigest() {
        return computeDigest(0, digestFieldCount);
    }

    /** Starts a copy-on-write capture of the columns. {@code auxiliaryState} is stored with them. */
    public StateCapture startCapture(boolean includeVertexIds, byte[] auxiliaryState) {
        if (preservedPages != null && !preservedPages.isClosed()) {
            throw new IllegalStateException("shard=" + graph.getShardIndex() + " already has an open capture");
        }
        CaptureHeader header = CaptureHeader.create(
                graph.getVertexCount(),
                includeVertexIds,
                digestFieldCount,
                columns.stream().map(StateColumn::getFormat).toList());
        var pages = new PreservedPages(header, arena);
        setPreservedPages(pages);
        return new CaptureWriter(header, auxiliaryState, graph, columns, pages);
    }

    /** Makes an open capture fail instead of reading the columns. Required before the arena is closed. */
    public void abortCapture() {
        if (preservedPages != null) {
            preservedPages.close();
        }
    }

    /** Loads the columns of a capture into unmodified state, and returns its auxiliary state. */
    public byte[] restoreColumns(InputStream input) throws IOException {
        var blocks = new BlockReader(input);
        CaptureHeader header = CaptureHeader.decode(blocks.readBlock());
        ByteReader.checkFormat(
                header.vertexCount() == graph.getVertexCount() && header.fieldCount() <= fields.length,
                "vertexCount=" + header.vertexCount() + " or fieldCount=" + header.fieldCount()
                        + " does not fit the shard");
        Map<ColumnFormat, StateColumn> columnsByFormat =
                columns.stream().collect(Collectors.toMap(StateColumn::getFormat, Function.identity()));
        var restoredColumns = new ArrayList<StateColumn>();
        for (ColumnFormat format : header.columns()) {
            StateColumn column = columnsByFormat.get(format);
            if (column == null) {
                throw new IOException("The model does not declare the captured column " + format);
            }
            restoredColumns.add(column);
        }
        digestFieldCount = header.fieldCount();
        var group = new RowGroup(header);
        for (int groupIndex = 0; groupIndex < header.getGroupCount(); groupIndex++) {
            group.readGroup(groupIndex, blocks);
            for (int index = 0; index < restoredColumns.size(); index++) {
                group.copyPageTo(index, restoredColumns.get(index).getAddress(group.getFirstVertex()));
            }
            digest += group.computeDigest(graph);
        }
        return blocks.readBlock();
    }

    /** Inverts one bit of the fields without updating the digest. Does nothing if there are none. */
    public void flipFieldBit(long bitIndex) {
        long rowBits = Arrays.stream(fields).mapToLong(ShardState::getValueBits).sum();
        if (rowBits == 0 || graph.getVertexCount() == 0) {
            return;
        }
        int vertex = Math.floorMod(Math.floorDiv(bitIndex, rowBits), graph.getVertexCount());
        long bitInRow = Math.floorMod(bitIndex, rowBits);
        int fieldIndex = 0;
        while (bitInRow >= getValueBits(fields[fieldIndex])) {
            bitInRow -= getValueBits(fields[fieldIndex++]);
        }
        fields[fieldIndex].setBits(vertex, fields[fieldIndex].getBits(vertex) ^ (1L << bitInRow));
    }

    private long computeDigest(int firstField, int endField) {
        long sum = 0;
        for (int fieldIndex = firstField; fieldIndex < endField; fieldIndex++) {
            StateColumn column = fields[fieldIndex];
            for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
                sum += StateDigest.computeTerm(graph.getVertexId(vertex), fieldIndex, column.getBits(vertex));
            }
        }
        return sum;
    }

    private void setPreservedPages(@Nullable PreservedPages pages) {
        preservedPages = pages;
        columns.forEach(column -> column.setPreservedPages(pages));
    }

    private static long getValueBits(StateColumn column) {
        return (long) Byte.SIZE << column.getFormat().sizeShift();
    }
}
