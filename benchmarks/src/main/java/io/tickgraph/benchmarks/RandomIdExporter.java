package io.tickgraph.benchmarks;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.OutEdgeCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes an undirected graph as CSV edge lists with random 63-bit ids, as input for {@code graph import}. */
@Command(name = "random-id-exporter", mixinStandardHelpOptions = true)
public final class RandomIdExporter implements Callable<Integer> {
    @Option(names = "--graph", required = true)
    private Path graphDirectory;

    @Option(names = "--output", required = true)
    private Path outputDirectory;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new RandomIdExporter()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Files.createDirectories(outputDirectory);
        try (Graph graph = Graph.open(graphDirectory)) {
            IntStream.range(0, graph.getManifest().shardCount())
                    .parallel()
                    .forEach(shard -> writeEdges(graph.getShard(shard)));
        }
        return 0;
    }

    private void writeEdges(GraphShard shard) {
        try (Writer output = Files.newBufferedWriter(outputDirectory.resolve(shard.getShardIndex() + ".csv"))) {
            output.write("source,target\n");
            var cursor = new OutEdgeCursor(shard);
            for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
                long sourceId = shard.getVertexId(vertex);
                for (cursor.resetToVertex(vertex); cursor.advanceEdge(); ) {
                    if (sourceId <= cursor.getTargetId()) {
                        output.write(computeRandomId(sourceId) + "," + computeRandomId(cursor.getTargetId()) + "\n");
                    }
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static long computeRandomId(long id) {
        return Hashing.mix64(id + Hashing.GAMMA) >>> 1;
    }
}
