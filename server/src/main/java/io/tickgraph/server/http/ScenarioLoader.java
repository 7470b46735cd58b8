package io.tickgraph.server.http;

import io.javalin.http.FailedDependencyResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.ScenarioFile;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.StoredVersion;
import io.tickgraph.server.api.RunInputs;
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
    /** The limit of the ancestors that are loaded together, which takes several times that of the heap. */
    private static final long MAX_LINEAGE_BYTES = 128L << 20;

    private final ClusterBlobs blobs;
    private final ManifestBudget budget = new ManifestBudget();

    /** Concurrent requests share one instance, which stays until the heap needs its space. */
    private final Map<BlobRef, SoftReference<ScenarioFile>> filesByBlob = new HashMap<>();

    private final Map<BlobRef, SoftReference<ScenarioFile>> schemasByBlob = new HashMap<>();

    ScenarioLoader(ClusterBlobs blobs) {
        this.blobs = blobs;
    }

    static long sumLineageBytes(RunSpec spec) {
        return spec.listLineage().stream().mapToLong(RunSpec::getScenarioBytes).sum();
    }

    /** {@code advice} ends the error message. */
    static void checkLineageBytes(long lineageBytes, String advice) {
        if (lineageBytes > MAX_LINEAGE_BYTES) {
            throw new InvalidInputException("The scenarios of the fork's ancestors have "
                    + Math.ceilDiv(lineageBytes, 1 << 20) + " MiB, the limit is " + (MAX_LINEAGE_BYTES >> 20)
                    + " MiB. " + advice);
        }
    }

    /** Returns {@code spec} with its own scenario resident. */
    RunSpec loadScenario(RunSpec spec) {
        return loadSince(spec, Integer.MAX_VALUE);
    }

    /** Returns {@code spec} with the scenarios of the ticks from {@code firstTick} on resident. */
    RunSpec loadSince(RunSpec spec, int firstTick) {
        return loadSince(spec, firstTick, this::readFile);
    }

    /** Like {@link #loadSince}, but loads only the plans and the result schemas. */
    RunSpec loadSchemas(RunSpec spec, int firstTick) {
        return loadSince(spec, firstTick, this::readSchemas);
    }

    /** Large lineages are described one at a time. */
    RunInputs describeInputs(RunRecord run) {
        RunSpec spec = run.getSpec();
        try (ManifestBudget.Reservation _ = budget.reserveCharacters(sumListedBytes(spec))) {
            return RunViews.describeInputs(run.withSpec(loadSchemas(loadListed(spec), 0)));
        }
    }

    /**
     * Passes {@code parent} to {@code task}, with the scenarios resident that a fork at {@code tick} needs: the parent's own,
     * that of {@code tick}, and its ancestors' if they are listed. Tasks with large lineages execute one at a time.
     */
    <T> T executeForkTask(RunRecord parent, int tick, Function<RunRecord, T> task) {
        RunSpec spec = parent.getSpec();
        RunSpec origin = spec.getSpecAt(tick);
        try (ManifestBudget.Reservation _ = budget.reserveCharacters(sumListedBytes(spec) + sumListedBytes(origin))) {
            int earliestForkTick = isListed(origin) ? -1 : origin.getForkTick();
            return task.apply(parent.withSpec(
                    loadRange(loadListed(spec), earliestForkTick, origin.getForkTick(), this::readFile)));
        }
    }

    /** Returns the size of the scenario of {@code spec}, and of its ancestors' if they are listed. */
    static long sumListedBytes(RunSpec spec) {
        return isListed(spec) ? sumLineageBytes(spec) : spec.getScenarioBytes();
    }

    private static boolean isListed(RunSpec spec) {
        return Lineages.isListed(spec.ancestors().getCount());
    }

    private RunSpec loadListed(RunSpec spec) {
        return isListed(spec) ? loadSince(spec, 0) : loadScenario(spec);
    }

    private static RunSpec loadSince(RunSpec spec, int firstTick, Function<BlobRef, ScenarioFile> reader) {
        return loadRange(spec, spec.listSpecsSince(firstTick).getLast().getForkTick(), Integer.MAX_VALUE, reader);
    }

    private static RunSpec loadRange(
            RunSpec spec, int firstForkTick, int lastForkTick, Function<BlobRef, ScenarioFile> reader) {
        return spec.mapLineage(
                other -> other.isResident() || other.getForkTick() < firstForkTick || other.getForkTick() > lastForkTick
                        ? other
                        : other.loadScenario(
                                reader.apply(other.scenarioFile().orElseThrow().blob())));
    }

    /** Returns a file whose scenario has only its version, like that of a spec that is not resident. */
    private ScenarioFile readSchemas(BlobRef blob) {
        return findCachedFile(schemasByBlob, blob).orElseGet(() -> {
            ScenarioFile file = readFile(blob);
            return cacheFile(
                    schemasByBlob,
                    blob,
                    new ScenarioFile(
                            file.runId(),
                            file.readSequence(),
                            StoredVersion.extractVersion(file.scenarioJson()),
                            file.globalPlan(),
                            file.resultSchema()));
        });
    }

    private ScenarioFile readFile(BlobRef blob) {
        return findCachedFile(filesByBlob, blob).orElseGet(() -> {
            // A file that is slow to fetch must not delay the requests for the others.
            try (MappedFile file = blobs.openBlob(blob)) {
                return decodeFile(blob, file);
            } catch (FailedDependencyResponse | IOException exception) {
                throw new ServiceUnavailableResponse("Cannot read the run's scenario: " + exception.getMessage());
            }
        });
    }

    private synchronized ScenarioFile decodeFile(BlobRef blob, MappedFile file) {
        return findCachedFile(filesByBlob, blob)
                .orElseGet(() -> cacheFile(
                        filesByBlob, blob, ScenarioFile.decode(file.getSegment().toArray(ValueLayout.JAVA_BYTE))));
    }

    private synchronized Optional<ScenarioFile> findCachedFile(
            Map<BlobRef, SoftReference<ScenarioFile>> cache, BlobRef blob) {
        return Optional.ofNullable(cache.get(blob)).map(SoftReference::get);
    }

    private synchronized ScenarioFile cacheFile(
            Map<BlobRef, SoftReference<ScenarioFile>> cache, BlobRef blob, ScenarioFile content) {
        cache.values().removeIf(reference -> reference.refersTo(null));
        cache.put(blob, new SoftReference<>(content));
        return content;
    }
}
