package io.tickgraph.graph.generate;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.ShardWriter;
import io.tickgraph.graph.generate.RandomStream.Purpose;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Generates an undirected graph with ids 0..vertexCount-1. Each shard is a pure function of the specification, so shards
 * may be generated on different machines: both ends of a cut edge draw it from the same random stream. Thread-safe.
 */
public final class GraphGenerator {
    private static final List<Attribute> REGIONAL_VERTEX_ATTRIBUTES =
            List.of(Attribute.ofInteger("age"), Attribute.ofInteger("region"));
    private static final int AGE_INDEX = 0;
    private static final int REGION_INDEX = 1;
    private static final long MEBIBYTE = 1 << 20;

    /** Large arrays must fit in the old generation, which some collectors limit to two thirds of the heap. */
    private static final double USABLE_HEAP_FRACTION = 0.6;

    private final GeneratorSpec spec;
    private final GraphSchema schema;
    private final RegionLayout layout;
    private final HubEdges hubEdges;
    private final EndpointSampler[] samplers;

    /** Throws {@link io.tickgraph.api.InvalidInputException} if a shard would exceed a limit of the file format. */
    public GraphGenerator(GeneratorSpec spec) {
        this.spec = spec;
        schema = new GraphSchema(
                false,
                spec.profile() == Profile.REGIONAL ? REGIONAL_VERTEX_ATTRIBUTES : List.of(),
                EdgeAttributeSampler.listAttributes(spec));
        layout = new RegionLayout(spec);
        hubEdges = new HubEdges(spec, layout);
        samplers = new EndpointSampler[spec.shardCount()];
        for (int shard = 0; shard < spec.shardCount(); shard++) {
            long edgeCount = layout.getLocalEdgeCount(shard) + countCutAndHubEdges(shard);
            checkInput(
                    edgeCount <= GraphShard.MAX_EDGE_COUNT / 2,
                    "Shard %d would have %d edges, but the limit is %d. Increase --shards.",
                    shard,
                    edgeCount,
                    GraphShard.MAX_EDGE_COUNT / 2);
            samplers[shard] = new EndpointSampler(spec.profile(), layout.getVertexCount(shard));
        }
    }

    /** Returns the approximate peak heap use of {@link #writeShard}. */
    public long estimateHeapBytes(int shard) {
        long valueBytes = (long) Long.BYTES * schema.edgeAttributes().size();
        return 56L * layout.getVertexCount(shard)
                + (24 + valueBytes) * layout.getLocalEdgeCount(shard)
                + (56 + 2 * valueBytes) * countCutAndHubEdges(shard);
    }

    /** Returns how much of this JVM's heap concurrent calls of {@link #writeShard} may use together. */
    public static long getUsableHeapBytes() {
        return ((long) (Runtime.getRuntime().maxMemory() * USABLE_HEAP_FRACTION / MEBIBYTE)) * MEBIBYTE;
    }

    /** Requires every shard to fit in {@code usableHeapBytes}, and returns the heap use of the largest. */
    public long checkHeapBytes(long usableHeapBytes) {
        long maxHeapBytes = IntStream.range(0, spec.shardCount())
                .mapToLong(this::estimateHeapBytes)
                .max()
                .orElseThrow();
        checkInput(
                maxHeapBytes <= usableHeapBytes,
                "Generating the largest shard needs %d MiB, but only %d MiB of the Java heap are usable. "
                        + "Increase --shards, or set a larger -Xmx in TICKGRAPH_JAVA_OPTIONS.",
                Math.ceilDiv(maxHeapBytes, MEBIBYTE),
                usableHeapBytes / MEBIBYTE);
        return maxHeapBytes;
    }

