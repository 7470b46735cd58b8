package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;

/**
 * The cached targets of local rows. One pass replaces the chunks of the sources that stopped and delivers the signals,
 * block by block, so that each cache line is loaded once per tick.
 */
final class ChunkedTargets implements CachedTargets {
    private static final int BLOCK_CHUNK_COUNT = 4096;

    private final GraphShard graph;
    private final ChunkList chunks;

    /** During a delivery, the number of added sources whose rows have been loaded. */
    private int loadedSourceCount;

    ChunkedTargets(GraphShard graph, NativeArena arena) {
        this.graph = graph;
        chunks = new ChunkList(arena);
    }

    @Override
    public long deliverSignals(IndexSet senders, IndexList addedSources, Inbox inbox, Workspace workspace) {
        loadedSourceCount = 0;
        workspace.addedChunks.clear();
        int deliveredCount = 0;
        while (deliveredCount < chunks.getCount() || loadAddedChunks(addedSources, workspace)) {
            int start = deliveredCount;
            if (start == chunks.getCount()) {
                workspace.addedChunks.moveAllTo(chunks);
            }
            int end = Math.min(chunks.getCount(), start + BLOCK_CHUNK_COUNT);
            chunks.prefetchChunks(start, end);
            chunks.listFreeChunks(start, end, senders, workspace.freeChunks);
            fillFreeChunks(senders, addedSources, workspace);
            deliveredCount = Math.min(end, chunks.getCount());
            inbox.deliverChunks(chunks.getAddress(start), deliveredCount - start);
        }
        chunks.shrinkCapacity();
        return (long) deliveredCount * ChunkList.CHUNK_LENGTH - inbox.drainPaddingCount();
    }

    @Override
    public void clear() {
        chunks.freeMemory();
    }

    /** Overwrites the workspace's free chunks with added chunks, then with chunks from the end of the list. */
    private void fillFreeChunks(IndexSet senders, IndexList addedSources, Workspace workspace) {
        int[] freeChunks = workspace.freeChunks.getValues();
        int freeCount = workspace.freeChunks.getSize();
        int index = 0;
        while (index < freeCount && loadAddedChunks(addedSources, workspace)) {
            int end = Math.min(freeCount, index + workspace.addedChunks.getCount());
            workspace.addedChunks.moveLastChunks(chunks, freeChunks, index, end);
            index = end;
        }
        for (; index < freeCount; index++) {
            chunks.removeTrailingFreeChunks(senders);
            if (freeChunks[index] < chunks.getCount()) {
                chunks.moveLastChunks(chunks, freeChunks, index, index + 1);
            }
        }
    }

    /** Loads more rows if the workspace has no added chunks. Returns false if none are left. */
    private boolean loadAddedChunks(IndexList addedSources, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        while (workspace.addedChunks.getCount() == 0 && loadedSourceCount < addedSources.getSize()) {
            batch.selectSources(false, addedSources, loadedSourceCount, EdgeBatch.NO_PAYLOADS);
            batch.locatePackedRows(graph);
            workspace.addedChunks.appendRows(graph, batch);
            loadedSourceCount += batch.rowCount;
        }
        return workspace.addedChunks.getCount() > 0;
    }
}
