package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** The threads behind the {@link Lane}s. They start on demand. */
final class LaneExecutors implements AutoCloseable {
    private static final int LOG_THREAD_COUNT = 8;
    private static final int DISK_THREAD_COUNT = 12;
    /** Lets the event loop preempt busy compute threads; measured in journal/thread-priorities.md. */
    static final int COMPUTE_NICE_INCREMENT = 5;
    /** Half of a compute thread's CPU share. No lower, because recoveries read their logs on this lane. */
    static final int DISK_NICE_INCREMENT = 8;

    /** A twelfth of a compute thread's CPU share. */
    private static final int BACKGROUND_NICE_INCREMENT = 16;

    /** For the compute tasks of deprioritized runs. No other lane has this value, so it identifies them. */
    static final int DEPRIORITIZED_NICE_INCREMENT = 17;

    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;

    /** Shorter than the time after which an idle worker collects its garbage, so that this frees the threads' buffers. */
    private static final Duration IDLE_COMPUTE_THREAD_TIMEOUT = Duration.ofSeconds(8);

    private final FairTaskQueue fairTasks = new FairTaskQueue(System::nanoTime);
    private final FairTaskQueue deprioritizedTasks = new FairTaskQueue(System::nanoTime);
    private final ComputePool computePool;
    private final ComputePool deprioritizedPool;
    private final ComputePool backgroundComputePool;
    private final ExecutorService logPool = createElasticPool(LOG_THREAD_COUNT, createThreadFactory("log-", 0));
    private final ExecutorService diskPool;
    private final ExecutorService backgroundPool =
            createElasticPool(DISK_THREAD_COUNT, createThreadFactory("background-", BACKGROUND_NICE_INCREMENT));
    private final ExecutorService memoryCheckPool =
            createElasticPool(LOG_THREAD_COUNT, createThreadFactory("background-check-", BACKGROUND_NICE_INCREMENT));

    LaneExecutors(int computeThreadCount) {
        int[] cpus = ThreadScheduling.selectCpus(computeThreadCount);
        computePool = new ComputePool("compute-", cpus, COMPUTE_NICE_INCREMENT, IDLE_COMPUTE_THREAD_TIMEOUT);
        deprioritizedPool =
                new ComputePool("low-compute-", cpus, DEPRIORITIZED_NICE_INCREMENT, IDLE_COMPUTE_THREAD_TIMEOUT);
        backgroundComputePool =
                new ComputePool("replay-", cpus, BACKGROUND_NICE_INCREMENT, IDLE_COMPUTE_THREAD_TIMEOUT);
        diskPool = createElasticPool(
                Math.max(DISK_THREAD_COUNT, computeThreadCount), createThreadFactory("disk-", DISK_NICE_INCREMENT));
    }

    /** Creates a pool of at most {@code threadCount} threads, which end when idle. */
    static ExecutorService createElasticPool(int threadCount, ThreadFactory factory) {
        var pool = new ThreadPoolExecutor(
                threadCount, threadCount, IDLE_THREAD_TIMEOUT_SECONDS, SECONDS, new LinkedBlockingQueue<>(), factory);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Queues {@code task}, and returns the action that gives it a thread. */
    Runnable enqueueTask(CpuShare.Task<?> task, boolean isDeprioritized, Runnable execution) {
        FairTaskQueue queue = getTaskQueue(isDeprioritized);
        ComputePool pool = isDeprioritized ? deprioritizedPool : computePool;
        queue.addTask(task, execution);
        return () -> pool.execute(queue::runNextTask);
    }

    FairTaskQueue getTaskQueue(boolean isDeprioritized) {
        return isDeprioritized ? deprioritizedTasks : fairTasks;
    }

    void executeTask(Lane lane, Runnable task) {
        switch (lane) {
            case COMPUTE -> computePool.execute(task);
            case BACKGROUND_COMPUTE -> backgroundComputePool.execute(task);
            case BACKGROUND -> backgroundPool.execute(task);
            case MEMORY_CHECK -> memoryCheckPool.execute(task);
            case LOG -> logPool.execute(task);
            case DISK -> diskPool.execute(task);
        }
    }

    /** Discards the queued tasks and waits briefly for the running ones, which may still write to the disk. */
    @Override
    public void close() {
        List<ExecutorService> pools = List.of(
                computePool,
                deprioritizedPool,
                backgroundComputePool,
                logPool,
                diskPool,
                backgroundPool,
                memoryCheckPool);
        pools.forEach(ExecutorService::shutdownNow);
        try {
            for (ExecutorService pool : pools) {
                pool.awaitTermination(1, SECONDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static ThreadFactory createThreadFactory(String namePrefix, int niceIncrement) {
        ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
        return worker -> factory.newThread(() -> {
            new ThreadScheduling(niceIncrement, ThreadScheduling.ANY_CPU).applyToCurrentThread();
            worker.run();
        });
    }
}
