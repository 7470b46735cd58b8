package io.tickgraph.server.transport;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads that take tasks in order, each on a CPU of its own if there is one per thread: two that the scheduler queues on
 * one CPU delay the whole cluster's barrier. An idle thread ends, which frees its thread-local buffers.
 */
final class ComputePool extends ThreadPoolExecutor {
    /** Has one thread per element of {@code cpus}, which may be {@link ThreadScheduling#ANY_CPU}. */
    ComputePool(String namePrefix, int[] cpus, int niceIncrement, Duration idleTimeout) {
        super(cpus.length, cpus.length, idleTimeout.toNanos(), TimeUnit.NANOSECONDS, new LinkedBlockingQueue<>());
        allowCoreThreadTimeOut(true);
        ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
        var freeCpus = new LinkedBlockingQueue<>(Arrays.stream(cpus).boxed().toList());
        // A new thread can start before the one that it replaces has returned its CPU.
        var freeCpuCount = new Semaphore(cpus.length);
        setThreadFactory(worker -> factory.newThread(() -> {
            freeCpuCount.acquireUninterruptibly();
            int cpu = freeCpus.remove();
            try {
                new ThreadScheduling(niceIncrement, cpu).applyToCurrentThread();
                worker.run();
            } finally {
                freeCpus.add(cpu);
                freeCpuCount.release();
            }
        }));
    }
}
