package io.tickgraph.graph;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.ImportOptions;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GraphChangeTest {
    private Path graphDirectory;

    @BeforeEach
    void importGraph(@TempDir Path directory) throws IOException {
        graphDirectory = directory.resolve("graph");
        Path edges = Files.writeString(directory.resolve("edges.csv"), "source,target\n1,2\n2,7\n");
        GraphImporter.importGraph(new ImportOptions(List.of(edges), graphDirectory), _ -> {});
    }

    @Test
    void loadedGraphIsIndependentOfItsFiles() throws IOException {
        Path file = GraphDirectory.getShardPath(graphDirectory, 0);
        byte[] expectedContent = Files.readAllBytes(file);
        try (Graph graph = Graph.load(graphDirectory)) {
            for (int sizeBytes : new int[] {expectedContent.length, 0}) {
                Files.write(file, new byte[sizeBytes]);
                assertArrayEquals(
                        expectedContent, graph.listShardFiles().getFirst().toArray(ValueLayout.JAVA_BYTE));
                graph.checkUnchanged();
                CorruptGraphTest.assertRejected("SHA-256", () -> Graph.load(graphDirectory));
            }
        }
    }

    @Test
    void detectsEveryBitFlipInMemory() throws IOException {
        try (Graph graph = Graph.load(graphDirectory)) {
            MemorySegment content = graph.listShardFiles().getFirst();
            for (long offset = 0; offset < content.byteSize(); offset++) {
                byte original = content.get(ValueLayout.JAVA_BYTE, offset);
                content.set(ValueLayout.JAVA_BYTE, offset, (byte) (original ^ (1 << (offset % Byte.SIZE))));
                String message = String.valueOf(
                        assertThrows(IOException.class, graph::checkUnchanged).getMessage());
                assertTrue(message.contains("shard-0000.bin"), message);
                content.set(ValueLayout.JAVA_BYTE, offset, original);
            }
            graph.checkUnchanged();
        }
    }
}
