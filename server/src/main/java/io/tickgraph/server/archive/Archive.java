package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.archive.store.ObjectStore;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** One generation of an archive. Every method that reads a file checks its hash. Thread-safe. */
public record Archive(ArchiveUrl url, ObjectStore store, long generation, ArchivedRun run) {
    /** Returns the current generation, or no value if there is no manifest. */
    static Optional<Archive> findLatest(ArchiveUrl url, ObjectStore store) throws IOException {
        long generation = ArchiveLayout.findLatestGeneration(store);
        while (generation > 0) {
            try {
                return Optional.of(
                        new Archive(url, store, generation, ArchiveLayout.readManifest(url, store, generation)));
            } catch (NoSuchFileException exception) {
                long replacedGeneration = generation;
                generation = ArchiveLayout.findLatestGeneration(store);
                if (generation == replacedGeneration) {
                    throw exception;
                }
            }
        }
        return Optional.empty();
    }

    /** Opens the current generation, and checks that each of its files exists with the right size. */
    public static Archive openLatest(ArchiveUrl url) throws IOException {
        ObjectStore store = url.openStore();
        while (true) {
            Archive archive = findLatest(url, store)
                    .orElseThrow(() -> new InvalidInputException(url + " holds no archive: " + url + "/"
                            + ArchiveLayout.MANIFESTS_DIRECTORY + " has no manifest"));
            try {
                archive.checkSizes(ArchiveLayout.listSizes(store, ArchiveLayout.FILES_DIRECTORY));
                return archive;
            } catch (DamagedArchiveException exception) {
                if (archive.isLatest()) {
                    throw exception;
                }
            }
        }
    }

    /** Returns whether {@code directory} has the subdirectory of an archive's manifests. */
    public static boolean isArchiveDirectory(Path directory) {
        return Files.isDirectory(directory.resolve(ArchiveLayout.MANIFESTS_DIRECTORY));
    }

    void checkSizes(Map<String, Long> sizesByName) {
        for (BlobRef blob : listFiles()) {
            Long sizeBytes = sizesByName.get(getFileName(blob));
            if (sizeBytes == null || sizeBytes != blob.sizeBytes()) {
                throw new DamagedArchiveException(
                        url,
                        getFileName(blob),
                        sizeBytes == null ? "is missing" : "has " + sizeBytes + " bytes, expected " + blob.sizeBytes());
            }
        }
    }

    /** Returns false once a writer has replaced this generation, and may delete its files. */
    public boolean isLatest() throws IOException {
        return ArchiveLayout.findLatestGeneration(store) == generation;
    }

    public Set<BlobRef> listFiles() {
        return run.generationsByFile().keySet();
    }

    String getFileName(BlobRef blob) {
        return ArchiveLayout.getFileName(
                Objects.requireNonNull(run.generationsByFile().get(blob)), blob);
    }

    public InputStream openBlob(BlobRef blob) throws IOException {
        return openFile(url, store, getFileName(blob), blob);
    }

    static InputStream openFile(ArchiveUrl url, ObjectStore store, String fileName, BlobRef blob) throws IOException {
        try {
            return new VerifyingInputStream(
                    store.openFile(fileName), blob, defect -> new DamagedArchiveException(url, fileName, defect));
        } catch (NoSuchFileException exception) {
            throw new DamagedArchiveException(url, fileName, "is missing");
        }
    }

    public byte[] readBlob(BlobRef blob) throws IOException {
        try (InputStream content = openBlob(blob)) {
            return content.readAllBytes();
        }
    }

    public ArchivedRun.Inputs readInputs() throws IOException {
        return ArchivedRun.Inputs.decode(readBlob(run.inputs()));
    }

    /** Refuses to let {@code writer} update this archive, unless it has written it or was restored from its present content. */
    void checkWriter(RunRecord writer) {
        boolean isSuccessor = writer.archives()
                .source()
                .filter(source -> source.identity().equals(run.identity()) && source.tick() == run.getTick())
                .isPresent();
        if (!isSuccessor && !run.identity().equals(new ArchivedRun.Identity(writer))) {
            throw createConflict();
        }
    }

    InvalidInputException createConflict() {
        return new InvalidInputException(
                url + " holds another run: run " + run.identity().runId() + ", submitted at "
                        + Instant.ofEpochMilli(run.identity().epochMillis()) + ", up to tick " + run.getTick()
                        + ". Choose another URL, or delete that archive");
    }
}
