package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import java.util.ArrayList;
import java.util.List;

/** Scratch buffers that all executors on a thread share, so that they stay in that core's cache. */
final class Workspace {
    private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

    private final NativeArena arena = NativeArena.createWithHugePages();

    final IndexList senders = new IndexList();
    final IndexList senderWeights = new IndexList();
    final IndexList boundaryEntries = new IndexList();
    final IndexList boundarySenders = new IndexList();
    final IndexList freeChunks = new IndexList();
    final IndexList wakeUnits = new IndexList();
    final IndexList selectedPositions = new IndexList();

    final ChunkList addedChunks = new ChunkList(arena);
    final WakeDraws wakeDraws = new WakeDraws();
    final EdgeBatch edges = new EdgeBatch();
    final EdgeBatch evaluatedEdges = new EdgeBatch();
    final ByteWriter outbox = new ByteWriter();

    private final List<SignalLists.Buffers> listBuffers = new ArrayList<>();
    private final List<BroadcastSender.Buffers> senderBuffers = new ArrayList<>();
    private final NativeBuffer operands = new NativeBuffer(arena);

    private Workspace() {}

    static Workspace getCurrent() {
        return CURRENT.get();
    }

    /** Returns the address of {@code count} uninitialized 64-bit words. */
    long reserveOperands(int count) {
        return operands.reserveBytes((long) count * Long.BYTES);
    }

    SignalLists.Buffers getListBuffers(int typeIndex) {
        while (listBuffers.size() <= typeIndex) {
            listBuffers.add(new SignalLists.Buffers(arena));
        }
        return listBuffers.get(typeIndex);
    }

    BroadcastSender.Buffers getSenderBuffers(int typeIndex) {
        while (senderBuffers.size() <= typeIndex) {
            senderBuffers.add(new BroadcastSender.Buffers());
        }
        return senderBuffers.get(typeIndex);
    }
}
