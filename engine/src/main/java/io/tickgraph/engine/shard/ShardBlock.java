package io.tickgraph.engine.shard;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.BlockSignals;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.bulk.BulkBlock;
import io.tickgraph.engine.kernel.Draws;
import io.tickgraph.engine.output.OutputRows;
import io.tickgraph.engine.signal.AttributeValues;
import io.tickgraph.engine.state.FieldColumn;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sharded engine's only {@link VertexBlock}. Each method validates a column and passes it on in one call. */
record ShardBlock(ShardVertex cursor, BlockRows rows, BlockScratch scratch)
        implements VertexBlock, BulkBlock, OutputRows {
    /** Returns the cursor's current batch, and ends the use of all earlier blocks on this thread. */
    static ShardBlock createForBatch(ShardVertex cursor) {
        BlockScratch scratch = BlockScratch.getCurrent();
        scratch.releaseAll();
        BlockRows rows = scratch.takeRows();
        rows.selectBatch(cursor.getCache());
        return new ShardBlock(cursor, rows, scratch);
    }

    @Override
    public int getTick() {
        return cursor.getTick();
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return cursor.isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return cursor.getAggregate(aggregate);
    }

    @Override
    public int getRowCount() {
        return rows.getCount();
    }

    @Override
    public int[] getVertices() {
        return rows.getVertices();
    }

    @Override
    public long[] getIds() {
        return rows.getIds();
    }

    @Override
    public VertexState getState(int row) {
        return getVertex(row);
    }

    @Override
    public Vertex getVertex(int row) {
        return cursor.moveTo(rows.getPosition(Objects.checkIndex(row, getRowCount())));
    }

    @Override
    public long[] createColumn() {
        long[] column = scratch.takeLongs();
        Arrays.fill(column, 0, getRowCount(), 0);
        return column;
    }

    @Override
    public double[] createDoubleColumn() {
        double[] column = scratch.takeDoubles();
        Arrays.fill(column, 0, getRowCount(), 0);
        return column;
    }

    @Override
    public VertexBlock selectRows(long[] conditions) {
        BlockRows selected = scratch.takeRows();
        selected.selectRows(rows, conditions);
        return new ShardBlock(cursor, selected, scratch);
    }

    @Override
    public long[] gatherColumn(long[] parentColumn) {
        return rows.gatherColumn(parentColumn, scratch.takeLongs());
    }

    @Override
    public void scatterColumn(long[] column, long[] parentColumn) {
        rows.scatterColumn(column, parentColumn);
    }

    @Override
    public long[] readIds() {
        long[] ids = scratch.takeLongs();
        System.arraycopy(getIds(), 0, ids, 0, getRowCount());
        return ids;
    }

    @Override
    public long[] readLongs(VertexAttribute attribute) {
        if (beginColumnAccess()) {
            AttributeValues.checkInteger(attribute);
        }
        return readRawValues(attribute);
    }

    @Override
    public long[] readLongs(Field field) {
        return beginColumnAccess() ? readColumn(cursor.evictField(field, false)) : scratch.takeLongs();
    }

    @Override
    public double[] readDoubles(VertexAttribute attribute) {
        long[] rawValues = readRawValues(attribute);
        return attribute.type() == ValueType.REAL ? convertBitsToDoubles(rawValues) : convertToDoubles(rawValues);
    }

    @Override
    public double[] readDoubles(Field field) {
        return beginColumnAccess()
                ? convertBitsToDoubles(readColumn(cursor.evictField(field, true)))
                : scratch.takeDoubles();
    }

    @Override
    public long[] readTimers(Timer timer) {
        return beginColumnAccess() ? readColumn(cursor.evictTimer(timer)) : scratch.takeLongs();
    }

    @Override
    public void writeLongs(Field field, long[] values) {
        if (beginColumnAccess()) {
            FieldColumn column = cursor.evictField(field, false);
            for (int row = 0, end = column.areValid(values, getRowCount()) ? 0 : getRowCount(); row < end; row++) {
                getVertex(row);
                column.checkValue(values[row]);
            }
            writeColumn(column, values);
        }
    }

    @Override
    public void writeDoubles(Field field, double[] values) {
        if (beginColumnAccess()) {
            long[] bits = scratch.takeLongs();
            for (int row = 0; row < getRowCount(); row++) {
                bits[row] = Double.doubleToLongBits(values[row]);
            }
            writeColumn(cursor.evictField(field, true), bits);
        }
    }

    @Override
    public void writeTimers(Timer timer, long[] dueTicks) {
        if (beginColumnAccess()) {
            for (int row = 0, end = BlockLoops.areValidTicks(dueTicks, getRowCount(), getTick()) ? 0 : getRowCount();
                    row < end;
                    row++) {
                getVertex(row);
                cursor.checkDueTick(timer, Math.toIntExact(dueTicks[row]));
            }
            writeColumn(cursor.evictTimer(timer), dueTicks);
        }
    }

    @Override
    public long[] drawLongs(RandomStream stream) {
        long[] draws = scratch.takeLongs();
        if (beginColumnAccess()) {
            BlockLoops.drawForIds(cursor.getTickKey(stream), getIds(), getRowCount(), draws);
        }
        return draws;
    }

    @Override
    public long[] countSignals(SignalType type) {
        long[] counts = scratch.takeLongs();
        if (beginColumnAccess()) {
            cursor.openInbox(type).readSignalCounts(getVertices(), getRowCount(), counts);
        }
        return counts;
    }

    @Override
    public long[] readCombined(SignalType type, int wordIndex) {
        long[] words = scratch.takeLongs();
        if (beginColumnAccess()) {
            cursor.openInbox(type).readCombined(getVertices(), getRowCount(), wordIndex, words);
        }
        return words;
    }

    @Override
    public BlockSignals readSignals(SignalType type) {
        return beginColumnAccess()
                ? cursor.openInbox(type).readSignals(getVertices(), getRowCount())
                : new BlockSignals(new int[1], new long[0], new long[type.wordCount()][0]);
    }

    @Override
    public void setWakeOnSignal(SignalType type, long[] conditions) {
        if (beginColumnAccess()) {
            cursor.getInbox(type).setWakeFlags(getVertices(), getRowCount(), conditions);
        }
    }

    @Override
    public void broadcast(SignalType type, long[]... payloads) {
        if (beginColumnAccess()) {
            cursor.getBroadcastSender(type).broadcastOnce(getVertices(), getRowCount(), payloads);
        }
    }

    @Override
    public void setRepeatingBroadcast(SignalType type, long[] conditions, long[]... payloads) {
        if (beginColumnAccess()) {
            cursor.getBroadcastSender(type).setRepeating(getVertices(), getRowCount(), conditions, payloads);
        }
    }

    @Override
    public void addToCounter(Counter counter, long[] deltas) {
        if (beginColumnAccess()) {
            cursor.getOutput().addToCounter(this, counter, deltas);
        }
    }

    @Override
    public void addToCounters(@Nullable Counter[] counters, long[] indexes, long delta) {
        if (beginColumnAccess()) {
            cursor.getOutput().addToCounters(this, counters, indexes, delta);
        }
    }

    @Override
    public void emitRows(RowTable table, long[]... columns) {
        if (beginColumnAccess()) {
            cursor.getOutput().appendRows(this, table, columns);
        }
    }

    @Override
    public long[] allocateColumn() {
        return scratch.takeLongs();
    }

    @Override
    public long[] lookUp(long[] table, long[] indexes) {
        long[] values = scratch.takeLongs();
        BlockLoops.lookUp(table, indexes, getRowCount(), values);
        return values;
    }

    @Override
    public long[] drawLongs(RandomStream stream, long[] ticks, long[] drawIndexes, int indexOffset) {
        long[] draws = scratch.takeLongs();
        Draws.drawForStays(stream, getIds(), ticks, drawIndexes, indexOffset, getRowCount(), draws);
        return draws;
    }

    @Override
    public long[] flagSelected(Selection selection) {
        long[] flags = scratch.takeLongs();
        cursor.getSelection(selection).flagSelected(getVertices(), getRowCount(), flags);
        return flags;
    }

    @Override
    public long[] flagSampled(Sample sample) {
        long[] ranks = scratch.takeLongs();
        long[] flags = createColumn();
        BlockLoops.drawForIds(sample.key(), getIds(), getRowCount(), ranks);
        long maxRank = cursor.getView().getMaxSampleRank(sample);
        for (int row = 0, rowCount = getRowCount(); row < rowCount; row++) {
            if (ranks[row] <= maxRank && getVertex(row).isInSample(sample)) {
                flags[row] = 1;
            }
        }
        return flags;
    }

    /** Keeps a failure from being attributed to the last single vertex. Returns whether the block has rows. */
    private boolean beginColumnAccess() {
        cursor.leaveVertex();
        return getRowCount() > 0;
    }

    private long[] readRawValues(VertexAttribute attribute) {
        long[] values = scratch.takeLongs();
        if (beginColumnAccess()) {
            cursor.getAttribute(attribute).gatherNearby(getVertices(), getRowCount(), values);
        }
        return values;
    }

    private long[] readColumn(FieldColumn column) {
        long[] values = scratch.takeLongs();
        cursor.getCache().readValues(column, getVertices(), values, getRowCount());
        return values;
    }

    private void writeColumn(FieldColumn column, long[] values) {
        column.writeValues(getVertices(), getIds(), values, getRowCount());
    }

    private double[] convertBitsToDoubles(long[] bits) {
        double[] values = scratch.takeDoubles();
        for (int row = 0; row < getRowCount(); row++) {
            values[row] = Double.longBitsToDouble(bits[row]);
        }
        return values;
    }

    private double[] convertToDoubles(long[] integers) {
        double[] values = scratch.takeDoubles();
        for (int row = 0; row < getRowCount(); row++) {
            values[row] = (double) integers[row];
        }
        return values;
    }
}
