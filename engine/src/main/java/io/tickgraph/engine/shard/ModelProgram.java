package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.kernel.KernelTables;
import io.tickgraph.engine.signal.ShardTopology;
import io.tickgraph.engine.signal.SignalProgram;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.ShardStatistics;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A configured model for the sharded engine.
 *
 * @param kernelTables null unless the event kernel executes it
 */
record ModelProgram(
        ModelDefinition model,
        GraphManifest manifest,
        DeclaredPlan plan,
        ProgramLoops loops,
        int blockLength,
        SignalProgram signalProgram,
        @Nullable KernelTables kernelTables)
        implements ShardProgram {
    private static final long FIXED_MEMORY_BYTES = 32 << 10;

    /** A column with its name, checksums and cache entries. */
    private static final long HEAP_BYTES_PER_FIELD = 512;

    /** The indexes of the topology, the offsets of several outboxes, two inboxes and the entries of a broadcast of all vertices. */
    private static final long HEAP_BYTES_PER_PEER_SHARD = 64;

    /** The active sets, and the undo log of early updates at its limit. */
    private static final double UPDATE_BYTES_PER_VERTEX = 5;

    /** The draws that are computed ahead unless ids are consecutive. */
    private static final double WAKE_DRAW_BYTES_PER_VERTEX = 8;

    /** A cloned loop must be compiled again, which a run on a smaller graph does not amortize. */
    private static final long MIN_SPECIALIZED_VERTEX_COUNT = 1_000_000;

    ModelProgram(ModelDefinition model, GraphManifest manifest) {
        this(model, manifest, manifest.vertexCount() >= MIN_SPECIALIZED_VERTEX_COUNT, ColumnCache.BATCH_SIZE);
    }

    /** {@code blockLength} is at most {@link ColumnCache#BATCH_SIZE}. Neither option changes a result. */
    ModelProgram(ModelDefinition model, GraphManifest manifest, boolean specialized, int blockLength) {
        this(
                model,
                manifest,
                DeclaredPlan.createFor(model),
                ProgramLoops.createLoops(model, specialized),
                blockLength,
                new SignalProgram(model.signalTypes(), specialized),
                model.program() instanceof EventProgram events ? KernelTables.createTables(model, events) : null);
    }

    @Override
    public GlobalPlan getGlobalPlan() {
        return plan;
    }

    @Override
    public long estimateStateBytes(int shard) {
        long vertexBytes = model.fields().stream()
                        .mapToLong(field -> field.type().getSizeBytes())
                        .sum()
                + model.timers().stream().filter(Timer::isDerived).count() * Integer.BYTES
                + model.signalTypes().stream()
                        .filter(this::isKeptByVertex)
                        .mapToLong(type -> 1L + type.payloadBytes())
                        .sum();
        return vertexBytes * manifest.shards().get(shard).vertexCount();
    }

    @Override
    public long estimateMemoryBytes(int shard) {
        ShardStatistics statistics = manifest.shards().get(shard);
        // A manifest counts an undirected cut edge in one of its two shards, so the graph's mean is more accurate.
        double meanDegree = (manifest.schema().directed() ? 1.0 : 2.0)
                * (double) manifest.edgeCount()
                / (double) Math.max(1, manifest.vertexCount());
        double cutDegree = meanDegree * manifest.cutFraction();
        double vertexBytes = UPDATE_BYTES_PER_VERTEX
                + (model.selections().isEmpty()
                        ? 0
                        : Integer.BYTES
                                + model.selections().stream()
                                        .mapToInt(selection -> selection.isStratified() ? Short.BYTES : 1)
                                        .sum())
                + (model.signalTypes().stream().anyMatch(type -> type.randomWake() != null)
                        ? WAKE_DRAW_BYTES_PER_VERTEX
                        : 0)
                + signalProgram.estimateVertexBytes(
                        meanDegree, cutDegree, manifest.schema().directed(), this::isKeptByVertex)
                + (kernelTables == null ? 0 : kernelTables.estimateVertexBytes(meanDegree));
        return FIXED_MEMORY_BYTES + estimateStateBytes(shard) + (long) (vertexBytes * statistics.vertexCount());
    }

    @Override
    public long estimateExecutorHeapBytes() {
        return HEAP_BYTES_PER_FIELD * model.fields().size() + estimateShardArrayBytes();
    }

    @Override
    public long estimateShardArrayBytes() {
        long senderBytes = model.signalTypes().stream()
                .mapToLong(type -> type.perEdge() ? 16L : 8L)
                .sum();
        return (HEAP_BYTES_PER_PEER_SHARD + senderBytes) * manifest.shardCount();
    }

    /** Returns false for the types of attempts, whose memory follows their number. */
    private boolean isKeptByVertex(SignalType type) {
        return kernelTables == null || !type.perEdge();
    }

    @Override
    public ShardExecutor createExecutor(int shard, MemorySegment shardFile) {
        // A scan would delay every takeover. The executor checks each index from the file before it uses it off-heap.
        var topology = new ShardTopology(GraphShard.openWithoutScan(manifest, shard, shardFile), manifest);
        return new ColumnarExecutor(this, topology, shardFile);
    }
}
