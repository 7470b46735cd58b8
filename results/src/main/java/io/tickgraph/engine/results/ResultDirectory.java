package io.tickgraph.engine.results;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.scenario.Scenario;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.file.PathUtils;

/**
 * Replaces the results in an output directory as a set, so that it never holds the files of two runs. New files are
 * staged in a subdirectory, and the previous results stay unchanged until {@link #commitResults}.
 */
public final class ResultDirectory implements AutoCloseable {
    private static final String STAGING_DIRECTORY_NAME = "tickgraph-scratch-results";
    private static final String LOCK_FILE_NAME = ".lock";
    private static final int JAR_NAME_HASH_LENGTH = 16;

    private final Path directory;
    private final Path stagingDirectory;
    private final FileChannel lockFile;
    private final Provenance provenance;
    private final RunDetails details;
    private final ManifestFile manifest;

    private ResultDirectory(Path directory, FileChannel lockFile, Provenance provenance, RunDetails details)
            throws IOException {
        this.directory = directory;
        this.lockFile = lockFile;
        this.provenance = provenance;
        this.details = details;
        manifest = ManifestFile.createForRun(provenance);
        stagingDirectory = directory.resolve(STAGING_DIRECTORY_NAME);
    }

    /** Creates and locks {@code directory} after {@link #checkReplaceable}. */
    public static ResultDirectory open(
            Path directory, Provenance provenance, RunDetails details, Set<String> newFileNames) throws IOException {
        checkReplaceable(directory, provenance, newFileNames);
        Path stagingDirectory =
                Files.createDirectories(Files.createDirectories(directory).resolve(STAGING_DIRECTORY_NAME));
        FileChannel lockFile = FileChannel.open(
                stagingDirectory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock(lockFile)) {
                throw new InvalidInputException("Another tickgraph command is writing results to " + directory
                        + ". Wait for it, or choose another output directory.");
            }
            var results = new ResultDirectory(directory, lockFile, provenance, details);
            results.recoverFromInterruption();
            return results;
        } catch (IOException | RuntimeException exception) {
            lockFile.close();
            throw exception;
        }
    }

    /**
     * Refuses a directory in which results of other inputs would remain: those that its manifest does not list, and
     * that are not among {@code newFileNames}. They may be the user's own files, so they are not deleted.
     */
    public static void checkReplaceable(Path directory, Provenance provenance, Set<String> newFileNames)
            throws IOException {
        Optional<ManifestFile> previous = ManifestFile.readFile(directory.resolve(ManifestFile.FILE_NAME));
        RunFile.checkReplaceable(directory);
        if (previous.isEmpty() || previous.get().hasSameInputs(ManifestFile.createForRun(provenance))) {
            return;
        }
        var remainingNames = new ArrayList<String>();
        for (String name : listFileNames(directory)) {
            boolean isReplaced = newFileNames.contains(name) || name.equals(TicksWriter.FILE_NAME);
            if (!isReplaced
                    && (StateFile.parseTick(name).isPresent()
                            || (!previous.get().hasFileList() && mayBeOutputTable(directory.resolve(name))))) {
                remainingNames.add(name);
            }
        }
        if (!remainingNames.isEmpty()) {
            throw new InvalidInputException(directory
                    + " holds results of another run that this run would not replace: "
                    + String.join(", ", remainingNames) + ". Move or delete them, or choose another output directory.");
        }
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

    /** Replaces the previous results with {@code ticks} and the staged files, and writes the manifest last. */
    public void commitResults(TicksWriter ticks, Map<String, WrittenFile> tableFiles) throws IOException {
        Path stagedTicks = stagingDirectory.resolve(TicksWriter.FILE_NAME);
        ticks.commitFile(stagedTicks);
        manifest.setTicks(ticks.getFirstTick(), ticks.getLastTick(), ticks.getLastDigest());
        manifest.addFile(TicksWriter.FILE_NAME, stagedTicks, ticks.getColumns());
        tableFiles.forEach(manifest::addFile);
        stageModelJars();
        keepTablesOfSameRun();
        RunFile.writeFile(stagingDirectory, details, provenance.graph().graphId(), manifest.computeFileHash());
        manifest.writeFile(stagingDirectory.resolve(ManifestFile.FILE_NAME));
        publishStagedFiles(manifest);
    }

    /** Deletes the staged files, unless they are complete and only their publication failed. */
    @Override
    public void close() throws IOException {
        lockFile.close(); // NFS cannot remove the directory of an open file.
        if (!Files.exists(stagingDirectory.resolve(ManifestFile.FILE_NAME))) {
            PathUtils.deleteDirectory(stagingDirectory);
        }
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
        Optional<ManifestFile> previous = readPublishedManifest().filter(manifest::hasSameTicks);
        if (previous.isPresent()) {
            Set<String> stagedNames = manifest.getFileNames();
            for (String name : listFileNames(directory)) {
                if (!stagedNames.contains(name) && previous.get().isIntact(directory.resolve(name))) {
                    manifest.copyEntry(name, previous.get());
                }
            }
        }
    }

    /** A staged manifest marks a complete set of files, whose publication may have begun. */
    private void recoverFromInterruption() throws IOException {
        Optional<ManifestFile> staged = ManifestFile.readFile(stagingDirectory.resolve(ManifestFile.FILE_NAME));
        if (staged.isPresent()) {
            publishStagedFiles(staged.get());
        }
        for (String name : listFileNames(stagingDirectory)) {
            if (!name.equals(LOCK_FILE_NAME)) {
                PathUtils.delete(stagingDirectory.resolve(name));
            }
        }
    }

    /** Can be repeated after an interruption at any step. */
    private void publishStagedFiles(ManifestFile stagedManifest) throws IOException {
        Set<String> previousNames =
                readPublishedManifest().map(ManifestFile::getFileNames).orElse(Set.of());
        Set<String> newNames = stagedManifest.getFileNames();
        for (String name : listFileNames(directory)) {
            if (previousNames.contains(name) && !newNames.contains(name)) {
                Files.delete(directory.resolve(name));
            }
        }
        Files.deleteIfExists(directory.resolve(ManifestFile.FILE_NAME));
        for (String name : listFileNames(stagingDirectory)) {
            if (isTableFileName(name) || newNames.contains(name) || name.equals(RunFile.FILE_NAME)) {
                publishFile(name);
            }
        }
        PendingFile.syncDirectory(directory);
        publishFile(ManifestFile.FILE_NAME);
        PendingFile.syncDirectory(directory);
    }

    private void publishFile(String name) throws IOException {
        Files.move(stagingDirectory.resolve(name), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private Optional<ManifestFile> readPublishedManifest() throws IOException {
        return ManifestFile.readFile(directory.resolve(ManifestFile.FILE_NAME));
    }

    private static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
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
