package io.tickgraph.engine.state;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Timer;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.NativeArena;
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

/** The columns of one shard, their digest and their verification. The fields come first, in declaration order. */
public final class ShardState {
    private static final int DIGEST_BATCH_SIZE = 2048;

    /** The two ticks before the current one in {@link #verificationHistory}. */
    private static final int RECENT_TICKS_MASK = 0b110;

    private final GraphShard graph;
    private final NativeArena arena;
    private final List<StateColumn> columns = new ArrayList<>();
    private final FieldColumn[] fields;

    /** Less than the field count between restoring the parent of a fork that appends fields and the first tick. */
    private int digestFieldCount;

    private final CheckedLong digest = new CheckedLong();
    private final UndoLog undoLog;
    private final StateVerifier verifier;
    private @Nullable PreservedPages preservedPages;
    private boolean isCaptureSnapshot;
    private boolean hasPreviousCheckpointExceededLimit;
    /** A bit for each tick, the latest lowest, after which the state was verified. It affects no result, so it has no checksum. */
    private int verificationHistory;

    private long tickStartWriteCount;
    private long previousTickWriteCount;

    public ShardState(GraphShard graph, List<Field> declaredFields, NativeArena arena) {
        this.graph = graph;
        this.arena = arena;
        undoLog = new UndoLog(graph);
        fields = declaredFields.stream()
                .map(field -> new FieldColumn(
                        "field " + field.index() + " " + field.name(),
                        field,
                        graph.getVertexCount(),
                        digest,
                        undoLog,
                        arena))
                .toArray(FieldColumn[]::new);
        verifier = new StateVerifier(graph.getShardIndex());
        Arrays.stream(fields).forEach(this::registerColumn);
        verifier.addPart("digest", digest);
        verifier.addPart("undo log", undoLog);
    }

    /** Adds a zeroed column that is captured but is outside the digest. {@code name} is part of the capture format. */
    public StateColumn addColumn(String name, int sizeBytes) {
        var column = new StateColumn(name, columns.size(), graph.getVertexCount(), sizeBytes, arena);
        registerColumn(column);
        return column;
    }

    /** Returns the column of a timer. For a derived timer, it adds one that is outside the digest. */
    public FieldColumn addTimerColumn(Timer timer) {
        if (!timer.isDerived()) {
            return fields[timer.fieldIndex()];
        }
        var field = new Field(columns.size(), timer.name(), FieldType.INT32, List.of());
        var column = new FieldColumn("timer " + timer.name(), field, graph.getVertexCount(), null, undoLog, arena);
        registerColumn(column);
        return column;
    }

    /** Includes {@code part} in {@link #verifyState}. {@code name} identifies it in an error message. */
    public void addCheckedState(String name, CheckedState part) {
        verifier.addPart(name, part);
    }

    /** Throws {@link io.tickgraph.engine.CorruptStateException} if memory accessed since the last call is corrupt. */
    public void verifyState() {
        verifier.verifyParts();
        verificationHistory |= 1;
    }

    /**
     * Follows the update of some of the vertices {@code start..end-1}. If every tick is verified, as before a setup round, it scans
     * their pages while those are in the cache.
     */
    public void finishBlock(int start, int end) {
        if ((~verificationHistory & RECENT_TICKS_MASK) == 0) {
            for (FieldColumn field : fields) {
                field.scanAccessedPages(start, end);
            }
        }
    }

    public FieldColumn getField(int fieldIndex) {
        return fields[fieldIndex];
    }

    public UndoLog getUndoLog() {
        return undoLog;
    }

    public long getDigest() {
        return digest.get();
    }

    /** Accounts for changes of fields that bypass their columns. */
    public void addToDigest(long change) {
        digest.add(change);
    }

    /** Returns a hash of the columns outside the digest: derived timers and payloads. */
    public long hashAuxiliaryColumns() {
        long hash = 0;
        for (int index = fields.length; index < columns.size(); index++) {
            StateColumn column = columns.get(index);
            hash = Checksums.extendHash(hash, column.isAllocated() ? column.sumChecksums() : 0);
        }
        return hash;
    }

