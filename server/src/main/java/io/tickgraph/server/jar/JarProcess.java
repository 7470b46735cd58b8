package io.tickgraph.server.jar;

import io.tickgraph.protocol.worker.heap.HeapBudget;
import io.tickgraph.protocol.worker.heap.TaskAdmission;
import io.tickgraph.server.transport.ThreadScheduling;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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

    private static final ThreadScheduling DEFAULT_SCHEDULING = new ThreadScheduling(0, -1);

    /** 128 plus SIGHUP, SIGINT, SIGKILL or SIGTERM. */
    private static final Set<Integer> EXTERNAL_SIGNAL_STATUSES = Set.of(129, 130, 137, 143);

    /** The estimated memory of the open executors, with their graph files. */
    final AtomicLong executorBytes = new AtomicLong();

    private final Process process;
    private final ProcessOutput output;
    private final ConnectionPool connections;
    private volatile @Nullable String killReason;

    /** {@code isExternal} is set if a signal from outside ended the process, which need not be the model's fault. */
    record Crash(String description, boolean isExternal) {}

    /** The child inherits the priority and the CPU affinity of the calling thread. */
    JarProcess(List<String> command) throws IOException {
        process = new ProcessBuilder(command).redirectErrorStream(true).start();
        output = new ProcessOutput(process);
        connections = new ConnectionPool(process.getOutputStream());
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
        // Every shard waits for the program, even if a background thread happens to load it.
        ConnectionPool.Connection connection = connections.acquireConnection(
                request instanceof Request.LoadProgram ? DEFAULT_SCHEDULING : ThreadScheduling.getCurrent());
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

    /** A burst of signals reaches all threads at once. Waiting is harmless, because the threads belong to this run. */
    private void waitForHeap(long replyBytes) {
        if (replyBytes > MAX_REPLY_BYTES) {
            throw new OutOfMemoryError("A result of the model's process has sizeBytes=" + replyBytes
                    + ", above this worker's limitBytes=" + MAX_REPLY_BYTES);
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
        if (killReason == null && process.isAlive()) {
            killReason = reason;
            process.toHandle().destroyForcibly();
        }
    }

    /** Waits for the exit that {@code disconnection} indicates. */
    Crash diagnoseCrash(MessageChannel.DisconnectedException disconnection) {
        process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS).join();
        killProcess("could not be reached (" + disconnection.getCause() + ")");
        int status = process.onExit().join().exitValue();
        String reason = killReason;
        boolean isExternal = reason == null && EXTERNAL_SIGNAL_STATUSES.contains(status);
        if (isExternal) {
            reason = "was killed by signal " + (status - 128);
        } else if (reason == null) {
            reason = status == JarProcessMain.OUT_OF_MEMORY_EXIT_STATUS
                    ? "exhausted its heap"
                    : "exited with status " + status;
        }
        return new Crash(("The model's process " + reason + "\n" + output.readTail()).strip(), isExternal);
    }

    void deprioritizeOverdueCalls(long maxCpuMillis) {
        connections.deprioritizeOverdueCalls(maxCpuMillis);
    }

    /** Returns 0 if the process has exited or been killed, or the system is not Linux. */
    long readResidentBytes() {
        try (Stream<String> lines = Files.lines(getProcPath("status"))) {
            return killReason != null || !process.isAlive()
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
