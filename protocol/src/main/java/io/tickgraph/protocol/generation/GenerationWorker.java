package io.tickgraph.protocol.generation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.LocalBlobs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Generates the requested shards into a worker's blob store, as many at once as its cores and heap allow. */
public final class GenerationWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(GenerationWorker.class);

    /** After this long without a request, a graph's generator is released and its failure is cleared. */
    private static final long REQUEST_TIMEOUT_NANOS = 3 * SECOND_NANOS;

    /** Equals the retention of unreferenced blobs, so that an interrupted generation can resume for that long. */
    private static final long RETENTION_NANOS = 3600 * SECOND_NANOS;

    /** One shard alone may use more of the heap than several, whose large arrays fragment it. */
    private static final double SINGLE_TASK_HEAP_FACTOR = 1.35;

    /** The size of the {@code DISK} lane, unless the worker has more cores. */
    private static final int MIN_DISK_THREAD_COUNT = 12;

    /** The threads of that lane that stay available to runs. */
    private static final int RESERVED_DISK_THREAD_COUNT = 4;

    private final Environment environment;
    private final LocalBlobs blobs;
    private final NodeIdentity identity;
    private final int maxTaskCount;
    private final long heapBytes;
    private final Map<GeneratorSpec, GraphState> graphs = new LinkedHashMap<>();
    private int taskCount;
    private long reservedHeapBytes;

    private record Generator(GraphGenerator graph, long shardHeapBytes) {}

    private static final class GraphState {
        final GeneratorSpec spec;
        final Set<Integer> runningShards = new TreeSet<>();
        final Map<Integer, ShardStatistics> storedShards = new TreeMap<>();
        List<Integer> requestedShards = List.of();
        String requesterAddress = "";
        long requestNanos;
        boolean isPreparing;

        @Nullable
        Generator generator;

        Optional<String> failure = Optional.empty();

        GraphState(GeneratorSpec spec) {
            this.spec = spec;
        }
    }

    /** Creates a worker whose concurrent tasks together use at most {@code heapBytes}. */
    public GenerationWorker(
            Environment environment, LocalBlobs blobs, NodeIdentity identity, int coreCount, long heapBytes) {
        this.environment = environment;
        this.blobs = blobs;
        this.identity = identity;
        this.heapBytes = heapBytes;
        maxTaskCount = Math.min(coreCount, Math.max(MIN_DISK_THREAD_COUNT, coreCount) - RESERVED_DISK_THREAD_COUNT);
    }

    public void handleRequest(String senderAddress, GenerationMessage.Request request) {
        GraphState graph = graphs.computeIfAbsent(request.spec(), spec -> scheduleExpiry(new GraphState(spec)));
        graph.requestedShards = request.shards();
        graph.requesterAddress = senderAddress;
        graph.requestNanos = environment.getNanos();
        graph.storedShards.values().removeIf(shard -> !blobs.containsBlob(GenerationJob.getBlob(shard)));
        if (graph.generator == null && !graph.isPreparing && graph.failure.isEmpty()) {
            prepareGenerator(graph);
        }
        advanceAndReport(graph);
    }

    private void prepareGenerator(GraphState graph) {
        graph.isPreparing = true;
        environment.submit(
                Environment.Lane.DISK,
                () -> {
                    var generator = new GraphGenerator(graph.spec);
                    return new Generator(
                            generator, generator.checkHeapBytes((long) (SINGLE_TASK_HEAP_FACTOR * heapBytes)));
                },
                generator -> {
                    graph.isPreparing = false;
                    graph.generator = generator;
                    advanceAndReport(graph);
                },
                failure -> {
                    graph.isPreparing = false;
                    handleFailure(graph, failure);
                });
    }

    private void startShards(GraphState graph) {
        Generator generator = graph.generator;
        for (int shard : graph.requestedShards) {
            if (generator == null
                    || graph.failure.isPresent()
                    || taskCount == maxTaskCount
                    || (taskCount > 0 && reservedHeapBytes + generator.shardHeapBytes() > heapBytes)) {
                return;
            }
            if (!graph.storedShards.containsKey(shard) && graph.runningShards.add(shard)) {
                generateShard(graph, generator, shard);
            }
        }
    }

    private void generateShard(GraphState graph, Generator generator, int shard) {
        taskCount++;
        reservedHeapBytes += generator.shardHeapBytes();
        Runnable releaseTask = () -> {
            taskCount--;
            reservedHeapBytes -= generator.shardHeapBytes();
            graph.runningShards.remove(shard);
        };
        var statistics = new AtomicReference<ShardStatistics>();
        blobs.storeBlob(
                output -> statistics.set(generator.graph().writeShard(shard, output)),
                _ -> {
                    releaseTask.run();
                    graph.storedShards.put(shard, Objects.requireNonNull(statistics.get()));
                    advanceAndReport(graph);
                },
                failure -> {
                    releaseTask.run();
                    handleFailure(graph, failure);
                });
    }

    private void handleFailure(GraphState graph, Throwable failure) {
        String cause =
                failure instanceof InvalidInputException ? String.valueOf(failure.getMessage()) : failure.toString();
        LOGGER.warn("Cannot generate a shard of {}: {}", graph.spec, cause);
        graph.failure = Optional.of(cause);
        advanceAndReport(graph);
    }

    private void advanceAndReport(GraphState graph) {
        graphs.values().forEach(this::startShards);
        Generator generator = graph.generator;
        int concurrency = generator == null || graph.failure.isPresent()
                ? 0
                : Math.clamp(heapBytes / Math.max(1, generator.shardHeapBytes()), 1, maxTaskCount);
        environment.send(
                graph.requesterAddress,
                new GenerationMessage.Status(
                        graph.spec,
                        identity,
                        concurrency,
                        List.copyOf(graph.runningShards),
                        List.copyOf(graph.storedShards.values()),
                        graph.failure));
    }

    private GraphState scheduleExpiry(GraphState graph) {
        environment.schedule(SECOND_NANOS, () -> {
            long idleNanos = environment.getNanos() - graph.requestNanos;
            if (idleNanos > REQUEST_TIMEOUT_NANOS) {
                graph.requestedShards = List.of();
                graph.generator = null;
                graph.failure = Optional.empty();
            }
            if (idleNanos > RETENTION_NANOS) {
                graphs.remove(graph.spec);
            } else {
                scheduleExpiry(graph);
            }
        });
        return graph;
    }
}
