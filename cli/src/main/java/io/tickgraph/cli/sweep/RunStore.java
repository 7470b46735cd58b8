package io.tickgraph.cli.sweep;

import io.tickgraph.engine.results.BuildInfo;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.PendingFile;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.protocol.state.ScenarioSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;

/** Keeps each run's results in a directory named by the hash of its inputs, so a changed input never reuses a result. */
final class RunStore {
    static final String DIRECTORY_NAME = "runs";

    private static final int HASH_LENGTH = 20;

    private final Path directory;
    private final String sharedInputs;

    RunStore(Path directory, String graphHash) throws IOException {
        this.directory = directory;
        sharedInputs = BuildInfo.readProductVersion() + "\n" + graphHash;
    }

    RunTask createTask(Scenario scenario, Optional<RunTask.ForkPoint> forkPoint, ScenarioSource source) {
        String origin = forkPoint
                .map(point -> point.parent().hash() + "@" + point.tick())
                .orElse("");
        String hash = DigestUtils.sha256Hex(String.join("\n", sharedInputs, origin, scenario.toJson()))
                .substring(0, HASH_LENGTH);
        return new RunTask(scenario, forkPoint, hash, directory.resolve(hash), source);
    }

    /** A run whose {@code ticks.csv} was altered or deleted counts as missing. */
    boolean isComplete(RunTask task) throws IOException {
        Optional<ManifestFile> manifest = ManifestFile.readFile(task.directory().resolve(ManifestFile.FILE_NAME));
        return manifest.isPresent() && manifest.get().isIntact(task.directory().resolve(TicksWriter.FILE_NAME));
    }

    /** Makes the tasks with {@code hashes} incomplete, so that they are executed again. */
    void discardResults(Set<String> hashes) throws IOException {
        for (String hash : hashes) {
            Files.deleteIfExists(directory.resolve(hash, "manifest.json"));
            Files.deleteIfExists(directory.resolve(hash, TicksWriter.FILE_NAME));
        }
    }

    /** Returns the id that distinguishes this sweep's runs from all others on a cluster; creates it on first use. */
    String readSweepId() throws IOException {
        Path path = directory.resolve(".sweep-id");
        if (!Files.exists(path)) {
            try (var file = new PendingFile(path)) {
                Files.writeString(file.getPartialPath(), HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
                file.commitFile();
            }
        }
        return Files.readString(path).strip();
    }
}
