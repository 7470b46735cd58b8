package io.tickgraph.benchmarks;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.Varints;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import net.jpountz.lz4.LZ4Factory;

/**
 * A prototype of the alternative logs. It records the traffic of a real run, stores it in each design in one file per
 * simulated worker, and replays sampled shards from those files, checking every digest. There is no network. Logging
 * each broadcast once supports one repeating signal type without a payload, as in {@code endemic}.
 *
 * <p>Arguments: SCENARIO GRAPH_DIRECTORY SCRATCH_DIRECTORY.
 */
public final class LogDesignBenchmark {
    private static final int WORKER_COUNT = 32;
    private static final int CHECKPOINT_TICK = 200;
    private static final int LOGGED_TICK_COUNT = 60;
    private static final int SAMPLE_STRIDE = 33;
    private static final int TOGGLE_GAPS = 22;
    private static final int TOGGLE_BITMAP = 23;
    private static final int TOGGLE_ALL = 24;

    private final ShardProgram program;
    private final List<MemorySegment> shardFiles;
    private final GraphShard[] graphs;
    private final int shardCount;
    private final byte[][] checkpoints;

    /** Indexed by step, the tick minus {@link #CHECKPOINT_TICK}. */
    private final List<TickResult[]> results = new ArrayList<>();

    private final List<long[]> globalsAfter = new ArrayList<>();

    /** By shard and step, the vertices whose broadcast started or stopped. */
    private final int[][][] toggledVertices;

    private enum Layout {
        DESTINATION,
        SENDER,
        BROADCAST_ONCE
    }

    private record Codec(String name, UnaryOperator<byte[]> compress, BiFunction<byte[], Integer, byte[]> decompress) {}

    /** The in-memory index of one record. {@code offsets} lets a sender read one batch of it. */
    private record Entry(DiskFile file, long offset, int storedBytes, int plainBytes, int[] offsets) {}

    private long readCount;
    private long readBytes;

    private LogDesignBenchmark(Path scenarioFile, Path graphDirectory) throws IOException {
        GraphManifest manifest = GraphDirectory.readManifest(graphDirectory);
        program = new ShardedEngine()
                .loadProgram(Scenario.readFile(scenarioFile, List.of()).toJson(), manifest.toJson(), new byte[0]);
        shardFiles = LocalRun.mapShardFiles(graphDirectory, manifest, Arena.global());
        shardCount = shardFiles.size();
        graphs = new GraphShard[shardCount];
        Arrays.setAll(graphs, shard -> GraphShard.openWithoutScan(manifest, shard, shardFiles.get(shard)));
        checkpoints = new byte[shardCount][];
        toggledVertices = new int[shardCount][][];
    }

    public static void main(String[] arguments) throws IOException {
        var benchmark = new LogDesignBenchmark(Path.of(arguments[0]), Path.of(arguments[1]));
        benchmark.recordTraffic();
        var disk = new LocalDisk(Path.of(arguments[2]));
        List<Codec> codecs = createCodecs();
        for (int round = 0; round < 3; round++) {
            for (Layout layout : Layout.values()) {
                benchmark.measureLog(disk, layout, codecs.getFirst());
            }
            for (Codec codec : codecs.subList(1, codecs.size())) {
                benchmark.measureLog(disk, Layout.DESTINATION, codec);
            }
            codecs.forEach(benchmark::measureFrames);
        }
    }

