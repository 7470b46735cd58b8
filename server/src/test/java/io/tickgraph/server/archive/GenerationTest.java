package io.tickgraph.server.archive;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.archive.store.ObjectStore;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URL;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;

class GenerationTest {
    private static final ArchiveUrl URL = new ArchiveUrl("/archive");
    private static final int BLOB_COUNT = 4;
    private static final int MAX_WRITER_COUNT = 3;

    private final Map<String, byte[]> contentsByName = new TreeMap<>();
    private final ObjectStore store = new MemoryStore(() -> {});
    private int writerCount;
    private int conflictCount;
    private long lastGeneration;

    /** Before any of its operations, a writer may crash, or pause while others write several generations. */
    @Test
    void staysCompleteWhileWritersCrashAndOvertakeEachOther() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            contentsByName.clear();
            lastGeneration = 0;
            var random = new SplittableRandom(seed);
            for (int round = 0; round < 4; round++) {
                executeWriter(random, seed);
            }
            assertTrue(writeRun(store, RunState.COMPLETED, List.of(0, 1)), "seed=" + seed);
            assertEquals(3, contentsByName.size(), "seed=" + seed + ": " + contentsByName.keySet());
        }
        assertTrue(conflictCount > 100, "conflictCount=" + conflictCount);
    }

    @Test
    void keepsPreviousGenerationForReaders() throws IOException {
        writeRun(store, RunState.RUNNING, List.of(0, 1));
        Archive opened = Archive.findLatest(URL, store).orElseThrow();

        writeRun(store, RunState.RUNNING, List.of(0, 2));
        assertArrayEquals(createContent(1), opened.readBlob(BlobFiles.computeReference(createContent(1))));
        writeRun(store, RunState.RUNNING, List.of(0, 3));

        assertThrows(
                DamagedArchiveException.class, () -> opened.readBlob(BlobFiles.computeReference(createContent(1))));
        assertTrue(
                contentsByName.containsKey(ArchiveLayout.getFileName(1, BlobFiles.computeReference(createContent(0)))));
    }

    @Test
    void writesDeletedFileAgain() throws IOException {
        writeRun(store, RunState.COMPLETED, List.of(0));
        contentsByName.keySet().removeIf(name -> name.startsWith("files/"));

        assertTrue(writeRun(store, RunState.COMPLETED, List.of(0)));

        assertComplete(0);
    }

    @Test
    void leavesOtherFilesAlone() throws IOException {
        contentsByName.put("files/notes.txt", new byte[1]);
        assertThrows(InvalidInputException.class, () -> new Generation(URL, store));

        contentsByName.clear();
        writeRun(store, RunState.RUNNING, List.of(0));
        contentsByName.put("files/notes.txt", new byte[1]);
        writeRun(store, RunState.COMPLETED, List.of(1));
        assertTrue(contentsByName.containsKey("files/notes.txt"));
    }

    @Test
    void refusesLaterFormatVersion() throws IOException {
        writeRun(store, RunState.RUNNING, List.of(0));
        Objects.requireNonNull(contentsByName.get(ArchiveLayout.getManifestName(1)))["tickgraph-archive ".length()] =
                '2';

        InvalidInputException refusal = assertThrows(InvalidInputException.class, () -> Archive.findLatest(URL, store));

        assertTrue(String.valueOf(refusal.getMessage()).contains("format version 2, expected 1"), refusal.getMessage());
    }

    private void executeWriter(SplittableRandom random, int seed) throws IOException {
        writerCount++;
        var faultyStore = new MemoryStore(() -> {
            assertComplete(seed);
            if (random.nextInt(40) == 0) {
                throw new InterruptedIOException();
            }
            int overtakingCount = writerCount < MAX_WRITER_COUNT && random.nextInt(10) == 0 ? random.nextInt(1, 4) : 0;
            for (int index = 0; index < overtakingCount; index++) {
                executeWriter(random, seed);
            }
        });
        try {
            RunState state = random.nextBoolean() ? RunState.RUNNING : RunState.COMPLETED;
            conflictCount += writeRun(
                            faultyStore,
                            state,
                            random.ints(2, 0, BLOB_COUNT).boxed().toList())
                    ? 0
                    : 1;
        } catch (InterruptedIOException crash) {
            // The archive must be complete nevertheless.
        }
        writerCount--;
        assertComplete(seed);
    }

    private void assertComplete(int seed) throws IOException {
        Optional<Archive> latest = Archive.findLatest(URL, store);
        long generation = latest.map(Archive::generation).orElse(0L);
        assertTrue(generation >= lastGeneration, "seed=" + seed);
        lastGeneration = generation;
        latest.ifPresent(archive -> archive.listFiles()
                .forEach(blob -> assertTrue(contentsByName.containsKey(archive.getFileName(blob)), "seed=" + seed)));
    }

    private static boolean writeRun(ObjectStore target, RunState state, List<Integer> blobIndexes) throws IOException {
        var generation = new Generation(URL, target);
        var generationsByFile = new HashMap<BlobRef, Long>();
        for (int index : blobIndexes) {
            BlobRef blob = generation.writeBlob(createContent(index));
            generationsByFile.put(blob, generation.getFileGeneration(blob));
        }
        return generation.publishRun(new ArchivedRun(
                new ArchivedRun.Identity(1, "request", 0),
                RunLabels.NONE,
                BlobFiles.computeReference(createContent(blobIndexes.getFirst())),
                new Lifecycle(
                        state,
                        "",
                        false,
                        Optional.empty(),
                        state.isTerminal(),
                        OptionalInt.empty(),
                        Lifecycle.Suspension.NONE),
                new Progress(TickHistory.EMPTY, Optional.empty(), List.of(), 0),
                new Artifacts(List.of(), List.of(), -1),
                -1,
                Map.of(),
                generationsByFile));
    }

    private static byte[] createContent(int index) {
        return new byte[index + 1];
    }

    private final class MemoryStore implements ObjectStore {
        private final IORunnable beforeOperation;

        MemoryStore(IORunnable beforeOperation) {
            this.beforeOperation = beforeOperation;
        }

        @Override
        public Map<String, Long> listFiles(String directory) throws IOException {
            beforeOperation.run();
            String prefix = directory.isEmpty() ? "" : directory + "/";
            var sizesByName = new HashMap<String, Long>();
            contentsByName.forEach((name, content) -> {
                if (name.startsWith(prefix)) {
                    sizesByName.put(name.substring(prefix.length()).replaceFirst("/.*", ""), (long) content.length);
                }
            });
            return sizesByName;
        }

        @Override
        public InputStream openFile(String name) throws IOException {
            beforeOperation.run();
            return new ByteArrayInputStream(
                    Optional.ofNullable(contentsByName.get(name)).orElseThrow(() -> new NoSuchFileException(name)));
        }

        @Override
        public void createDirectory(String directory) {}

        @Override
        public void writeFile(String name, InputStream content, long sizeBytes) throws IOException {
            beforeOperation.run();
            contentsByName.put(name, content.readAllBytes());
        }

        @Override
        public boolean createFile(String name, byte[] content) throws IOException {
            beforeOperation.run();
            return contentsByName.putIfAbsent(name, content) == null;
        }

        @Override
        public void deleteFiles(List<String> names) throws IOException {
            for (String name : names) {
                beforeOperation.run();
                contentsByName.remove(name);
            }
        }
    }
}
