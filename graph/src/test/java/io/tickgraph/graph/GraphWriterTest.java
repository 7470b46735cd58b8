package io.tickgraph.graph;

import static io.tickgraph.graph.CorruptGraphTest.assertRejected;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GraphWriterTest {
    private final RandomGraph source = RandomGraph.generateFromSeed(1);

    @TempDir
    Path directory;

    @Test
    void replacesExistingGraphAndStaleTemporaryFiles() throws IOException {
        writeGraph(4);
        Files.writeString(directory.resolve("shard-0001.bin.tmp"), "partial");
        assertStoredManifest(writeGraph(2));
        assertFalse(Files.exists(GraphDirectory.getShardPath(directory, 3)));
    }

    @Test
    void preservesExistingGraphWhenWritingFails() throws IOException {
        GraphManifest original = writeGraph(2);
        assertThrows(
                IOException.class,
                () -> GraphWriter.writeGraph(directory, source.schema(), 3, 2, (shard, output) -> {
                    if (shard == 2) {
                        throw new IOException("No space left on device");
                    }
                    return source.writeShard(shard, 3, output);
                }));
        assertStoredManifest(original);
        assertFalse(Files.exists(directory.resolve("shard-0000.bin.tmp")));
    }

    @Test
    void readerCompletesInterruptedReplacement() throws IOException {
        writeGraph(4);
        Path obstacle = GraphDirectory.getShardPath(directory, 1);
        Files.delete(obstacle);
        Files.createDirectory(obstacle);
        assertThrows(IOException.class, () -> writeGraph(3));
        Files.delete(obstacle);

        try (Graph graph = Graph.open(directory)) {
            assertEquals(3, graph.getManifest().shardCount());
        }
        assertFalse(Files.exists(GraphDirectory.getShardPath(directory, 3)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"edges.csv", "graph.json", "origin.json"})
    void refusesDirectoryWithUnrelatedFile(String fileName) throws IOException {
        Path file = Files.writeString(directory.resolve(fileName), "user data");
        assertRejected("unrelated file " + fileName, () -> writeGraph(2));
        assertEquals("user data", Files.readString(file));
    }

    @Test
    void reportsMissingAndCorruptFiles() throws IOException {
        assertRejected("is not a graph", () -> Graph.open(directory));
        writeGraph(2);
        Path path = GraphDirectory.getShardPath(directory, 1);
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length - 100] ^= 1;
        Files.write(path, bytes);
        assertRejected("shard-0001.bin has SHA-256", () -> Graph.open(directory));
        Files.delete(path);
        assertRejected("shard-0001.bin", () -> Graph.open(directory));
    }

    private GraphManifest writeGraph(int shardCount) throws IOException {
        return GraphWriter.writeGraph(
                directory,
                source.schema(),
                shardCount,
                2,
                (shard, output) -> source.writeShard(shard, shardCount, output));
    }

    private void assertStoredManifest(GraphManifest expected) {
        try (Graph graph = Graph.open(directory)) {
            assertEquals(expected, graph.getManifest());
        }
    }
}
