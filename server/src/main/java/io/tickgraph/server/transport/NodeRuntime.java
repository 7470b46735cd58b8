package io.tickgraph.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.TaskSubmitter;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The production {@link Environment}. The node runs on the thread that polls its sockets, so a message is read, decoded,
 * handled and answered without a thread switch. That thread keeps the JVM alive until {@link #close}.
 */
public final class NodeRuntime implements Environment, Executor, AutoCloseable {
    /** {@code EX_SOFTWARE} of {@code sysexits.h}. */
    private static final int HALT_EXIT_STATUS = 70;

    private final NodeLoop loop;
    private final CallbackBatcher callbacks;
    private final int computeThreadCount;
    private final LaneExecutors lanes;
    private final Set<LaneExecutors> separateLanes =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private final Sockets sockets;
    private final Transport transport;
    private final StolenTime stolenTime = new StolenTime(Path.of("/proc/stat"), System.nanoTime());
    private Set<Long> deprioritizedRunIds = Set.of();

    /**
     * The settings of one process.
     *
     * @param host the host under which other processes reach this one; unless it is loopback, connections use TLS
     * @param bindHost the local interface to listen on, usually {@code host}
     * @param port the port to listen on, or 0 for any free one
     */
    public record Options(
            String host, String bindHost, int port, ClusterCredentials credentials, int computeThreadCount) {
        public Options {
            if ((host + ":65535").getBytes(UTF_8).length > Handshake.MAX_ADDRESS_BYTES || port < 0 || port > 65_535) {
                throw new InvalidInputException("Invalid transport address: host=" + host + ", port=" + port);
            }
            if (computeThreadCount < 1) {
                throw new InvalidInputException("computeThreadCount=" + computeThreadCount + " must be at least 1");
            }
        }
    }

    /** Binds the listening socket. {@code codec} covers every message that the node sends or receives. */
    public NodeRuntime(Options options, RecordCodec<Message> codec) throws IOException {
        this(options, codec, Tls::isRequiredFor, _ -> Runtime.getRuntime().halt(HALT_EXIT_STATUS));
    }

    NodeRuntime(Options options, RecordCodec<Message> codec, Predicate<String> requiresTls, Consumer<String> terminator)
            throws IOException {
        loop = new NodeLoop(terminator);
        callbacks = new CallbackBatcher(loop);
        computeThreadCount = options.computeThreadCount();
        lanes = new LaneExecutors(computeThreadCount);
        sockets = new Sockets(loop.getEventLoop(), options.credentials(), requiresTls);
        try {
            transport = new Transport(loop, options, codec, sockets);
        } catch (IOException | RuntimeException failure) {
            loop.close();
            throw failure;
        }
    }

    /** Returns the {@code host:port} that peers see as the sender of this process's messages. */
    public String getAddress() {
        return transport.getAddress();
    }

    /** Calls {@link Node#start} on the event loop, then delivers messages to {@code node}. */
    public void start(Node node) {
        loop.execute(() -> {
            transport.start(node);
            node.start();
        });
    }

    /** Runs {@code callback} on the event loop. Callable from any thread; ignored after {@link #close}. */
    @Override
    public void execute(Runnable callback) {
        loop.execute(callback);
    }

    @Override
    public double measureStolenFraction() {
        return stolenTime.measureFraction(getNanos());
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void pauseTask(long durationNanos) {
        try {
            NANOSECONDS.sleep(durationNanos);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void schedule(long delayNanos, Runnable callback) {
        loop.schedule(delayNanos, callback);
    }

    @Override
    public void send(String address, Message message) {
        transport.sendMessage(address, message);
    }

    @Override
    public long getQueuedBytes(String address) {
        return transport.getPeer(address).resolveAlias().getQueuedBytes();
    }

    @Override
    public long getQueuedBytesForRun(String address, long runId) {
        return transport.getQueuedBytesForRun(address, runId);
    }

    @Override
    public void setDeprioritizedRuns(Set<Long> runIds) {
        deprioritizedRunIds = runIds;
        transport.setRateLimitedRuns(runIds);
    }

    @Override
    public void discardMessages(long runId) {
        transport.discardMessages(runId);
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        submitTask(lanes, lane, task, onSuccess, onFailure);
    }

    @Override
    public TaskSubmitter createSeparateLanes() {
        var separate = new LaneExecutors(computeThreadCount);
        separateLanes.add(separate);
        return new TaskSubmitter() {
            @Override
            public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
                submitTask(separate, lane, task, onSuccess, onFailure);
            }
        };
    }

    private <T> void submitTask(
            LaneExecutors executors,
            Lane lane,
            Callable<T> task,
            Consumer<T> onSuccess,
            Consumer<Throwable> onFailure) {
        if (task instanceof CpuShare.Task<T> sharedTask) {
            boolean isDeprioritized =
                    deprioritizedRunIds.contains(sharedTask.share().getRunId());
            FairTaskQueue queue = executors.getTaskQueue(isDeprioritized);
            Runnable execution = () -> {
                Runnable callback = runTask(task, onSuccess, onFailure);
                callbacks.addCallback(callback, queue.hasShortSuccessor(sharedTask));
            };
            // An idle thread would otherwise take the first task of a release instead of the longest.
            loop.executeAfterCallback(executors.enqueueTask(sharedTask, isDeprioritized, execution));
        } else {
            executors.executeTask(lane, () -> loop.execute(runTask(task, onSuccess, onFailure)));
        }
    }

    /** Returns the callback for the outcome of {@code task}. */
    private static <T> Runnable runTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        try {
            T result = task.call();
            return () -> onSuccess.accept(result);
        } catch (Exception | Error failure) {
            return () -> onFailure.accept(failure);
        }
    }

    @Override
    public void halt(String reason) {
        loop.halt(reason, null);
    }

    /** Stops the node and closes its connections. Queued messages and tasks are dropped, as in a crash. */
    @Override
    public void close() {
        loop.close();
        sockets.close();
        lanes.close();
        separateLanes.forEach(LaneExecutors::close);
    }
}
