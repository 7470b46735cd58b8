package io.tickgraph.cli.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.results.BuildInfo;
import io.tickgraph.results.PendingFile;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.RunFile;
import io.tickgraph.results.TicksWriter;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.Sweep;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/** Keeps each run's results in a directory named by the hash of its inputs, so a changed input never reuses a result. */
final class RunStore {
    static final String DIRECTORY_NAME = "runs";

    private static final String ID_FILE_NAME = ".sweep-id";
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
        List<Provenance.Ancestor> ancestors = forkPoint
                .map(point -> List.of(new Provenance.Ancestor(point.parent().scenario(), point.tick())))
                .orElse(List.of());
        return createTask(scenario, forkPoint, ancestors, origin, source);
    }

    /** Creates the task that continues {@code earlier} under {@code scenario}, which has no history. */
    RunTask createContinuation(Scenario scenario, Sweep.EarlierRun earlier, ScenarioSource source) {
        var ancestors = new ArrayList<Provenance.Ancestor>();
        earlier.lineage().forEach((firstTick, ancestor) -> {
            Integer nextTick = earlier.lineage().higherKey(firstTick);
            ancestors.add(new Provenance.Ancestor(ancestor, nextTick == null ? earlier.getLastTick() : nextTick - 1));
        });
        // A manifest also has the top-level keys of the listed ancestors, which the fork's scenario lacks.
        String origin = Lineages.isListed(ancestors.size())
                ? earlier.lineage().values().stream().map(Scenario::toJson).collect(Collectors.joining())
                : "";
        return createTask(earlier.createFork(scenario), Optional.empty(), List.copyOf(ancestors), origin, source);
    }

    private RunTask createTask(
            Scenario scenario,
            Optional<RunTask.ForkPoint> forkPoint,
            List<Provenance.Ancestor> ancestors,
            String origin,
            ScenarioSource source) {
        String hash = DigestUtils.sha256Hex(String.join("\n", sharedInputs, origin, scenario.toJson()))
                .substring(0, HASH_LENGTH);
        return new RunTask(scenario, forkPoint, ancestors, hash, directory.resolve(hash), source, Optional.empty());
    }

    /** A run counts as missing if any of its files was altered or deleted, or if they are those of another run. */
    boolean isComplete(RunTask task, GraphManifest graph) throws IOException {
        Provenance provenance = task.createProvenance(graph);
        try {
            return ResultDirectory.hasCompleteResults(task.directory(), provenance);
        } catch (InvalidInputException damagedManifest) {
            discardResults(Set.of(task.hash()));
            return false;
        }
    }

    /** Deletes the results of an incomplete task that a new execution would refuse to replace, and no other file. */
    void deleteRemnants(RunTask task, Set<String> tableFileNames) throws IOException {
        for (String name : tableFileNames) {
            Files.deleteIfExists(task.directory().resolve(name));
        }
        Files.deleteIfExists(task.directory().resolve(TicksWriter.FILE_NAME));
        Files.deleteIfExists(task.directory().resolve(RunFile.FILE_NAME));
    }

    /** Makes the tasks with {@code hashes} incomplete, so that they are executed again. */
    void discardResults(Set<String> hashes) throws IOException {
        for (String hash : hashes) {
            Files.deleteIfExists(directory.resolve(hash, "manifest.json"));
            Files.deleteIfExists(directory.resolve(hash, TicksWriter.FILE_NAME));
        }
    }

    /** Returns the directory for a temporary copy of the graph. */
    Path getScratchDirectory() {
        return directory.resolve(".merged-graph");
    }

    /** Returns the file that records that this sweep added the graph {@code graphId} to the cluster that has {@code token}. */
    Path getGraphMarker(String graphId, String token) throws IOException {
        String ownerHash = DigestUtils.sha256Hex(readSweepId() + token).substring(0, HASH_LENGTH);
        return directory.resolve(".graph-" + ownerHash + "-" + graphId);
    }

    /**
     * Returns the id that distinguishes this sweep's runs from all others on a cluster; creates it on first use. The id
     * is bound to the directory's inode, so a renamed directory keeps it, and a copy has no claim to the original's runs.
     * A snapshot of the file system has the same inode number, so the directory's last path is recorded too.
     */
    String readSweepId() throws IOException {
        String inode = readInode(directory);
        List<String> lines = readIdLines(directory);
        boolean ownsId = lines.size() > 1 && lines.get(1).equals(inode) && !hasOriginal(lines);
        if (!ownsId && !lines.isEmpty()) {
            System.err.println(directory + " is a copy, or an earlier release created it."
                    + " The runs that were submitted for it before stay on the cluster.");
        }
        String sweepId = ownsId ? lines.getFirst() : HexFormat.of().toHexDigits(new SecureRandom().nextLong());
        List<String> newLines =
                List.of(sweepId, inode, directory.toRealPath().toUri().toString());
        if (!newLines.equals(lines)) {
            try (var file = new PendingFile(directory.resolve(ID_FILE_NAME))) {
                Files.write(file.getPartialPath(), newLines);
                file.commitFile();
            }
        }
        return sweepId;
    }

    /** Returns whether the path in {@code idLines} is another directory that still owns their id. */
    private boolean hasOriginal(List<String> idLines) throws IOException {
        if (idLines.size() < 3) {
            return false;
        }
        Path original;
        try {
            original = Path.of(URI.create(idLines.get(2)));
        } catch (IllegalArgumentException damagedLine) {
            return true; // A new id has no claim to any run.
        }
        List<String> originalLines = readIdLines(original);
        return originalLines.contains(idLines.getFirst())
                && originalLines.contains(readInode(original))
                && !Files.isSameFile(original, directory);
    }

    private static String readInode(Path path) throws IOException {
        return Files.getAttribute(path, "unix:ino").toString();
    }

    private static List<String> readIdLines(Path runsDirectory) throws IOException {
        Path file = runsDirectory.resolve(ID_FILE_NAME);
        return Files.exists(file) ? Files.readAllLines(file) : List.of();
    }
}
