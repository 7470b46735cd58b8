package io.tickgraph.cli.client;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;

/** The text ids of a graph on a cluster, mapped until this object is closed. */
final class DownloadedIds implements AutoCloseable {
    private final Arena arena = Arena.ofShared();

    /** Downloads nothing if the graph has integer ids. */
    IdDictionary downloadDictionary(GraphManifest graph, DownloadDirectory downloads) throws IOException {
        List<BlobRef> idFiles = RunSpecs.listIdFiles(graph);
        if (!downloads.tryDownload(idFiles)) {
            throw new IOException("No running process holds the id files of graph " + graph.graphId()
                    + ". Start the stopped workers, or restore the files with 'tickgraph graph upload'.");
        }
        return IdDictionary.mapFiles(graph, index -> downloads.getPath(idFiles.get(index)), arena);
    }

    @Override
    public void close() {
        arena.close();
    }
}