    /** Writes the file of one shard to {@code output}, which stays open. */
    public ShardStatistics writeShard(int shard, OutputStream output) throws IOException {
        long[] vertexIds = LongStream.range(layout.getFirstId(shard), layout.getFirstId(shard + 1))
                .toArray();
        var writer = new ShardWriter(schema, shard, spec.shardCount(), vertexIds);
        addLocalEdges(shard, writer);
        for (int peer = 0; peer < spec.shardCount(); peer++) {
            addCutEdges(shard, shard, peer, writer);
            addCutEdges(shard, peer, shard, writer);
        }
        hubEdges.addEdges(shard, writer);
        return writer.writeTo(output);
    }

    /** Builds the manifest from the results of {@link #writeShard}, in shard order. */
    public GraphManifest assembleManifest(List<ShardStatistics> shards) {
        return GraphManifest.assembleFromShards(schema, shards).withOrigin(spec.describeOrigin());
    }

    public GraphManifest writeGraph(Path directory) throws IOException {
        return writeGraph(directory, () -> {});
    }

    /**
     * Writes the whole graph, with as many concurrent shards as the cores and the heap allow.
     *
     * @param shardListener called after each shard, on any thread
     */
    public GraphManifest writeGraph(Path directory, Runnable shardListener) throws IOException {
        checkHeapBytes(getUsableHeapBytes());
        var freeMebibytes = new Semaphore((int) (getUsableHeapBytes() / MEBIBYTE), true);
        int threadCount = Runtime.getRuntime().availableProcessors();
        GraphWriter.ShardSource source = (shard, output) -> {
            int shardMebibytes = (int) Math.ceilDiv(estimateHeapBytes(shard), MEBIBYTE);
            freeMebibytes.acquireUninterruptibly(shardMebibytes);
            try {
                ShardStatistics statistics = writeShard(shard, output);
                shardListener.run();
                return statistics;
            } finally {
                freeMebibytes.release(shardMebibytes);
            }
        };
        return GraphWriter.writeGraph(
                directory,
                schema,
                spec.shardCount(),
                threadCount,
                source,
                GraphWriter.TextIds.NONE,
                spec.describeOrigin());
    }

    private long countCutAndHubEdges(int shard) {
        return layout.countIncidentCutEdges(shard) + hubEdges.countIncidentEdges(shard);
    }

    private void addLocalEdges(int shard, ShardWriter writer) {
        var random = new RandomStream(spec.seed(), Purpose.LOCAL_EDGES, shard);
        var sink = new LocalEdgeSink(spec, shard, writer, (int) layout.getLocalEdgeCount(shard));
        if (spec.profile() == Profile.REGIONAL) {
            var population = new RegionPopulation(layout.getVertexCount(shard), random);
            for (int vertex = 0; vertex < layout.getVertexCount(shard); vertex++) {
                writer.setVertexAttribute(AGE_INDEX, vertex, population.getAge(vertex));
                writer.setVertexAttribute(REGION_INDEX, vertex, shard);
            }
            population.addEdges(sink);
        }
        while (sink.getRemainingEdgeCount() > 0) {
            int source = samplers[shard].drawVertex(random);
            sink.addEdge(source, samplers[shard].drawOtherVertex(random, source), Layer.COMMUNITY);
        }
    }

    /** Adds the edges of random stream (origin, destination) to {@code shard}, which is one of the two. */
    private void addCutEdges(int shard, int origin, int destination, ShardWriter writer) {
        var random = new RandomStream(spec.seed(), Purpose.CUT_EDGES, origin, destination);
        var weightRandom = new RandomStream(spec.seed(), Purpose.WEIGHTS, origin, destination);
        var attributes = new EdgeAttributeSampler(spec);
        for (long edge = 0; edge < layout.getCutEdgeCount(origin, destination); edge++) {
            int source = samplers[origin].drawVertex(random);
            int target = samplers[destination].drawVertex(random);
            long[] values = attributes.drawValues(Layer.COMMUNITY, weightRandom);
            if (shard == origin) {
                writer.addOutgoingEdge(source, layout.getFirstId(destination) + target, destination, values);
            } else {
                writer.addIncomingEdge(layout.getFirstId(origin) + source, origin, target, values);
            }
        }
    }
}
