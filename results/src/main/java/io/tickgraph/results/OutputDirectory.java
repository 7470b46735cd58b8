package io.tickgraph.results;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOSupplier;

/**
 * A locked directory whose files are replaced as a set. The new files are written to a staging directory, their
 * manifest last. The staged manifest is the commit point: after it, the next command completes an interrupted
 * publication; before it, the previous files are unchanged.
 */
public final class OutputDirectory implements AutoCloseable {
    private static final String LOCK_FILE_NAME = ".lock";

    /** The sets of files that a directory can hold. {@code unlistedNames} belong to a set, but not to its manifest. */
    public enum Kind {
        RUN("tickgraph-scratch-results", ManifestFile.FILE_NAME, Set.of(RunFile.FILE_NAME)),
        SWEEP("tickgraph-scratch-sweep", "sweep.json", Set.of("report.html", "cluster-runs.csv")),
        CALIBRATION("tickgraph-scratch-calibration", "calibration.json", Set.of("report.html"));

        private final String stagingName;
        private final String manifestName;

        @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
        private final Set<String> unlistedNames;

        Kind(String stagingName, String manifestName, Set<String> unlistedNames) {
            this.stagingName = stagingName;
            this.manifestName = manifestName;
            this.unlistedNames = unlistedNames;
        }
    }

    private final Path directory;
    private final Path stagingDirectory;
    private final Kind kind;
    private final LockFile lock;

    private OutputDirectory(Path directory, Kind kind, LockFile lock) {
        this.directory = directory;
        this.kind = kind;
        this.lock = lock;
        stagingDirectory = directory.resolve(kind.stagingName);
    }

    /** Creates and locks {@code directory}, and completes or removes what an interrupted command left in it. */
    public static OutputDirectory lockDirectory(Path directory, Kind kind) throws IOException {
        LockFile lock = LockFile.tryLock(Files.createDirectories(directory).resolve(kind.stagingName, LOCK_FILE_NAME))
                .orElseThrow(() -> new InvalidInputException("Another tickgraph command is writing results to "
                        + directory + ". Wait for it, or choose another output directory."));
        try {
            var output = new OutputDirectory(directory, kind, lock);
            output.resetStagingDirectory();
            return output;
        } catch (IOException | RuntimeException exception) {
            lock.close();
            throw exception;
        }
    }

    /** Refuses to replace or delete a table in {@code directory} that is among the command's {@code inputFiles}. */
    public static void checkInputsKept(Path directory, Kind kind, Collection<Path> inputFiles) throws IOException {
        ManifestFile previous =
                ManifestFile.readFile(directory.resolve(kind.manifestName)).orElse(null);
        if (previous == null) {
            return;
        }
        for (Path input : inputFiles) {
            Path file = Files.isRegularFile(input) ? input.toRealPath() : input;
            String name = String.valueOf(file.getFileName());
            if ((previous.getFileNames().contains(name) || !previous.hasFileList())
                    && ResultDirectory.isTableFileName(name)
                    && Files.isSameFile(file.resolveSibling(""), directory)) {
                throw new InvalidInputException(input + " is an input of this command, and one of the results in "
                        + directory + " that it would replace. Move it, or choose another output directory.");
            }
        }
    }

    /** Refuses to replace {@code file} alone if a manifest in its directory lists it. */
    public static void checkFileUnlisted(Path file) throws IOException {
        for (Kind kind : Kind.values()) {
            Path manifest = file.resolveSibling(kind.manifestName);
            if (Files.exists(file) && ManifestFile.listsFile(manifest, String.valueOf(file.getFileName()))) {
                throw new InvalidInputException(
                        file + " belongs to the results that " + manifest + " describes. Choose another output.");
            }
        }
    }

    public Path getPath() {
        return directory;
    }

    public Path getStagingDirectory() {
        return stagingDirectory;
    }

    public Optional<ManifestFile> readPublishedManifest() throws IOException {
        return ManifestFile.readFile(directory.resolve(kind.manifestName));
    }

