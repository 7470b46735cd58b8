package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Scratch buffers that all executors on a thread share, so that they stay in that core's cache. */
final class Workspace {
    private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

    /** The memory that one signal type uses from the start to the end of a tick. */
    record TypeBuffers(
            BroadcastSender.Buffers sender,
            SignalLists.Buffers lists,
            SignalMessages.Buffers messages,
            PullSlots slots,
            RemoteRepeats.Buffers repeats,
            CallList flagChanges) {}

    private final NativeArena arena = NativeArena.createWithHugePages();

    // These lists and batches hold no data between the steps of a tick.
    final IndexList sources = new IndexList();
    final IndexList positions = new IndexList();
    final IndexList senderWeights = new IndexList();
    final IndexList boundaryEntries = new IndexList();
    final IndexList boundarySenders = new IndexList();
    final BoundaryEntries startEntries = new BoundaryEntries();
    final BoundaryEntries toggleEntries = new BoundaryEntries();
    final EdgeBatch edges = new EdgeBatch();
    final EdgeBatch neighbors = new EdgeBatch();
    final SignalCursor.Buffers cursorBuffers = new SignalCursor.Buffers();
    final long[] gatheredWords = new long[CombinedWords.GATHER_BLOCK_LENGTH];
    final LevelTable.Buffers levelKeys = new LevelTable.Buffers();
    final GroupTargets.Buffers groupLookups = new GroupTargets.Buffers();
    final WakeDraws wakeDraws = new WakeDraws();
    final ByteWriter outbox = new ByteWriter();
    final BatchSet.Builder outboxBuilder = new BatchSet.Builder();

    private final List<TypeBuffers> typeBuffers = new ArrayList<>();
    private final NativeBuffer operands = new NativeBuffer(arena);
    private long[] longs = LongArrays.EMPTY_ARRAY;

    private Workspace() {}

    static Workspace getCurrent() {
        return CURRENT.get();
    }

    /** Returns the address of {@code count} uninitialized 64-bit words. */
    long reserveOperands(int count) {
        return operands.reserveBytes((long) count * Long.BYTES);
    }

    /** Returns an array of at least {@code count} undefined elements. */
    long[] reserveLongs(int count) {
        longs = LongArrays.grow(longs, count, 0);
        return longs;
    }

    TypeBuffers getTypeBuffers(SignalType type) {
        while (typeBuffers.size() <= type.index()) {
            typeBuffers.add(new TypeBuffers(
                    new BroadcastSender.Buffers(),
                    new SignalLists.Buffers(arena),
                    new SignalMessages.Buffers(arena),
                    new PullSlots(),
                    new RemoteRepeats.Buffers(),
                    new CallList()));
        }
        return typeBuffers.get(type.index());
    }
}
