package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.archive.store.ObjectStore;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes the next generation of an archive: files first, and the manifest last.
 *
 * <p>Writers need no lock. A manifest is created only if its number is free. It refers only to the files of its predecessor and to
 * files with its own number, and a writer deletes no file with a higher number than its own. So no file that a writer has found
 * unused can be used later, however long that writer pauses.
 */
final class Generation {
    private final ArchiveUrl url;
    private final ObjectStore store;
    private final Optional<Archive> previous;
    private final long number;
    private final Map<String, Long> sizesByName;

    /** Refuses a URL that holds files but no archive. */
    Generation(ArchiveUrl url, ObjectStore store) throws IOException {
        this.url = url;
        this.store = store;
        previous = Archive.findLatest(url, store);
        number = previous.map(Archive::generation).orElse(0L) + 1;
        sizesByName = new HashMap<>(ArchiveLayout.listSizes(store, ArchiveLayout.FILES_DIRECTORY));
        if (previous.isEmpty()) {
            checkNoForeignFiles();
        }
    }

    private void checkNoForeignFiles() throws IOException {
        if (!Set.of(ArchiveLayout.FILES_DIRECTORY, ArchiveLayout.MANIFESTS_DIRECTORY)
                        .containsAll(store.listFiles("").keySet())
                || Stream.concat(
                                sizesByName.keySet().stream(),
                                ArchiveLayout.listSizes(store, ArchiveLayout.MANIFESTS_DIRECTORY).keySet().stream())
                        .anyMatch(name -> ArchiveLayout.parseGeneration(name).isEmpty())) {
            throw new InvalidInputException(
                    url + " is not empty, and holds no archive. Choose a new or empty directory or prefix");
        }
    }

    Optional<Archive> findPrevious() {
        return previous;
    }

    /** Must precede the first write. */
    void createDirectories() throws IOException {
        store.createDirectory(ArchiveLayout.FILES_DIRECTORY);
        store.createDirectory(ArchiveLayout.MANIFESTS_DIRECTORY);
    }

    /** Returns the number of the generation whose file of {@code blob} this one uses, if it uses {@code blob}. */
    long getFileGeneration(BlobRef blob) {
        return previous.map(archive -> archive.run().generationsByFile().get(blob))
                .filter(generation -> containsFile(generation, blob))
                .orElse(number);
    }

    boolean containsBlob(BlobRef blob) {
        return containsFile(getFileGeneration(blob), blob);
    }

    private boolean containsFile(long generation, BlobRef blob) {
        return sizesByName.getOrDefault(ArchiveLayout.getFileName(generation, blob), -1L) == blob.sizeBytes();
    }

    String getNewFileName(BlobRef blob) {
        return ArchiveLayout.getFileName(number, blob);
    }

    /** Records that {@link #getNewFileName} of {@code blob} has been written. */
    void recordUpload(BlobRef blob) {
        sizesByName.put(getNewFileName(blob), blob.sizeBytes());
    }

    BlobRef writeBlob(byte[] content) throws IOException {
        BlobRef blob = BlobFiles.computeReference(content);
        if (!containsBlob(blob)) {
            store.writeFile(getNewFileName(blob), new ByteArrayInputStream(content), content.length);
            recordUpload(blob);
        }
        return blob;
    }

    /**
     * Makes {@code run} the archive's content, and deletes the files that are no longer needed.
     *
     * @return false if another writer has been faster
     */
    boolean publishRun(ArchivedRun run) throws IOException {
        Archive published = previous.filter(
                        archive -> Arrays.equals(archive.run().encode(), run.encode()))
                .orElseGet(() -> new Archive(url, store, number, run));
        // A worker's directory may be another than the coordinator's, if the file system is not shared.
        Map<String, Long> finalSizesByName = ArchiveLayout.listSizes(store, ArchiveLayout.FILES_DIRECTORY);
        try {
            published.checkSizes(finalSizesByName);
        } catch (DamagedArchiveException exception) {
            if (ArchiveLayout.findLatestGeneration(store) >= number) {
                return false;
            }
            throw exception;
        }
        if (published.generation() == number
                && !store.createFile(ArchiveLayout.getManifestName(number), ArchiveLayout.encodeManifest(run))) {
            return false;
        }
        // The number of a deleted manifest is free again.
        if (!published.isLatest()) {
            return false;
        }
        deleteUnusedFiles(published, finalSizesByName.keySet());
        return true;
    }

    /** Until the run has ended, the previous generation stays for the readers that have opened it. */
    private void deleteUnusedFiles(Archive published, Set<String> fileNames) throws IOException {
        Set<String> manifestNames = ArchiveLayout.listSizes(store, ArchiveLayout.MANIFESTS_DIRECTORY)
                .keySet();
        var kept = new ArrayList<>(List.of(published));
        long previousNumber = published.generation() - 1;
        if (!published.run().lifecycle().isRetired()) {
            try {
                kept.add(new Archive(
                        url, store, previousNumber, ArchiveLayout.readManifest(url, store, previousNumber)));
            } catch (NoSuchFileException | DamagedArchiveException unusable) {
                // No reader can open it.
            }
        }
        var keptNames = new HashSet<String>();
        for (Archive archive : kept) {
            keptNames.add(ArchiveLayout.getManifestName(archive.generation()));
            archive.listFiles().forEach(blob -> keptNames.add(archive.getFileName(blob)));
        }
        store.deleteFiles(Stream.concat(manifestNames.stream(), fileNames.stream())
                .filter(name -> !keptNames.contains(name)
                        && ArchiveLayout.parseGeneration(name).orElse(Long.MAX_VALUE) <= published.generation())
                .toList());
    }
}
