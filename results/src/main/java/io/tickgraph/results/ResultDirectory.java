package io.tickgraph.results;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.scenario.Scenario;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Replaces the results in an {@link OutputDirectory} as a set, so that it never holds the files of two runs. The
 * previous results stay unchanged until {@link #commitResults}.
 */
public final class ResultDirectory implements AutoCloseable {
    private static final int JAR_NAME_HASH_LENGTH = 16;

    private final OutputDirectory output;
    private final Path directory;
    private final Path stagingDirectory;
    private final Closeable release;
    private final Provenance provenance;
    private final RunDetails details;
    private final Set<String> newFileNames;
    private final ManifestFile manifest;
    private String warning = "";

    private ResultDirectory(
            OutputDirectory output,
            Closeable release,
            Provenance provenance,
            RunDetails details,
            Set<String> newFileNames)
            throws IOException {
        checkReplaceable(output, provenance, newFileNames);
        this.output = output;
        this.release = release;
        this.provenance = provenance;
        this.details = details;
        this.newFileNames = newFileNames;
        manifest = ManifestFile.createForRun(provenance);
        directory = output.getPath();
        stagingDirectory = output.getStagingDirectory();
    }

    /** Creates {@code directory}, locks it until {@link #close}, and calls {@link #checkReplaceable}. */
    public static ResultDirectory open(
            Path directory, Provenance provenance, RunDetails details, Set<String> newFileNames) throws IOException {
        var output = OutputDirectory.lockDirectory(directory, OutputDirectory.Kind.RUN);
        try {
            return new ResultDirectory(output, output::close, provenance, details, newFileNames);
        } catch (IOException | RuntimeException exception) {
            output.close();
            throw exception;
        }
    }

    /** Like {@link #open(Path, Provenance, RunDetails, Set)}, but {@code output} stays locked after {@link #close}. */
    public static ResultDirectory open(
            OutputDirectory output, Provenance provenance, RunDetails details, Set<String> newFileNames)
            throws IOException {
        output.resetStagingDirectory();
        return new ResultDirectory(output, output::discardStagedFiles, provenance, details, newFileNames);
    }

    /**
     * Refuses a directory in which {@code newFileNames} would replace a file that is not a result, or in which results
     * of other or unknown inputs would remain. Those may be the user's own files, so they are not deleted.
     */
    public static void checkReplaceable(OutputDirectory output, Provenance provenance, Set<String> newFileNames)
            throws IOException {
        Path directory = output.getPath();
        Optional<ManifestFile> previous = output.readPublishedManifest();
        RunFile.checkReplaceable(directory);
        checkFilesOwned(output, newFileNames);
        if (previous.isPresent() && previous.get().hasSameInputs(ManifestFile.createForRun(provenance))) {
            return;
        }
        boolean hasUnlistedTables = previous.isPresent() && !previous.get().hasFileList();
        var remainingNames = new ArrayList<String>();
        for (String name : listFileNames(directory)) {
            boolean isReplaced = newFileNames.contains(name) || name.equals(TicksWriter.FILE_NAME);
            if (!isReplaced
                    && (StateFile.parseTick(name).isPresent()
                            || (hasUnlistedTables && mayBeOutputTable(directory.resolve(name))))) {
                remainingNames.add(name);
            }
        }
        if (!remainingNames.isEmpty()) {
            throw new InvalidInputException(directory + " holds results of "
                    + (previous.isPresent() ? "another" : "an unknown") + " run that this run would not replace: "
                    + String.join(", ", remainingNames) + ". Move or delete them, or choose another output directory.");
        }
    }

    /** Returns whether {@code directory} has the unaltered results of all ticks of {@code provenance}. */
    public static boolean hasCompleteResults(Path directory, Provenance provenance) throws IOException {
        ManifestFile manifest =
                ManifestFile.readFile(directory.resolve(ManifestFile.FILE_NAME)).orElse(null);
        int finalTick = provenance.scenario().getFinalTick();
        if (manifest == null
                || RunFile.findAlteration(directory, true).isPresent()
                || !manifest.hasSameInputs(ManifestFile.createForRun(provenance))
                || manifest.parseFirstTick(finalTick) != 0
                || manifest.parseFinalTick(finalTick) != finalTick) {
            return false;
        }
        for (String name : manifest.getFileNames()) {
            if (!manifest.isIntact(directory.resolve(name))) {
                return false;
            }
        }
        return true;
    }

    /** A manifest lists no state file, and that of release 0.1.0 no file at all. */
    private static void checkFilesOwned(OutputDirectory output, Set<String> newFileNames) throws IOException {
        Optional<ManifestFile> previous = output.readPublishedManifest();
        var names = new HashSet<>(newFileNames);
        names.add(TicksWriter.FILE_NAME);
        if (previous.isPresent()) {
            for (String name : Set.copyOf(names)) {
                if (StateFile.parseTick(name).isPresent()
                        || (!previous.get().hasFileList()
                                && mayBeOutputTable(output.getPath().resolve(name)))) {
                    names.remove(name);
                }
            }
        }
        output.checkFilesOwned(names);
    }

    /** Returns the name of the scenario's jar in a result directory; empty for a built-in model. */
    public static Optional<String> findJarFileName(Scenario scenario) {
        return scenario.getModelJarSha256()
                .map(hash -> "model-" + hash.substring(0, Math.min(hash.length(), JAR_NAME_HASH_LENGTH)) + ".jar");
    }

    public static boolean isTableFileName(String name) {
        return name.endsWith(".csv") || name.endsWith(".parquet");
    }

    /** Returns the directory for the new tables and state files. */
    public Path getStagingDirectory() {
        return stagingDirectory;
    }

    /** Makes {@code run.json} record why the new tables may lack rows. An empty {@code text} records nothing. */
    public void setWarning(String text) {
        warning = text;
    }

    /** Replaces the previous results with {@code ticks} and the staged files, and writes the manifest last. */
    public void commitResults(TicksWriter ticks, Map<String, WrittenFile> tableFiles) throws IOException {
        Path stagedTicks = stagingDirectory.resolve(TicksWriter.FILE_NAME);
        ticks.commitFile(stagedTicks);
        manifest.setTicks(ticks.getFirstTick(), ticks.getLastTick(), ticks.getLastDigest());
        manifest.addFile(TicksWriter.FILE_NAME, stagedTicks, ticks.getColumns());
        tableFiles.forEach(manifest::addFile);
        stageModelJars();
        keepTablesOfSameRun();
        RunFile.writeFile(stagingDirectory, details, provenance.graph().graphId(), manifest.computeFileHash(), warning);
        checkFilesOwned(output, newFileNames); // A user may have created one during the run.
        output.commitFiles(manifest);
    }

    /** Deletes the staged files, unless they are complete and only their publication failed. */
    @Override
    public void close() throws IOException {
        release.close();
    }

    private void stageModelJars() throws IOException {
        for (Scenario scenario : provenance.mapScenariosByFirstTick().values()) {
            String name = findJarFileName(scenario).orElse(null);
            byte[] content = scenario.getModelJar();
            if (name != null && content.length > 0 && !manifest.getFileNames().contains(name)) {
                try (var file = new PendingFile(stagingDirectory.resolve(name))) {
                    Files.write(file.getPartialPath(), content);
                    file.commitFile();
                }
                manifest.addHash(name, DigestUtils.sha256Hex(content));
            }
        }
    }

    /** The tables of a run may be downloaded one at a time. */
    private void keepTablesOfSameRun() throws IOException {
        Optional<ManifestFile> previous = output.readPublishedManifest().filter(manifest::hasSameTicks);
        if (previous.isPresent()) {
            Set<String> stagedNames = manifest.getFileNames();
            for (String name : listFileNames(directory)) {
                if (!stagedNames.contains(name) && previous.get().isIntact(directory.resolve(name))) {
                    manifest.copyEntry(name, previous.get());
                    if (warning.isEmpty() && isTableFileName(name)) {
                        warning = RunFile.readWarning(directory);
                    }
                }
            }
        }
    }

    private static boolean mayBeOutputTable(Path file) throws IOException {
        if (!file.toString().endsWith(".csv") || !Files.isRegularFile(file)) {
            return file.toString().endsWith(".parquet");
        }
        byte[] expectedPrefix = "tick,".getBytes(StandardCharsets.UTF_8);
        try (var input = Files.newInputStream(file)) {
            return Arrays.equals(input.readNBytes(expectedPrefix.length), expectedPrefix);
        }
    }

    public static List<String> listFileNames(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .sorted()
                    .toList();
        }
    }
}
