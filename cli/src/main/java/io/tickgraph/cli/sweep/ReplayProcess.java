package io.tickgraph.cli.sweep;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.member.LocalExecution;
import io.tickgraph.results.member.ResultHashes;
import io.tickgraph.results.member.StateFiles;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.jar.ExitReporter;
import io.tickgraph.server.jar.ChildJvm;
import io.tickgraph.server.jar.FramedOutput;
import io.tickgraph.storage.RecordCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * The second JVM of a local sweep, which replays the runs of a jar, and those with {@code verify = "all"}. It maps the user's graph, serves each
 * request on a thread of its own, and halts when its stdin closes. Thread-safe.
 */
final class ReplayProcess implements AutoCloseable {
    private static final RecordCodec<Request> REQUEST_CODEC = RecordCodec.create(Request.class);
    private static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.create(Response.class);

    /** The process's stdout carries the responses. */
    private static final List<String> JVM_OPTIONS = List.of("-Xlog:disable", "-XX:-UsePerfData");

    private final Process process;
    private final FramedOutput requests;
    private final AtomicLong requestCount = new AtomicLong();
    private final Map<Long, CompletableFuture<Response>> responsesById = new ConcurrentHashMap<>();

    /** Completes with the description of the process's exit, after its last response. */
    private final CompletableFuture<String> exit = new CompletableFuture<>();

    /**
     * @param scenarioJsons a fork's parent, if any, and then the run itself. The earlier ancestors are derived
     * @param captureTicks the tick of each state to save, by the path of its file
     */
    record Request(
            long id,
            List<String> scenarioJsons,
            int forkTick,
            Map<String, byte[]> jarsBySha256,
            List<String> sourcePaths,
            Map<String, Integer> captureTicks,
            int threadCount) {
        private static Request create(long id, Provenance provenance, StateFiles states, int threadCount) {
            var jars = new HashMap<String, byte[]>();
            List<Scenario> lineage =
                    List.copyOf(provenance.mapScenariosByFirstTick().values());
            lineage.forEach(scenario -> scenario.getModelJarSha256()
                    .ifPresent(hash -> jars.computeIfAbsent(hash, _ -> scenario.getModelJar())));
            return new Request(
                    id,
                    lineage.stream()
                            .skip(Math.max(0, lineage.size() - 2))
                            .map(Scenario::toJson)
                            .toList(),
                    provenance.getForkTick(),
                    jars,
                    states.sources().stream().map(Path::toString).toList(),
                    states.captures().stream()
                            .collect(Collectors.toMap(
                                    capture -> capture.file().toString(), StateFiles.Capture::lastTick)),
                    threadCount);
        }

        private LocalExecution loadExecution(Graph graph) throws IOException {
            var scenarios = new TreeMap<Integer, Scenario>();
            if (forkTick >= 0) {
                scenarios.putAll(Lineages.deriveLineage(Scenario.parseJson(scenarioJsons.getFirst())));
            }
            scenarios.put(forkTick + 1, Scenario.parseJson(scenarioJsons.getLast()));
            scenarios.replaceAll((_, scenario) -> scenario.getModelJarSha256()
                    .map(jarsBySha256::get)
                    .map(scenario::withModelJar)
                    .orElse(scenario));
            var states = new StateFiles(
                    sourcePaths.stream().map(Path::of).toList(),
                    captureTicks.entrySet().stream()
                            .map(entry -> new StateFiles.Capture(Path.of(entry.getKey()), entry.getValue()))
                            .toList());
            return new LocalExecution.Host(new ShardedEngine()::createProgram, graph, threadCount)
                    .loadExecution(Provenance.createForLineage(graph.getManifest(), scenarios), states);
        }
    }

    /** {@code error} is empty after a success. */
    record Response(long id, long[] tickHashes, String error, boolean isCorruption) {}

    ReplayProcess(Path graphDirectory, String graphContentHash) throws IOException {
        var command = new ArrayList<>(
                ChildJvm.createCommand(JVM_OPTIONS, Runtime.getRuntime().maxMemory(), ReplayProcess.class));
        command.addAll(List.of(graphDirectory.toString(), graphContentHash));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        requests = new FramedOutput(process.getOutputStream());
        Thread.ofPlatform().daemon().name("replay-responses").start(this::receiveResponses);
    }

    /** Executes a run and returns its {@link ResultHashes}. Each capture of {@code states} is due at its last tick. */
    long[] replayRun(Provenance provenance, StateFiles states, int threadCount) throws IOException {
        Request request = Request.create(requestCount.incrementAndGet(), provenance, states, threadCount);
        var response = new CompletableFuture<Response>();
        responsesById.put(request.id(), response);
        try {
            requests.writeFrame(REQUEST_CODEC.encode(request));
        } catch (IOException _) {
            process.destroyForcibly(); // It has closed its stdin, so the wait below ends with its exit status.
        }
        try {
            return switch (CompletableFuture.anyOf(response, exit).get()) {
                case Response result when result.error().isEmpty() -> result.tickHashes();
                case Response result when result.isCorruption() -> throw new CorruptStateException(result.error());
                case Response result ->
                    throw new IOException("the second execution failed where the first did not: " + result.error());
                case Object exitDescription -> throw new IOException(exitDescription.toString());
            };
        } catch (InterruptedException _) {
            throw new InterruptedIOException("Interrupted while waiting for the second execution");
        } catch (ExecutionException exception) {
            throw new IOException(exception);
        } finally {
            responsesById.remove(request.id());
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private void receiveResponses() {
        try (var input = new DataInputStream(process.getInputStream())) {
            while (true) {
                Response response = RESPONSE_CODEC.decode(FramedOutput.readFrame(input));
                responsesById
                        .getOrDefault(response.id(), new CompletableFuture<>())
                        .complete(response);
            }
        } catch (IOException | RuntimeException _) {
            process.destroyForcibly();
            exit.complete("the JVM of the second execution exited with status "
                    + process.onExit().join().exitValue());
        }
    }

    /** Takes the graph's directory and its expected content hash. */
    public static void main(String[] arguments) {
        var input = new DataInputStream(System.in);
        var output = new FramedOutput(System.out);
        System.setIn(InputStream.nullInputStream());
        System.setOut(System.err);
        ExitReporter.keepExitStatus();
        Graph graph = Graph.open(Path.of(arguments[0]));
        try {
            while (true) {
                Request request = REQUEST_CODEC.decode(FramedOutput.readFrame(input));
                Thread.ofPlatform().start(() -> {
                    try {
                        output.writeFrame(RESPONSE_CODEC.encode(executeRequest(request, graph, arguments[1])));
                    } catch (IOException | Error _) {
                        Runtime.getRuntime().halt(1);
                    }
                });
            }
        } catch (IOException _) {
            Runtime.getRuntime().halt(0);
        }
    }

    private static Response executeRequest(Request request, Graph graph, String expectedContentHash) {
        try {
            if (!graph.getManifest().contentHash().equals(expectedContentHash)) {
                throw new IOException("The graph directory was replaced during the sweep");
            }
            long[] tickHashes = request.loadExecution(graph).replayTicks(LocalRun.ShardOrder.DESCENDING);
            return new Response(request.id(), tickHashes, "", false);
        } catch (IOException | RuntimeException | Error failure) {
            return new Response(
                    request.id(), new long[0], failure.toString(), failure instanceof CorruptStateException);
        }
    }
}
