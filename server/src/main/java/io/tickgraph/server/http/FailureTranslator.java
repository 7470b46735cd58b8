package io.tickgraph.server.http;

import io.javalin.http.FailedDependencyResponse;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.IdFile;
import io.tickgraph.graph.TextIdManifest;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Replaces the vertex numbers in a run's reason and events with text ids, which workers do not load. Thread-safe. */
final class FailureTranslator {
    private static final int MAX_CACHED_REASON_COUNT = 10_000;

    private record Failure(String graphId, String reason) {}

    private final ClusterBlobs blobs;
    private final Map<Failure, String> translations = new ConcurrentHashMap<>();

    FailureTranslator(ClusterBlobs blobs) {
        this.blobs = blobs;
    }

    RunStatus translateStatus(RunStatus status, ClusterState state) {
        if (status.state() != RunState.FAILED) {
            return status;
        }
        return status.withReason(translateMessage(status.reason(), status.graphId(), state));
    }

    String translateMessage(String message, String graphId, ClusterState state) {
        return state.findGraph(graphId)
                .filter(graph -> !graph.idFiles().isEmpty() && IdDictionary.containsVertexNumber(message))
                .map(graph -> findTranslation(graph, message))
                .orElse(message);
    }

    private String findTranslation(GraphRecord graph, String reason) {
        var failure = new Failure(graph.id(), reason);
        String translation = translations.get(failure);
        if (translation == null) {
            translation = translateReason(graph, reason);
            if (translations.size() >= MAX_CACHED_REASON_COUNT) {
                translations.clear();
            }
            translations.put(failure, translation);
        }
        return translation;
    }

    /** Keeps the numbers if an id file is unavailable, since the status must remain readable. */
    private String translateReason(GraphRecord graph, String reason) {
        TextIdManifest manifest = GraphManifest.parseJson(graph.manifestJson()).textIds();
        List<MappedFile> openFiles = new ArrayList<>();
        var ids = new IdDictionary(graph.idFiles().size(), index -> {
            try {
                openFiles.add(blobs.openBlob(graph.idFiles().get(index)));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            return new IdFile(manifest.files().get(index), openFiles.getLast().getSegment());
        });
        try {
            return ids.translateMessage(reason);
        } catch (UncheckedIOException | FailedDependencyResponse _) {
            return reason + " (Ids are shown as numbers, because the graph's id files were unavailable.)";
        } finally {
            openFiles.forEach(MappedFile::close);
        }
    }
}
