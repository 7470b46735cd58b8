package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.worker.heap.HeapBudget;
import io.tickgraph.protocol.worker.heap.TaskAdmission;
import io.tickgraph.server.transport.ThreadScheduling;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's handle of one child JVM. Thread-safe. */
final class JarProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(JarProcess.class);

    private static final long MAX_REPLY_BYTES =
            HeapBudget.computeMaxShardBytes(Runtime.getRuntime().maxMemory());

    private static final long MAX_UNRESERVED_REPLY_BYTES = 1 << 20;

    private static final int SIGKILL_STATUS = 137;

    /** The estimated memory of the open executors, with their graph files. */
    final AtomicLong executorBytes = new AtomicLong();

    private final ProcessLimit limit;
    private final long startKernelKillCount;
    private final Process process;
    private final ProcessOutput output;
    private final ConnectionPool connections;
    private final ProcessPriority priority;
    private final AtomicReference<@Nullable Crash> kill = new AtomicReference<>();

    /** Until then, the child has executed no code of the model. */
    private volatile boolean hasConnected;

    /** Why a process has ended. */
    enum Cause {
        MODEL,
        /** A signal from outside, which need not be the model's fault. */
        SIGNAL,
        /** The worker has replaced a process that was paused. */
        PAUSE,
        /** The process was within the memory limit by itself, but not together with those of other runs. */
        EVICTION,
        /** The worker is stopping. */
        SHUTDOWN,
        /** The process could not start, or could not be reached. */
        MACHINE
    }

    record Crash(String description, Cause cause) {}

    /** The child inherits the priority and the CPU affinity of the calling thread. */
    JarProcess(List<String> command, Path socketDirectory, OutputLog outputLog, ProcessLimit limit) throws IOException {
        this.limit = limit;
        startKernelKillCount = limit.kernelKillCount.getAsLong();
        process =
                ChildJvm.createProcessBuilder(command).redirectErrorStream(true).start();
        output = new ProcessOutput(process, outputLog);
        connections = new ConnectionPool(process.getOutputStream(), socketDirectory);
        priority = new ProcessPriority(getProcPath("task"), connections::hasChildThread);
        var _ = process.onExit().thenRun(connections::close);
        try {
            // If the machine runs out of memory, the kernel then kills a child before any worker.
            Files.writeString(getProcPath("oom_score_adj"), "1000");
        } catch (IOException exception) {
            LOGGER.debug("Cannot set oom_score_adj of pid={}", process.pid(), exception);
        }
        LOGGER.info("Started model process pid={}", process.pid());
    }

    /**
     * Returns the result of {@code request}, for which the child may read {@code input} and write to {@code target}.
     *
     * @throws MessageChannel.DisconnectedException if the process has ended
     */
    Reply executeRequest(Request request, InputStream input, OutputStream target) throws IOException {
        ThreadScheduling processScheduling = priority.recordCall(ThreadScheduling.getCurrent());
        // Every shard waits for the program, even if a background thread happens to load it.
        ConnectionPool.Connection connection = acquireConnection(
                request instanceof Request.LoadProgram ? processScheduling : ThreadScheduling.getCurrent());
        boolean isComplete = false;
        try {
            connection.channel.sendMessage(request);
            while (true) {
                switch (connection.channel.receiveMessage(this::waitForHeap)) {
                    case Reply.InputNeeded() ->
                        connection.channel.sendMessage(new Request.Input(input.readNBytes(MessageChannel.CHUNK_BYTES)));
                    case Reply.Output(byte[] content) -> target.write(content);
                    case Reply result -> {
                        isComplete = true;
                        if (result instanceof Reply.Failure failure) {
                            throw failure.toException();
                        }
                        return result;
                    }
                }
                connections.recordProgress(connection);
            }
        } finally {
            connections.releaseConnection(connection, isComplete);
        }
    }

    private ConnectionPool.Connection acquireConnection(ThreadScheduling scheduling) {
        try {
            ConnectionPool.Connection connection = connections.acquireConnection(scheduling);
            hasConnected = true;
            return connection;
        } catch (IOException exception) {
            killProcess("could not be reached (" + exception + ")", Cause.MACHINE);
            throw new MessageChannel.DisconnectedException(exception);
        }
    }

    /** A burst of signals reaches all threads at once. Waiting is harmless, because the threads belong to this run. */
    private void waitForHeap(long replyBytes) {
        if (replyBytes > MAX_REPLY_BYTES) {
            throw new ExecutorLostException(
                    "The signals and rows of one shard in one tick, or its setup round, need " + replyBytes
                            + " bytes, but the limit on this worker is " + MAX_REPLY_BYTES
                            + ", an eighth of its heap. Use a graph with more shards, or raise the heap.",
                    ExecutorLostException.Kind.LOCAL);
        }
        // A large reply is on the heap twice while it is decoded.
        while (replyBytes > MAX_UNRESERVED_REPLY_BYTES
                && !TaskAdmission.tryReserveForCurrentTask(2 * replyBytes)
                && process.isAlive()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Does not block. {@code reason} completes the sentence "The model's process ...". */
    void killProcess(String reason) {
        killProcess(reason, Cause.MODEL);
    }

    void killProcess(String reason, Cause cause) {
        if (process.isAlive() && kill.compareAndSet(null, new Crash(reason, cause))) {
            process.toHandle().destroyForcibly();
        }
    }

    /** Waits for the exit that {@code disconnection} indicates. */
    Crash diagnoseCrash(MessageChannel.DisconnectedException disconnection) {
        process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS).join();
        killProcess("could not be reached (" + disconnection.getCause() + ")", Cause.MACHINE);
        int status = process.onExit().join().exitValue();
        Crash crash = Objects.requireNonNullElseGet(kill.get(), () -> describeExit(status));
        return new Crash(
                ("The model's process " + crash.description() + "\n" + output.readTail()).strip(), crash.cause());
    }

    private Crash describeExit(int status) {
        if (status == SIGKILL_STATUS && limit.kernelKillCount.getAsLong() > startKernelKillCount) {
            return new Crash(
                    "was killed by signal 9, probably because the machine ran out of memory",
                    limit.tryReduce() ? Cause.EVICTION : Cause.SIGNAL);
        } else if (ChildJvm.EXTERNAL_SIGNAL_STATUSES.contains(status)) {
            return new Crash("was killed by signal " + (status - 128), Cause.SIGNAL);
        } else if (!hasConnected) {
            return new Crash("exited with status " + status + " while it started", Cause.MACHINE);
        }
        return new Crash(
                status == JarProcessMain.OUT_OF_MEMORY_EXIT_STATUS
                        ? "exhausted its heap"
                        : "exited with status " + status,
                Cause.MODEL);
    }

    /** Returns the CPU time of all threads, at the resolution of the system's clock ticks; or zero if it is unknown. */
    Duration readCpuTime() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    void deprioritizeOverdueCalls(long maxCpuMillis) {
        connections.deprioritizeOverdueCalls(maxCpuMillis);
    }

    /** Returns 0 if the process has exited or been killed, or the system is not Linux. */
    long readResidentBytes() {
        try (Stream<String> lines = Files.lines(getProcPath("status"))) {
            return kill.get() != null || !process.isAlive()
                    ? 0
                    : lines.filter(line -> line.startsWith("RssAnon:"))
                            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                            .sum();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    private Path getProcPath(String name) {
        return Path.of("/proc", Long.toString(process.pid()), name);
    }
}
