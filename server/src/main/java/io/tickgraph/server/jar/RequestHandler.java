package io.tickgraph.server.jar;

import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphManifest;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Executes requests on the program and the executors of the child process. Thread-safe. */
final class RequestHandler {
    private static final Reply DONE = new Reply.Numbers();

    private final Map<Integer, HostedExecutor> executors = new ConcurrentHashMap<>();
    private volatile @Nullable ShardProgram program;
    private volatile @Nullable GraphManifest manifest;

    /** Ends by an exception when the channel closes. */
    void serveChannel(MessageChannel<Reply, Request> channel) {
        while (true) {
            serveRequest(channel);
        }
    }

    private void serveRequest(MessageChannel<Reply, Request> channel) {
        Reply reply;
        try {
            reply = handleRequest(channel.receiveMessage(), channel);
        } catch (MessageChannel.DisconnectedException exception) {
            throw exception;
        } catch (IOException | RuntimeException exception) {
            reply = Reply.Failure.fromException(exception);
        }
        Thread.interrupted(); // A model may interrupt its own thread, which would close the socket.
        channel.sendMessage(reply);
    }

    private Reply handleRequest(Request request, MessageChannel<Reply, Request> channel) throws IOException {
        return switch (request) {
            case Request.LoadProgram(String scenarioJson, String manifestJson, byte[] jar) -> {
                manifest = GraphManifest.parseJson(manifestJson);
                program = new ShardedEngine().loadProgram(scenarioJson, manifestJson, jar);
                yield DONE;
            }
            case Request.Ping() -> DONE;
            case Request.GetGlobalPlan() ->
                new Reply.Plan(getProgram().getGlobalPlan().encodePlan());
            case Request.EstimateStateBytes(int shard) ->
                new Reply.Numbers(getProgram().estimateStateBytes(shard));
            case Request.EstimateMemoryBytes(int shard) ->
                new Reply.Numbers(getProgram().estimateMemoryBytes(shard));
            case Request.CreateExecutor create -> {
                executors.put(create.executorId(), createExecutor(create, channel));
                yield DONE;
            }
            case Request.CallExecutor(int executorId, Request.ExecutorCall call) ->
                Objects.requireNonNull(
                                call instanceof Request.CloseExecutor
                                        ? executors.remove(executorId)
                                        : executors.get(executorId))
                        .handleCall(call, channel);
            case Request.WriteCapture(int executorId) ->
                new Reply.Numbers(
                        Objects.requireNonNull(executors.get(executorId)).writeCapture(channel));
            case Request.VerifyGraphCopy(int executorId) ->
                new Reply.Numbers(
                        Objects.requireNonNull(executors.get(executorId)).graph.verifyContent() ? 1 : 0);
            case Request.Input _ -> throw new IllegalArgumentException("Received input without a request");
        };
    }

    private ShardProgram getProgram() {
        return Objects.requireNonNull(program);
    }

    private HostedExecutor createExecutor(Request.CreateExecutor request, MessageChannel<Reply, Request> channel) {
        var graph = new GraphCopy(request.graphFileBytes());
        try {
            while (!graph.isComplete()) {
                graph.appendChunk(receiveChunk(channel));
            }
            graph.checkReceivedHash(Objects.requireNonNull(manifest)
                    .shards()
                    .get(request.shard())
                    .sha256());
            return new HostedExecutor(
                    getProgram().createExecutor(request.shard(), graph.getSegment()), graph, request.shard());
        } catch (RuntimeException exception) {
            graph.close();
            throw exception;
        }
    }

    private static byte[] receiveChunk(MessageChannel<Reply, Request> channel) {
        channel.sendMessage(new Reply.InputNeeded());
        return ((Request.Input) channel.receiveMessage()).content();
    }

    @SuppressWarnings("JdkObsolete") // SequenceInputStream requires an Enumeration.
    private static InputStream openInput(MessageChannel<Reply, Request> channel) {
        return new SequenceInputStream(new Enumeration<InputStream>() {
            private boolean hasEnded;

            @Override
            public boolean hasMoreElements() {
                return !hasEnded;
            }

            @Override
            public InputStream nextElement() {
                byte[] chunk = receiveChunk(channel);
                hasEnded = chunk.length == 0;
                return new ByteArrayInputStream(chunk);
            }
        });
    }

    private static OutputStream openOutput(MessageChannel<Reply, Request> channel) {
        var output = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] source, int offset, int length) {
                channel.sendMessage(new Reply.Output(Arrays.copyOfRange(source, offset, offset + length)));
            }
        };
        return new BufferedOutputStream(output, MessageChannel.CHUNK_BYTES);
    }

    /** The locks matter after the worker has abandoned a transfer: its next call can overtake the end of that one. */
    private static final class HostedExecutor {
        private final ShardExecutor executor;
        private final GraphCopy graph;
        private final int shard;
        private final Object captureLock = new Object();
        private @Nullable StateCapture capture;
        private int lastTick = -1;

        HostedExecutor(ShardExecutor executor, GraphCopy graph, int shard) {
            this.shard = shard;
            this.executor = executor;
            this.graph = graph;
        }

        synchronized Reply handleCall(Request.ExecutorCall call, MessageChannel<Reply, Request> channel)
                throws IOException {
            ModelThread.setCurrentCall(shard, call instanceof Request.ExecuteTick tick ? tick.tick() : lastTick + 1);
            switch (call) {
                case Request.ComputeSetup(long[] globals, boolean isCrossChecking) -> {
                    executor.setCrossChecking(isCrossChecking);
                    return new Reply.Numbers(executor.computeSetup(globals));
                }
                case Request.ExecuteTick tick -> {
                    lastTick = tick.tick();
                    executor.setCrossChecking(tick.isCrossChecking());
                    return new Reply.Tick(executor.executeTick(tick.tick(), tick.globals(), tick.inbox()));
                }
                case Request.ComputeFullDigest() -> {
                    return new Reply.Numbers(executor.computeFullDigest());
                }
                case Request.EstimateCaptureBytes() -> {
                    return new Reply.Numbers(executor.estimateCaptureBytes());
                }
                case Request.LimitCaptureBytes(long limitBytes) -> executor.limitCaptureBytes(limitBytes);
                case Request.PrepareNextTick() -> executor.prepareNextTick();
                case Request.VerifyState() -> executor.verifyState();
                case Request.CaptureState(boolean includeVertexIds) ->
                    replaceCapture(executor.captureState(includeVertexIds));
                case Request.CloseCapture() -> replaceCapture(null);
                case Request.RestoreState() -> executor.restoreState(openInput(channel));
                case Request.FlipStateBit(long bitIndex) -> executor.flipStateBit(bitIndex);
                case Request.CloseExecutor() -> {
                    replaceCapture(null);
                    executor.close();
                    graph.close();
                }
            }
            return DONE;
        }

        long writeCapture(MessageChannel<Reply, Request> channel) throws IOException {
            synchronized (captureLock) {
                try (OutputStream output = openOutput(channel)) {
                    return Objects.requireNonNull(capture).writeTo(output);
                } finally {
                    replaceCapture(null);
                }
            }
        }

        private void replaceCapture(@Nullable StateCapture next) {
            synchronized (captureLock) {
                if (capture != null) {
                    capture.close();
                }
                capture = next;
            }
        }
    }
}
