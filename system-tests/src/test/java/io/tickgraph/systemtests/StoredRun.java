package io.tickgraph.systemtests;

import io.tickgraph.server.api.ApiJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * An entry of a fixture's {@code runs.json}. Paths are relative to the fixture.
 *
 * @param tick a committed tick of a paused run; otherwise the tick of the snapshot that the release exported
 * @param overrides with {@code scenario}, the inputs for which the reference engine computes a paused run's results
 */
record StoredRun(long id, Kind kind, int tick, String scenario, String graph, List<String> overrides) {
    private static final String FILE_NAME = "runs.json";

    enum Kind {
        COMPLETED,
        /** A completed run that uses a rule which a later release corrects. */
        AFFECTED,
        PAUSED
    }

    static List<StoredRun> readList(Path fixture) throws IOException {
        return List.of(ApiJson.MAPPER.readValue(fixture.resolve(FILE_NAME).toFile(), StoredRun[].class));
    }

    static void writeList(Path fixture, List<StoredRun> runs) throws IOException {
        ApiJson.MAPPER.writeValue(fixture.resolve(FILE_NAME).toFile(), runs);
    }

    Workload getWorkload(Path fixture) throws IOException {
        return Workload.ofStoredRun(fixture.resolve(scenario), fixture.resolve(graph))
                .withOverrides(overrides.toArray(String[]::new));
    }

    Path getResultDirectory(Path fixture) {
        return fixture.resolve("results-" + id);
    }
}