    /** Refuses to replace a file among {@code newFileNames} that does not belong to the published set. */
    public void checkFilesOwned(Collection<String> newFileNames) throws IOException {
        Optional<ManifestFile> previous = readPublishedManifest();
        Set<String> listedNames = previous.map(ManifestFile::getFileNames).orElse(Set.of());
        List<String> foreignNames = newFileNames.stream()
                .filter(name -> !listedNames.contains(name))
                .filter(name -> previous.isEmpty() || !kind.unlistedNames.contains(name))
                .filter(name -> Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS)
                        && !Files.isDirectory(directory.resolve(name), LinkOption.NOFOLLOW_LINKS))
                .sorted()
                .toList();
        if (!foreignNames.isEmpty()) {
            throw new InvalidInputException("The results would replace files in " + directory + " that no "
                    + kind.manifestName + " lists: " + String.join(", ", foreignNames)
                    + ". Move or delete them, or choose another output directory.");
        }
    }

    /** Replaces the published files with the staged ones, which {@code manifest} describes. */
    public void commitFiles(ManifestFile manifest) throws IOException {
        manifest.writeFile(stagingDirectory.resolve(kind.manifestName));
        publishStagedFiles(manifest);
    }

    /** Replaces the published files with a complete set that another process has written, including its manifest. */
    public void commitCopies(Map<String, IOSupplier<InputStream>> contentsByName) throws IOException {
        List<String> names = contentsByName.keySet().stream()
                .sorted(Comparator.comparing(kind.manifestName::equals))
                .toList();
        for (String name : names) {
            if (name.startsWith(".") || name.contains("/")) {
                throw new IOException("'" + name + "' is not the name of a result file");
            }
            try (var file = new PendingFile(stagingDirectory.resolve(name));
                    InputStream content =
                            Objects.requireNonNull(contentsByName.get(name)).get()) {
                Files.copy(content, file.getPartialPath());
                file.commitFile();
            }
        }
        resetStagingDirectory();
    }

    /** Empties the staging directory, after publishing its files if they are complete. */
    void resetStagingDirectory() throws IOException {
        Optional<ManifestFile> staged = ManifestFile.readFile(stagingDirectory.resolve(kind.manifestName));
        if (staged.isPresent()) {
            publishStagedFiles(staged.get());
        }
        discardStagedFiles();
    }

    /** Keeps the files if they are complete and only their publication failed. */
    void discardStagedFiles() throws IOException {
        if (Files.exists(stagingDirectory.resolve(kind.manifestName))) {
            return;
        }
        for (String name : ResultDirectory.listFileNames(stagingDirectory)) {
            if (!name.equals(LOCK_FILE_NAME)) {
                PathUtils.delete(stagingDirectory.resolve(name));
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            discardStagedFiles();
        }
        try {
            Files.deleteIfExists(stagingDirectory); // NFS cannot remove the directory of an open file.
        } catch (DirectoryNotEmptyException _) {
            // It has a complete set of files, or the lock of the next command.
        }
    }

    /** Can be repeated after an interruption at any step, and never leaves files of both sets. */
    private void publishStagedFiles(ManifestFile stagedManifest) throws IOException {
        Set<String> newNames = stagedManifest.getFileNames();
        List<String> stagedNames = ResultDirectory.listFileNames(stagingDirectory);
        Optional<ManifestFile> previous = readPublishedManifest();
        if (previous.isPresent()) {
            Set<String> previousNames = previous.get().getFileNames();
            for (String name : ResultDirectory.listFileNames(directory)) {
                boolean isObsolete = previousNames.contains(name)
                        && !newNames.contains(name)
                        && (kind == Kind.RUN || previous.get().isIntact(directory.resolve(name)));
                if (isObsolete || kind.unlistedNames.contains(name) || isPublished(name, stagedNames, newNames)) {
                    Files.delete(directory.resolve(name));
                }
            }
            Files.delete(directory.resolve(kind.manifestName));
            PendingFile.syncDirectory(directory);
        }
        for (String name : stagedNames) {
            if (isPublished(name, stagedNames, newNames)) {
                publishFile(name);
            }
        }
        PendingFile.syncDirectory(directory);
        publishFile(kind.manifestName);
        PendingFile.syncDirectory(directory);
    }

    private boolean isPublished(String name, List<String> stagedNames, Set<String> listedNames) {
        return stagedNames.contains(name)
                && (ResultDirectory.isTableFileName(name)
                        || listedNames.contains(name)
                        || kind.unlistedNames.contains(name));
    }

    private void publishFile(String name) throws IOException {
        Files.move(stagingDirectory.resolve(name), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
}
