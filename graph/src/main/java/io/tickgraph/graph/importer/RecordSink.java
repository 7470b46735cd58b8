package io.tickgraph.graph.importer;

import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.TableScanner;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/**
 * Buffers one thread's records and stores them with provisional vertex indexes. The first word of a record holds its
 * {@link Endpoints}, or a person's index; the other words are attribute values.
 */
final class RecordSink {
    static final int SEGMENT_WORD_COUNT = 1 << 18;

    private final VertexIndex vertexIndex;
    private final IdSpellings.Buffer spellings;
    private final RecordStore store;
    private final LongArrayList ids = new LongArrayList();
    private final LongArrayList words = new LongArrayList();

    RecordSink(ImportContext context, RecordStore store) {
        vertexIndex = context.vertexIndex();
        spellings = context.idSpellings().createBuffer();
        this.store = store;
    }

    /** Starts the record of an edge. A sink takes either edges or people. */
    void startEdge(VertexId sourceId, VertexId targetId) {
        startPerson(sourceId);
        addId(targetId);
    }

    void startPerson(VertexId id) {
        if (words.size() >= SEGMENT_WORD_COUNT || spellings.isFull()) {
            flushRecords();
        }
        addId(id);
        words.add(0);
    }

    private void addId(VertexId id) {
        ids.add(id.number());
        spellings.addId(id);
    }

    /** Appends a raw attribute value to the current record. */
    void addValue(long value) {
        words.add(value);
    }

    /** Returns a handler that passes rows to {@code parser} and flushes this sink after the last one. */
    TableScanner.RowHandler createHandler(Consumer<Row> parser) {
        return new TableScanner.RowHandler() {
            @Override
            public void handleRow(Row row) {
                parser.accept(row);
            }

            @Override
            public void finishRows() {
                flushRecords();
            }
        };
    }

    void flushRecords() {
        if (words.isEmpty()) {
            return;
        }
        int[] indexes = vertexIndex.assignIndexes(ids);
        int recordCount = words.size() / store.getWidth();
        boolean holdsEdges = indexes.length > recordCount;
        for (int record = 0; record < recordCount; record++) {
            words.set(
                    record * store.getWidth(),
                    holdsEdges
                            ? Endpoints.packEndpoints(indexes[2 * record], indexes[2 * record + 1])
                            : indexes[record]);
        }
        try {
            spellings.flushIds(ids, indexes);
            store.addSegment(words);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        ids.clear();
        words.clear();
    }
}
