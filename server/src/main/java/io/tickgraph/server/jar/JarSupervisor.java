package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Starts the child processes of a worker, replaces paused ones, and limits their memory and the CPU share of their overdue calls. */
final class JarSupervisor implements AutoCloseable {
    private static final int CHECK_INTERVAL_MILLIS = 100;
    private static final int OVERDUE_CALL_CPU_MILLIS = 5000;

    private final List<String> command;
    private final Path socketDirectory;
    private final long memoryLimitBytes;

    /** The children inherit this thread's default priority and affinity. Only it accesses {@link #processes}. */
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("jar-supervisor").factory());

    private final Map<JarProcess, PauseDetector> processes = new HashMap<>();

    JarSupervisor(List<String> command, Path socketDirectory, long memoryLimitBytes) {
        this.socketDirectory = socketDirectory;
        this.command = command;
        this.memoryLimitBytes = memoryLimitBytes;
        thread.execute(this::checkProcesses); // Creates the thread now, and not later from a pinned compute thread.
    }

    JarProcess startProcess() {
        try {
            return CompletableFuture.supplyAsync(this::addProcess, thread).join();
        } catch (CompletionException exception) {
            throw new ExecutorLostException(
                    "Cannot start the model's process: " + exception.getCause(), ExecutorLostException.Kind.LOCAL);
        }
    }

    @Override
    public void close() {
        thread.execute(() -> {
            processes.keySet().forEach(process -> process.killProcess("was stopped"));
            processes.clear();
            thread.shutdownNow();
        });
    }

    private JarProcess addProcess() {
        try {
            var process = new JarProcess(command, socketDirectory);
            if (processes.isEmpty()) {
                scheduleCheck();
            }
            processes.put(process, new PauseDetector(process));
            return process;
        } catch (IOException exception) {
            throw new CompletionException(exception);
        }
    }

    private void scheduleCheck() {
        var _ = thread.schedule(this::checkProcesses, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkProcesses() {
        processes.keySet().removeIf(process -> !process.isAlive());
        if (!processes.isEmpty()) {
            scheduleCheck();
            processes.forEach((process, pauses) -> {
                process.deprioritizeOverdueCalls(OVERDUE_CALL_CPU_MILLIS);
                pauses.checkProcess(Duration.ofMillis(CHECK_INTERVAL_MILLIS));
            });
            enforceMemoryLimit();
        }
    }

    /** Kills the process that most exceeds the estimate of its executors. This covers native memory, unlike a heap limit. */
    private void enforceMemoryLimit() {
        long totalBytes = 0;
        long maxExcessBytes = 0;
        JarProcess largest = null;
        for (JarProcess process : processes.keySet()) {
            long residentBytes = process.readResidentBytes();
            long excessBytes = residentBytes - process.executorBytes.get();
            totalBytes += residentBytes;
            if (excessBytes > maxExcessBytes) {
                maxExcessBytes = excessBytes;
                largest = process;
            }
        }
        if (totalBytes > memoryLimitBytes && largest != null) {
            largest.killProcess(
                    "used " + (maxExcessBytes >> 20) + " MiB beyond its shards, and the worker's model processes "
                            + "exceeded their memory limit of " + (memoryLimitBytes >> 20) + " MiB");
        }
    }
}
