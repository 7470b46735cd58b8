package io.tickgraph.server.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.member.LocalExecution;
import io.tickgraph.results.member.MemberWriter;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.jar.FramedOutput;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.RecordCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The JVM that executes one sweep's tasks on a worker, each on a thread of its own and all on one copy of the graph. It
 * reads requests from stdin, writes responses to stdout, and halts when its stdin closes.
 */
public final class TaskProcessMain {
    static final RecordCodec<Request> REQUEST_CODEC = RecordCodec.create(Request.class);
    static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.create(Response.class);

    private final Graph graph;
    private final FramedOutput responses;
    private final Map<Long, Thread> threadsByExecution = new ConcurrentHashMap<>();

    sealed interface Request {}

    /** The first request. */
    record LoadGraph(GraphRecord graph, String storeDirectory) implements Request {}

    /** {@code executionId} is the worker's own, because it may start an execution again that is still being cancelled. */
    record Start(
            long executionId,
            TaskMessage.Execution execution,
            TaskInputs.Member member,
            RunLabels labels,
            long epochMillis,
            String directory)
            implements Request {}

    record Cancel(long executionId) implements Request {}

    /** Follows each {@link Start}, also a cancelled one. */
    record Response(long executionId, TaskMessage.Result result) {}

    private TaskProcessMain(Graph graph, FramedOutput responses) {
        this.graph = graph;
        this.responses = responses;
    }

    public static void main(String[] arguments) {
        var input = new DataInputStream(System.in);
        var output = new FramedOutput(System.out);
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        try {
            var process = new TaskProcessMain(loadGraph((LoadGraph) readRequest(input)), output);
            while (true) {
                process.handleRequest(readRequest(input));
            }
        } catch (IOException _) {
            Runtime.getRuntime().halt(0);
        }
    }

    private static void haltProcess(Throwable failure) {
        try {
            System.err.println("The process of a sweep's tasks failed: " + failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static Request readRequest(DataInputStream input) throws IOException {
        return REQUEST_CODEC.decode(FramedOutput.readFrame(input));
    }

    private static Graph loadGraph(LoadGraph request) {
        Function<BlobRef, Path> getPath = blob -> Path.of(request.storeDirectory(), BlobFiles.getPath(blob));
        try {
            return Graph.loadFiles(
                    GraphManifest.parseJson(request.graph().manifestJson()),
                    shard -> getPath.apply(request.graph().shards().get(shard)),
                    index -> getPath.apply(request.graph().idFiles().get(index)));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void handleRequest(Request request) {
        switch (request) {
            case Start start -> {
                Thread thread = Thread.ofPlatform().name("task").unstarted(() -> respondTo(start));
                threadsByExecution.put(start.executionId(), thread);
                thread.start();
            }
            case Cancel(long executionId) ->
                Optional.ofNullable(threadsByExecution.get(executionId)).ifPresent(Thread::interrupt);
            case LoadGraph _ -> throw new IllegalStateException("The graph is already loaded");
        }
    }

    private void respondTo(Start start) {
        TaskMessage.Result result;
        try {
            result = new TaskMessage.Completed(hashTicks(executeTask(start)), Optional.empty());
        } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            result = classifyFailure(failure);
        }
        threadsByExecution.remove(start.executionId());
        try {
            responses.writeFrame(RESPONSE_CODEC.encode(new Response(start.executionId(), result)));
        } catch (IOException exception) {
            haltProcess(exception);
        }
    }

    /** Returns the hashes of the ticks. */
    private long[] executeTask(Start start) throws IOException {
        var scenarios = new TreeMap<Integer, Scenario>();
        start.member()
                .lineage()
                .forEach(segment -> scenarios.put(segment.firstTick(), Scenario.parseJson(segment.scenarioJson())));
        Provenance provenance = Provenance.createForLineage(graph.getManifest(), scenarios);
        LocalExecution execution = new LocalExecution.Host(
                        new ShardedEngine()::createProgram,
                        graph,
                        Math.min(
                                start.execution().threadCount(),
                                graph.getManifest().shardCount()))
                .loadExecution(provenance);
        if (!start.execution().writesFiles()) {
            return execution.replayTicks(LocalRun.ShardOrder.ASCENDING);
        }
        var details = new RunDetails(
                start.execution().runId(),
                null,
                start.labels().name(),
                start.labels().owner(),
                start.member().source().name(),
                start.member().source().overrides(),
                Instant.ofEpochMilli(start.epochMillis()).toString());
        var ticks = new ArrayList<TickSummary>();
        var hashes = new AtomicReference<>(new long[0]);
        Path directory = Path.of(start.directory());
        new MemberWriter(execution, details, totals -> ticks.add(summarizeTick(totals)))
                .writeResults(directory, true, hashes::set);
        TaskResults.writeSummaries(directory, ticks);
        return Objects.requireNonNull(hashes.get());
    }

    private static TickSummary summarizeTick(TickTotals totals) {
        return new TickSummary(
                totals.tick(),
                totals.digest(),
                totals.counters().clone(),
                totals.signalsSent(),
                totals.signalsApplied(),
                totals.executedShardCount());
    }

    private static String hashTicks(long[] tickHashes) {
        var bytes = ByteBuffer.allocate(tickHashes.length * Long.BYTES);
        bytes.asLongBuffer().put(tickHashes);
        return DigestUtils.sha256Hex(bytes.array());
    }

    /** Both kinds of execution must describe a model's error in the same words, or they would not agree. */
    private TaskMessage.Result classifyFailure(Throwable failure) {
        return switch (failure.getCause() instanceof ModelException cause ? cause : failure) {
            case ModelException error ->
                new TaskMessage.Failed(graph.getIdDictionary().translateMessage(String.valueOf(error.getMessage())));
            case InvalidInputException error -> new TaskMessage.Failed(String.valueOf(error.getMessage()));
            case IOException _, UncheckedIOException _, CorruptStateException _, OutOfMemoryError _ ->
                new TaskMessage.Aborted(failure.toString());
            default -> new TaskMessage.Failed(failure.toString());
        };
    }
}