    private void recordTraffic() throws IOException {
        var executors = new ShardExecutor[shardCount];
        Arrays.parallelSetAll(executors, shard -> program.createExecutor(shard, shardFiles.get(shard)));
        GlobalPlan plan = program.getGlobalPlan();
        long[] globals = plan.createInitialGlobals();
        var previous = new TickResult[0];
        for (int tick = 0; tick <= CHECKPOINT_TICK + LOGGED_TICK_COUNT; tick++) {
            while (plan.needsSetup(globals)) {
                globals = plan.applySetup(globals, sumSetupTerms(executors, globals));
            }
            previous = executeTick(executors, tick, globals, previous);
            globals = plan.advance(
                    tick,
                    globals,
                    Arrays.stream(previous).map(TickResult::contributions).toList());
            if (tick >= CHECKPOINT_TICK) {
                results.add(previous);
                globalsAfter.add(globals);
            }
            for (int shard = 0; tick == CHECKPOINT_TICK && shard < shardCount; shard += SAMPLE_STRIDE) {
                var output = new ByteArrayOutputStream();
                try (StateCapture capture = executors[shard].captureState(false)) {
                    capture.writeTo(output);
                }
                checkpoints[shard] = output.toByteArray();
            }
        }
        Arrays.stream(executors).forEach(ShardExecutor::close);
        Arrays.parallelSetAll(toggledVertices, this::deriveToggledVertices);
        int[] sizes = Arrays.stream(previous)
                .flatMapToInt(result -> IntStream.range(0, shardCount).map(result.outbox()::getSizeBytes))
                .filter(sizeBytes -> sizeBytes > 0)
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "batches=%d bytes=%d median=%d p90=%d max=%d signals=%d checkpoint=%d%n",
                sizes.length,
                Arrays.stream(sizes).sum(),
                sizes[sizes.length / 2],
                sizes[sizes.length * 9 / 10],
                sizes[sizes.length - 1],
                Arrays.stream(previous).mapToLong(TickResult::signalsSent).sum(),
                checkpoints[0].length);
    }

    private static long[] sumSetupTerms(ShardExecutor[] executors, long[] globals) {
        List<long[]> terms = Arrays.stream(executors)
                .parallel()
                .map(executor -> executor.computeSetup(globals))
                .toList();
        var sums = new long[terms.getFirst().length];
        terms.forEach(term -> Arrays.setAll(sums, index -> sums[index] + term[index]));
        return sums;
    }

    private TickResult[] executeTick(ShardExecutor[] executors, int tick, long[] globals, TickResult[] previous) {
        var next = new TickResult[shardCount];
        Arrays.parallelSetAll(
                next,
                shard -> executors[shard].executeTick(
                        tick,
                        globals,
                        tick == 0
                                ? BatchSet.createEmpty(shardCount)
                                : gatherInbox(previous, shard, globals).getInbox()));
        return next;
    }

    private LogRecord.Inputs gatherInbox(TickResult[] senders, int shard, long[] globals) {
        return assembleInputs(globals, shardCount, source -> copyBatch(senders[source].outbox(), shard));
    }

    private static LogRecord.Inputs assembleInputs(long[] globals, int batchCount, IntFunction<byte[]> batchAt) {
        byte[][] batches = IntStream.range(0, batchCount).mapToObj(batchAt).toArray(byte[][]::new);
        LogRecord.Inputs inputs = LogRecord.allocateInputs(
                globals, Arrays.stream(batches).mapToInt(batch -> batch.length).toArray());
        ByteBuffer target = ByteBuffer.wrap(inputs.getInbox().data())
                .position(inputs.getInbox().offsets()[0]);
        Arrays.stream(batches).forEach(target::put);
        return inputs;
    }

    private static byte[] copyBatch(BatchSet batches, int peer) {
        return Arrays.copyOfRange(batches.data(), batches.offsets()[peer], batches.offsets()[peer + 1]);
    }

    /** The engine has these lists, but does not expose them. */
    private int[][] deriveToggledVertices(int shard) {
        GraphShard graph = graphs[shard];
        var boundaryLists = new int[shardCount][];
        Arrays.setAll(boundaryLists, destination -> new int[graph.getBoundaryListSize(destination)]);
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            for (int index = 0; index < graph.getBoundaryDegree(vertex); index++) {
                int entry = graph.getBoundaryEntry(graph.getBoundaryOffset(vertex), index);
                boundaryLists[graph.getDestinationShard(entry)][graph.getBoundaryIndex(entry)] = vertex;
            }
        }
        var verticesByStep = new int[LOGGED_TICK_COUNT][];
        for (int step = 0; step < LOGGED_TICK_COUNT; step++) {
            var vertices = new BitSet();
            for (int destination = 0; destination < shardCount; destination++) {
                int[] boundaryList = boundaryLists[destination];
                decodeToggles(ByteBuffer.wrap(copyBatch(results.get(step)[shard].outbox(), destination))).stream()
                        .forEach(index -> vertices.set(boundaryList[index]));
            }
            verticesByStep[step] = vertices.stream().toArray();
        }
        return verticesByStep;
    }

    private static BitSet decodeToggles(ByteBuffer batch) {
        var indexes = new BitSet();
        if (batch.hasRemaining()) {
            int code = Varints.read(batch);
            int count = Varints.read(batch);
            switch (code) {
                case TOGGLE_GAPS -> {
                    for (int index = 0; index < count; index++) {
                        indexes.set(indexes.length() + Varints.read(batch));
                    }
                }
                case TOGGLE_BITMAP -> indexes.or(BitSet.valueOf(batch));
                case TOGGLE_ALL -> indexes.set(0, count);
                default -> throw new IllegalArgumentException("Unsupported section code=" + code);
            }
        }
        return indexes;
    }

    private static byte[] encodeGaps(int[] ascending, int count, int... prefix) {
        ByteBuffer output = ByteBuffer.allocate(5 * (count + prefix.length));
        for (int value : prefix) {
            Varints.write(output, value);
        }
        for (int index = 0; index < count; index++) {
            Varints.write(output, ascending[index] - (index == 0 ? 0 : ascending[index - 1] + 1));
        }
        return Arrays.copyOf(output.array(), output.position());
    }

    private LogRecord.Inputs encodeRecord(Layout layout, int shard, int step) {
        long[] globals = globalsAfter.get(step);
        BatchSet outbox = results.get(step)[shard].outbox();
        return switch (layout) {
            case DESTINATION -> gatherInbox(results.get(step), shard, globals);
            case SENDER -> assembleInputs(globals, shardCount, destination -> copyBatch(outbox, destination));
            case BROADCAST_ONCE -> {
                var destinations = new BitSet(shardCount);
                IntStream.range(0, shardCount)
                        .filter(peer -> outbox.getSizeBytes(peer) > 0)
                        .forEach(destinations::set);
                int[] vertices = toggledVertices[shard][step];
                yield assembleInputs(
                        globals,
                        2,
                        part -> part == 0 ? destinations.toByteArray() : encodeGaps(vertices, vertices.length));
            }
        };
    }

    private void measureLog(LocalDisk disk, Layout layout, Codec codec) throws IOException {
        var files = new ArrayList<DiskFile>();
        for (int worker = 0; worker < WORKER_COUNT; worker++) {
            files.add(disk.create("log-" + worker));
        }
        var entries = new Entry[LOGGED_TICK_COUNT][shardCount];
        long storedBytes = 0;
        long encodeNanos = 0;
        for (int step = 0; step < LOGGED_TICK_COUNT; step++) {
            for (int shard = 0; shard < shardCount; shard++) {
                encodeNanos -= getCpuNanos();
                LogRecord.Inputs inputs = encodeRecord(layout, shard, step);
                byte[] plain = inputs.finishRecord(
                                0, new LogRecord.Header(shard, 0, LogPosition.INITIAL, new LogPosition(step, 0)))
                        .bytes();
                byte[] stored = codec.compress().apply(plain);
                encodeNanos += getCpuNanos();
                DiskFile file = files.get(shard % WORKER_COUNT);
                entries[step][shard] = new Entry(
                        file,
                        file.getSizeBytes(),
                        stored.length,
                        plain.length,
                        inputs.getInbox().offsets());
                file.append(ByteBuffer.wrap(stored));
                storedBytes += stored.length;
            }
        }
        readCount = 0;
        readBytes = 0;
        long inboxNanos = 0;
        long replayNanos = -getCpuNanos();
        for (int shard = 0; shard < shardCount; shard += SAMPLE_STRIDE) {
            try (ShardExecutor executor = program.createExecutor(shard, shardFiles.get(shard))) {
                executor.restoreState(new ByteArrayInputStream(checkpoints[shard]));
                for (int step = 0; step < LOGGED_TICK_COUNT; step++) {
                    inboxNanos -= getCpuNanos();
                    LogRecord.Inputs inputs = readInputs(layout, codec, entries[step], shard, globalsAfter.get(step));
                    inboxNanos += getCpuNanos();
                    TickResult result =
                            executor.executeTick(CHECKPOINT_TICK + step + 1, inputs.getGlobals(), inputs.getInbox());
                    if (result.digest() != results.get(step + 1)[shard].digest()) {
                        throw new IllegalStateException("The replay of shard=" + shard + " differs at step=" + step);
                    }
                }
            }
        }
        replayNanos += getCpuNanos();
        int sampleCount = Math.ceilDiv(shardCount, SAMPLE_STRIDE);
        System.out.printf(
                Locale.ROOT,
                "%s %s: per worker and tick bytes=%d encode-ms=%.3f; per replay reads=%d read-bytes=%d inbox-ms=%.1f total-ms=%.0f%n",
                layout,
                codec.name(),
                storedBytes / LOGGED_TICK_COUNT / WORKER_COUNT,
                encodeNanos / 1e6 / LOGGED_TICK_COUNT / WORKER_COUNT,
                readCount / sampleCount,
                readBytes / sampleCount,
                inboxNanos / 1e6 / sampleCount,
                replayNanos / 1e6 / sampleCount);
        for (int worker = 0; worker < WORKER_COUNT; worker++) {
            files.get(worker).close();
            disk.delete("log-" + worker);
        }
    }

    private LogRecord.Inputs readInputs(Layout layout, Codec codec, Entry[] entries, int shard, long[] globals) {
        return switch (layout) {
            case DESTINATION -> readRecord(entries[shard], codec);
            case SENDER ->
                assembleInputs(globals, shardCount, source -> {
                    int[] offsets = entries[source].offsets();
                    return readRange(entries[source], offsets[shard], offsets[shard + 1] - offsets[shard]);
                });
            case BROADCAST_ONCE ->
                assembleInputs(
                        globals,
                        shardCount,
                        source -> deriveBatch(
                                graphs[source],
                                readRecord(entries[source], codec).getInbox(),
                                shard));
        };
    }

    /** Derives one destination's batch from a source's list of vertices and its topology. */
    private static byte[] deriveBatch(GraphShard source, BatchSet record, int destination) {
        if (!BitSet.valueOf(copyBatch(record, 0)).get(destination)) {
            return new byte[0];
        }
        ByteBuffer gaps = ByteBuffer.wrap(record.data(), record.offsets()[1], record.getSizeBytes(1));
        var indexes = new int[gaps.remaining()];
        int count = 0;
        int vertex = -1;
        while (gaps.hasRemaining()) {
            vertex += 1 + Varints.read(gaps);
            long offset = source.getBoundaryOffset(vertex);
            for (int index = source.getBoundaryDegree(vertex) - 1; index >= 0; index--) {
                int entry = source.getBoundaryEntry(offset, index);
                if (source.getDestinationShard(entry) == destination) {
                    indexes[count++] = source.getBoundaryIndex(entry);
                }
            }
        }
        return encodeGaps(indexes, count, TOGGLE_GAPS, count);
    }

    private LogRecord.Inputs readRecord(Entry entry, Codec codec) {
        var record =
                new LogRecord(codec.decompress().apply(readRange(entry, 0, entry.storedBytes()), entry.plainBytes()));
        if (!record.isValid(0)) {
            throw new IllegalStateException("The record at offset=" + entry.offset() + " is corrupt");
        }
        return record.decodeInputs();
    }

    private byte[] readRange(Entry entry, int offset, int sizeBytes) {
        ByteBuffer target = ByteBuffer.allocate(sizeBytes);
        readCount += Integer.signum(sizeBytes);
        readBytes += sizeBytes;
        try {
            entry.file().read(entry.offset() + offset, target);
        } catch (IOException exception) {
            throw new IllegalStateException(exception);
        }
        return target.array();
    }

    private void measureFrames(Codec codec) {
        int stepCount = 10;
        long sentBytes = 0;
        long codecNanos = 0;
        ByteBuffer buffer = ByteBuffer.allocate(16 << 20);
        for (int step = 0; step < stepCount; step++) {
            var frames = new ArrayList<byte[]>();
            for (int route = 0; route < WORKER_COUNT * WORKER_COUNT; route++) {
                buffer.clear();
                for (int destination = route % WORKER_COUNT; destination < shardCount; destination += WORKER_COUNT) {
                    for (int source = route / WORKER_COUNT; source < shardCount; source += WORKER_COUNT) {
                        byte[] batch = copyBatch(results.get(step)[source].outbox(), destination);
                        Varints.write(buffer, batch.length);
                        buffer.put(batch);
                    }
                }
                if (route % WORKER_COUNT != route / WORKER_COUNT) {
                    frames.add(Arrays.copyOf(buffer.array(), buffer.position()));
                }
            }
            codecNanos -= getCpuNanos();
            for (byte[] frame : frames) {
                byte[] compressed = codec.compress().apply(frame);
                sentBytes += compressed.length;
                if (!Arrays.equals(frame, codec.decompress().apply(compressed, frame.length))) {
                    throw new IllegalStateException("codec=" + codec.name() + " changed a frame");
                }
            }
            codecNanos += getCpuNanos();
        }
        System.out.printf(
                Locale.ROOT,
                "FRAMES %s: per worker and tick bytes=%d round-trip-ms=%.3f%n",
                codec.name(),
                sentBytes / stepCount / WORKER_COUNT,
                codecNanos / 1e6 / stepCount / WORKER_COUNT);
    }

    private static List<Codec> createCodecs() {
        LZ4Factory lz4 = LZ4Factory.fastestInstance();
        ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
        var decompressor = new ZstdDecompressCtx();
        var deflater = new Deflater(1, true);
        deflater.setStrategy(Deflater.HUFFMAN_ONLY);
        var inflater = new Inflater(true);
        return List.of(
                new Codec("plain", bytes -> bytes, (bytes, _) -> bytes),
                new Codec("lz4", lz4.fastCompressor()::compress, lz4.safeDecompressor()::decompress),
                new Codec("zstd-1", compressor::compress, decompressor::decompress),
                new Codec(
                        "huffman",
                        bytes -> deflateBytes(deflater, bytes),
                        (bytes, sizeBytes) -> inflateBytes(inflater, bytes, sizeBytes)));
    }

    private static byte[] deflateBytes(Deflater deflater, byte[] plain) {
        deflater.reset();
        deflater.setInput(plain);
        deflater.finish();
        ByteBuffer output = ByteBuffer.allocate(plain.length + plain.length / 8 + 64);
        while (!deflater.finished()) {
            deflater.deflate(output);
        }
        return Arrays.copyOf(output.array(), output.position());
    }

    private static byte[] inflateBytes(Inflater inflater, byte[] compressed, int sizeBytes) {
        inflater.reset();
        inflater.setInput(compressed);
        var plain = new byte[sizeBytes];
        try {
            inflater.inflate(plain);
        } catch (DataFormatException exception) {
            throw new IllegalStateException(exception);
        }
        return plain;
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
