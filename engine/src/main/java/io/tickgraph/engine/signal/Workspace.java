package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import java.util.stream.Stream;

/** Scratch buffers that all executors on a thread share, so that they stay in that core's cache. */
final class Workspace {
    private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

    final IndexList senders = new IndexList();
    final IndexList[] sendersByRole =
            Stream.generate(IndexList::new).limit(SectionKind.ROLE_COUNT).toArray(IndexList[]::new);
    final IndexList freeChunks = new IndexList();
    final IndexList wakeUnits = new IndexList();
    final IndexList selectedPositions = new IndexList();
    final IndexList selectedRows = new IndexList();
    final EdgeBatch edges = new EdgeBatch();
    final EdgeBatch evaluatedEdges = new EdgeBatch();
    final ByteWriter outbox = new ByteWriter();

    private Workspace() {}

    static Workspace getCurrent() {
        return CURRENT.get();
    }
}