    /** Extends the digest to the fields that it does not cover yet, and removes the barrier of a finished capture. */
    public void beginTick() {
        verificationHistory <<= 1;
        long writeCount = countWrites();
        previousTickWriteCount = writeCount - tickStartWriteCount;
        tickStartWriteCount = writeCount;
        if (digestFieldCount < fields.length) {
            digest.add(computeDigest(digestFieldCount, fields.length));
            digestFieldCount = fields.length;
        }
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
        CaptureHeader header = CaptureHeader.createHeader(
                graph.getVertexCount(),
                includeVertexIds,
                digestFieldCount,
                columns.stream().map(StateColumn::getFormat).toList());
        var pages = new PreservedPages(header, columns, arena);
        setPreservedPages(pages);
        isCaptureSnapshot = includeVertexIds;
        return new CaptureWriter(
                header,
                auxiliaryState,
                Checksums.computeCrc(auxiliaryState),
                graph,
                columns,
                columns.stream().mapToLong(StateColumn::sumChecksums).toArray(),
                pages);
    }

    /** See {@link io.tickgraph.engine.ShardExecutor#estimateCaptureBytes}. */
    public long estimateCaptureBytes() {
        if (preservedPages == null) {
            return 0;
        }
        // The early updates of a tick precede its beginTick, so they count toward the previous one.
        long writeCount = Math.max(previousTickWriteCount, countWrites() - tickStartWriteCount);
        return isCaptureSnapshot || hasPreviousCheckpointExceededLimit
                ? preservedPages.getMaxMemoryBytes()
                : preservedPages.estimateMemoryBytes(writeCount);
    }

    /** See {@link io.tickgraph.engine.ShardExecutor#limitCaptureBytes}. */
    public void limitCaptureBytes(long limitBytes) {
        if (preservedPages != null) {
            preservedPages.setLimitBytes(limitBytes);
        }
    }

    private long countWrites() {
        long writeCount = 0;
        for (StateColumn column : columns) {
            writeCount += column.getWriteCount();
        }
        return writeCount;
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
        CaptureHeader header = CaptureHeader.decodeHeader(blocks.readBlock());
        ByteReader.checkFormat(
                header.vertexCount() == graph.getVertexCount() && header.fieldCount() <= fields.length,
                "vertexCount=" + header.vertexCount() + " or fieldCount=" + header.fieldCount()
                        + " does not fit a shard of " + graph.getVertexCount() + " vertices and " + fields.length
                        + " fields");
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
        long[] vertexIds = new long[header.getRowCount(0)];
        long[] values = new long[vertexIds.length];
        long[] salts = new long[vertexIds.length];
        for (int groupIndex = 0; groupIndex < header.getGroupCount(); groupIndex++) {
            group.readGroup(groupIndex, blocks);
            int firstVertex = groupIndex << header.groupShift();
            StateDigest.loadVertexIds(graph, firstVertex, group.getRowCount(), vertexIds);
            for (int index = 0; index < restoredColumns.size(); index++) {
                group.unpackPage(index, values, restoredColumns.get(index), firstVertex);
                if (index < digestFieldCount) {
                    digest.add(StateDigest.sumTerms(vertexIds, index, values, salts, group.getRowCount()));
                }
            }
        }
        return blocks.readBlock();
    }

    /** See {@link io.tickgraph.engine.ShardExecutor#flipStateBit}. */
    public void flipBit(long bitIndex) {
        verifier.flipBit(bitIndex);
    }

    private void registerColumn(StateColumn column) {
        columns.add(column);
        verifier.addPart(column.getFormat().name(), column);
    }

    private long computeDigest(int firstField, int endField) {
        long[] vertexIds = new long[Math.min(DIGEST_BATCH_SIZE, graph.getVertexCount())];
        long[] bits = new long[vertexIds.length];
        long[] salts = new long[vertexIds.length];
        long sum = 0;
        for (int firstVertex = 0; firstVertex < graph.getVertexCount(); firstVertex += DIGEST_BATCH_SIZE) {
            int count = Math.min(DIGEST_BATCH_SIZE, graph.getVertexCount() - firstVertex);
            StateDigest.loadVertexIds(graph, firstVertex, count, vertexIds);
            for (int fieldIndex = firstField; fieldIndex < endField; fieldIndex++) {
                fields[fieldIndex].markAccessed(firstVertex, firstVertex + count);
                fields[fieldIndex].getAll(firstVertex, count, bits);
                sum += StateDigest.sumTerms(vertexIds, fieldIndex, bits, salts, count);
            }
        }
        return sum;
    }

    private void setPreservedPages(@Nullable PreservedPages pages) {
        if (preservedPages != null && !isCaptureSnapshot) {
            hasPreviousCheckpointExceededLimit = preservedPages.hasExceededLimit();
        }
        preservedPages = pages;
        columns.forEach(column -> column.setPreservedPages(pages));
    }
}
