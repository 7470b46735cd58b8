package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;

/** Names what a {@link Command.Fenced} depends on. A collision of {@code hash} only causes a retry. */
public record FenceKey(int hash) {
    /** The files of all graphs, since two graphs may have a file in common. */
    public static final FenceKey GRAPH_FILES = createKey("graph-files");

    public static FenceKey forRun(long runId) {
        return createKey("run:" + runId);
    }

    public static FenceKey forRequest(String requestId) {
        return createKey("request:" + requestId);
    }

    public static FenceKey forGraph(String graphId) {
        return createKey("graph:" + graphId);
    }

    public static FenceKey forWorker(String workerName) {
        return createKey("worker:" + workerName);
    }

    public static FenceKey forArchive(String url) {
        return createKey("archive:" + url);
    }

    public static FenceKey forToken(String tokenId) {
        return createKey("token:" + tokenId);
    }

    public static FenceKey forBlob(BlobRef blob) {
        return createKey("blob:" + blob.sha256());
    }

    private static FenceKey createKey(String name) {
        return new FenceKey(name.hashCode());
    }
}
