package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphOrigin;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.ShardWriter;
import io.tickgraph.graph.spill.BucketFiles;
import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** Distributes the records of a parsed graph to their shards and writes the graph directory. */
final class ShardAssembler {
    /** An upper estimate of the heap that {@link ShardWriter} and the input need, per edge and per word of its record. */
    private static final int HEAP_BYTES_PER_EDGE = 32;

    private static final int HEAP_BYTES_PER_WORD = 20;
    private static final int HEAP_BYTES_PER_ID_BYTE = 3;

    private final ParsedGraph graph;
    private final int shardCount;

    /** For each vertex, its shard in the upper half and its index within that shard in the lower half. */
    private final long[] addresses;

    private final LongArrayList[] idsByShard;
    private final BucketFiles people;
    private final BucketFiles edges;

    ShardAssembler(ParsedGraph graph, int[] shardByVertex, int shardCount, SpillDirectory spillDirectory) {
        this.graph = graph;
        this.shardCount = shardCount;
        int[] vertexCounts = new int[shardCount];
        addresses = new long[shardByVertex.length];
        for (int vertex = 0; vertex < addresses.length; vertex++) {
            addresses[vertex] = ((long) shardByVertex[vertex] << Integer.SIZE) | vertexCounts[shardByVertex[vertex]]++;
        }
        idsByShard = Arrays.stream(vertexCounts).mapToObj(LongArrayList::new).toArray(LongArrayList[]::new);
        for (int vertex = 0; vertex < addresses.length; vertex++) {
            idsByShard[shardByVertex[vertex]].add(graph.ids()[vertex]);
        }
        people = new BucketFiles(spillDirectory, shardCount);
        edges = new BucketFiles(spillDirectory, shardCount);
    }

    /** Consumes the records of the parsed graph. Writes as many files at once as the heap holds. */
    GraphManifest writeGraph(
            Path outputDirectory, IdTextStore idTexts, Map<String, Long> reassignedNumbers, GraphOrigin origin)
            throws IOException {
        graph.people().removeSegments(this::distributePeople);
        graph.edges().removeSegments(this::distributeEdges);
        long largestShardBytes = IntStream.range(0, shardCount)
                .mapToLong(this::estimateHeapBytes)
                .max()
                .orElseThrow();
        int idFileCount = idTexts.computeFileCount();
        long idFileBytes = idTexts.computeSizeBytes() / Math.max(1, idFileCount) * HEAP_BYTES_PER_ID_BYTE;
        long availableBytes =
                Runtime.getRuntime().maxMemory() - (long) addresses.length * GraphImporter.HEAP_BYTES_PER_VERTEX;
        int threadCount = Math.clamp(
                availableBytes * 3 / 4 / Math.max(1, Math.max(largestShardBytes, idFileBytes)),
                1,
                Parallel.getThreadCount());
        return GraphWriter.writeGraph(
                outputDirectory,
                graph.schema(),
                shardCount,
                threadCount,
                (shard, output) -> loadShard(shard).writeTo(output),
                new GraphWriter.TextIds(
                        idFileCount,
                        reassignedNumbers,
                        (index, output) -> idTexts.writeFile(index, idFileCount, output)),
                origin);
    }

    private long estimateHeapBytes(int shard) {
        long edgeWordCount = edges.getBucket(shard).getWordCount();
        long wordCount = edgeWordCount + people.getBucket(shard).getWordCount();
        checkInput(
                wordCount <= GraphShard.MAX_EDGE_COUNT,
                "Shard %d has %d edges and attribute values, but the limit is %d. Increase --shards.",
                shard,
                wordCount,
                GraphShard.MAX_EDGE_COUNT);
        return edgeWordCount / graph.edges().getWidth() * HEAP_BYTES_PER_EDGE + wordCount * HEAP_BYTES_PER_WORD;
    }

    private int getShard(int vertex) {
        return (int) (addresses[vertex] >>> Integer.SIZE);
    }

    private int getLocalIndex(int vertex) {
        return (int) addresses[vertex];
    }

    private void distributePeople(long[] words) throws IOException {
        int width = graph.people().getWidth();
        try (BucketFiles.Appender appender = people.openAppender()) {
            for (int offset = 0; offset < words.length; offset += width) {
                appender.addRecord(getShard((int) words[offset]), words, offset, width);
            }
        }
    }

    private void distributeEdges(long[] words) throws IOException {
        int width = graph.edges().getWidth();
        try (BucketFiles.Appender appender = edges.openAppender()) {
            for (int offset = 0; offset < words.length; offset += width) {
                int sourceShard = getShard(Endpoints.getSource(words[offset]));
                int targetShard = getShard(Endpoints.getTarget(words[offset]));
                appender.addRecord(sourceShard, words, offset, width);
                if (targetShard != sourceShard) {
                    appender.addRecord(targetShard, words, offset, width);
                }
            }
        }
    }

    private ShardWriter loadShard(int shard) throws IOException {
        var writer = new ShardWriter(graph.schema(), shard, shardCount, idsByShard[shard].toLongArray());
        long[] words = people.getBucket(shard).removeWords();
        for (int offset = 0; offset < words.length; offset += graph.people().getWidth()) {
            for (int attribute = 0; attribute < graph.people().getWidth() - 1; attribute++) {
                writer.setVertexAttribute(attribute, getLocalIndex((int) words[offset]), words[offset + 1 + attribute]);
            }
        }
        loadEdges(shard, writer);
        return writer;
    }

    private void loadEdges(int shard, ShardWriter writer) throws IOException {
        long[] words = edges.getBucket(shard).removeWords();
        int width = graph.edges().getWidth();
        long[] values = new long[width - 1];
        writer.reserveLocalEdges(words.length / width);
        for (int offset = 0; offset < words.length; offset += width) {
            int source = Endpoints.getSource(words[offset]);
            int target = Endpoints.getTarget(words[offset]);
            System.arraycopy(words, offset + 1, values, 0, values.length);
            if (getShard(source) != shard) {
                writer.addIncomingEdge(graph.ids()[source], getShard(source), getLocalIndex(target), values);
            } else if (getShard(target) != shard) {
                writer.addOutgoingEdge(getLocalIndex(source), graph.ids()[target], getShard(target), values);
            } else {
                writer.addLocalEdge(getLocalIndex(source), getLocalIndex(target), values);
            }
        }
    }
}
