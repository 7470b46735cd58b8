package io.tickgraph.server.http;

import io.javalin.http.FailedDependencyResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.ScenarioFile;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads the scenarios that have left the commit log, for request threads. Thread-safe. */
final class ScenarioLoader {
    /** The limit of a fork's ancestors. Validating the fork and serving its inputs take several times that of the heap. */
    static final long MAX_LINEAGE_BYTES = 128L << 20;

    private final ClusterBlobs blobs;
    private final ManifestBudget budget = new ManifestBudget();

    /** Concurrent requests share one instance, which stays until the heap needs its space. */
    private final Map<BlobRef, SoftReference<ScenarioFile>> filesByBlob = new HashMap<>();

    ScenarioLoader(ClusterBlobs blobs) {
        this.blobs = blobs;
    }

    static long sumLineageBytes(RunSpec spec) {
        return spec.listLineage().stream().mapToLong(RunSpec::getScenarioBytes).sum();
    }

    /** Returns {@code spec} with its own scenario resident. */
    RunSpec loadScenario(RunSpec spec) {
        return loadSince(spec, Integer.MAX_VALUE);
    }

    /** Returns {@code spec} with the scenarios of the ticks from {@code firstTick} on resident. */
    RunSpec loadSince(RunSpec spec, int firstTick) {
        int earliestForkTick = spec.listSpecsSince(firstTick).getLast().getForkTick();
        return spec.mapLineage(other -> other.isResident() || other.getForkTick() < earliestForkTick
                ? other
                : other.loadScenario(readFile(other.scenarioFile().orElseThrow().blob())));
    }

    /** Passes {@code run} with all of its scenarios resident to {@code task}. Tasks with large lineages execute one at a time. */
    <T> T executeTask(RunRecord run, Function<RunRecord, T> task) {
        try (ManifestBudget.Reservation _ = budget.reserveCharacters(sumLineageBytes(run.getSpec()))) {
            return task.apply(loadLineage(run));
        }
    }

    RunRecord loadLineage(RunRecord run) {
        return run.withSpec(loadSince(run.getSpec(), 0));
    }

    private ScenarioFile readFile(BlobRef blob) {
        return findCachedFile(blob).orElseGet(() -> {
            // A file that is slow to fetch must not delay the requests for the others.
            try (MappedFile file = blobs.openBlob(blob)) {
                return decodeFile(blob, file);
            } catch (FailedDependencyResponse | IOException exception) {
                throw new ServiceUnavailableResponse("Cannot read the run's scenario: " + exception.getMessage());
            }
        });
    }

    private synchronized Optional<ScenarioFile> findCachedFile(BlobRef blob) {
        return Optional.ofNullable(filesByBlob.get(blob)).map(SoftReference::get);
    }

    private synchronized ScenarioFile decodeFile(BlobRef blob, MappedFile file) {
        return findCachedFile(blob).orElseGet(() -> {
            ScenarioFile content = ScenarioFile.decode(file.getSegment().toArray(ValueLayout.JAVA_BYTE));
            filesByBlob.values().removeIf(reference -> reference.refersTo(null));
            filesByBlob.put(blob, new SoftReference<>(content));
            return content;
        });
    }
}
