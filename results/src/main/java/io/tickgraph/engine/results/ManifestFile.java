package io.tickgraph.engine.results;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;

/** Writes {@code manifest.json}. Its content depends on neither the engine nor the graph's sharding. */
public final class ManifestFile {
    private static final int FORMAT_VERSION = 1;

    private ManifestFile() {}

    /** {@code lastTick} is the last tick of the result files; it is below the scenario's for an unfinished run. */
    public static void writeManifest(
            Path outputDirectory, Scenario scenario, GraphManifest graph, int lastTick, long finalDigest)
            throws IOException {
        var mapper = new ObjectMapper();
        ObjectNode manifest = mapper.createObjectNode()
                .put("format_version", FORMAT_VERSION)
                .put("version", readProductVersion())
                .put("seed", scenario.getSeed())
                .put("graph_hash", graph.contentHash())
                .put("model_hash", scenario.computeModelHash())
                .put("final_tick", lastTick)
                .put("final_digest", HexFormat.of().toHexDigits(finalDigest))
                .set("scenario", mapper.readTree(scenario.toJson()));
        try (var file = new PendingFile(outputDirectory.resolve("manifest.json"))) {
            Files.writeString(file.getPartialPath(), manifest.toPrettyString() + "\n");
            file.commitFile();
        }
    }

    public static String readProductVersion() throws IOException {
        try (InputStream input = Objects.requireNonNull(ManifestFile.class.getResourceAsStream("version.txt"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
        }
    }
}
