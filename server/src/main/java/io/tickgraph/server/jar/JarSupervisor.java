package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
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

    final ProcessLimit limit;
    private final List<String> command;
    private final Path socketDirectory;
    private final OutputLog outputLog;

    /** The children inherit this thread's default priority and affinity. Only it accesses {@link #processes}. */
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("jar-supervisor").factory());

    /** In the order of their start. */
    private final Map<JarProcess, Supervision> processes = new LinkedHashMap<>();

    private record Supervision(PauseDetector pauses, MemoryAccount memory) {}

    JarSupervisor(List<String> command, Path socketDirectory, OutputLog outputLog, ProcessLimit limit) {
        this.outputLog = outputLog;
        this.socketDirectory = socketDirectory;
        this.command = command;
        this.limit = limit;
        thread.execute(this::checkProcesses); // Creates the thread now, and not later from a pinned compute thread.
    }

    JarProcess startProcess(MemoryAccount memory) {
        try {
            return CompletableFuture.supplyAsync(() -> addProcess(memory), thread)
                    .join();
        } catch (CompletionException exception) {
            throw new ExecutorLostException(
                    "Cannot start the model's process: " + exception.getCause(), ExecutorLostException.Kind.LOCAL);
        }
    }

    @Override
    public void close() {
        thread.execute(() -> {
            processes.keySet().forEach(process -> process.killProcess("was stopped", JarProcess.Cause.SHUTDOWN));
            processes.clear();
            thread.shutdownNow();
        });
    }

    private JarProcess addProcess(MemoryAccount memory) {
        try {
            var process = new JarProcess(command, socketDirectory, outputLog, limit);
            limit.addAccount(memory);
            if (processes.isEmpty()) {
                scheduleCheck();
            }
            processes.put(process, new Supervision(new PauseDetector(process), memory));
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
            processes.forEach((process, supervision) -> {
                process.deprioritizeOverdueCalls(OVERDUE_CALL_CPU_MILLIS);
                supervision.pauses().checkProcess(Duration.ofMillis(CHECK_INTERVAL_MILLIS));
            });
            enforceMemoryLimit();
        }
    }

    /**
     * This covers native memory, unlike a heap limit. A process is at fault only if it exceeds the limit by itself. Any other
     * that does not fit is evicted, and the leader then pre-empts its run by the same rule.
     */
    private void enforceMemoryLimit() {
        record Sample(JarProcess process, int rank, long residentBytes) {}
        var samples = new ArrayList<Sample>();
        processes.forEach((process, supervision) -> {
            long residentBytes = process.readResidentBytes();
            supervision.memory().peakBytes.accumulateAndGet(residentBytes, Math::max);
            samples.add(new Sample(process, supervision.memory().rank, residentBytes));
        });
        samples.sort(Comparator.comparingInt(Sample::rank));
        long freeBytes = limit.maxBytes;
        String limitText = "memory limit of " + (limit.maxBytes >> 20) + " MiB";
        for (Sample sample : samples) {
            JarProcess process = sample.process();
            if (sample.residentBytes() > limit.maxBytes) {
                long excessBytes = sample.residentBytes() - process.executorBytes.get();
                process.killProcess(
                        "used " + (excessBytes >> 20) + " MiB beyond its shards, and exceeded the " + limitText);
            } else if (sample.residentBytes() > freeBytes) {
                process.killProcess(
                        "was evicted, because the worker's model processes together exceeded their " + limitText,
                        JarProcess.Cause.EVICTION);
            } else {
                freeBytes -= sample.residentBytes();
            }
        }
    }
}
