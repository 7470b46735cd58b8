package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.tickgraph.protocol.state.RunCatalog;

/** Limits the heap that finished runs take on a coordinator, which caches each one's status and indexes every stored file. */
final class HistoryHeap {
    private static final long BYTES_PER_RUN = 900;

    private HistoryHeap() {}

    /** Refuses a new run beyond half of {@code heapBytes}. A full heap would end all coordinators, and again at each start. */
    static void checkCapacity(RunCatalog catalog, long blobIndexBytes, long heapBytes) {
        long runCount =
                catalog.pages().stream().mapToLong(RunCatalog.Page::countRuns).sum();
        long sizeBytes = runCount * BYTES_PER_RUN + blobIndexBytes;
        if (sizeBytes > heapBytes / 2) {
            throw new ConflictResponse("The cluster's " + runCount
                    + " finished runs and the index of its stored files take about " + (sizeBytes >> 20)
                    + " MiB, more than half of this coordinator's heap of "
                    + (heapBytes >> 20) + " MiB. Delete runs, or raise the heap with TICKGRAPH_JAVA_OPTIONS=-XmxSIZE");
        }
    }
}
