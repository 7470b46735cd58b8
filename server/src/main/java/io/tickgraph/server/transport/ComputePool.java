package io.tickgraph.server.transport;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fixed number of threads that take tasks in order. Java cannot stop model code that never returns, so a thread whose
 * task exceeds a timeout is replaced, and ends with that task. Other runs therefore keep their threads.
 */
final class ComputePool implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ComputePool.class);
    private static final long IDLE = 0;
    private static final long REPLACED = -1;

    /** Counting checks instead of elapsed time keeps a pause of the process from looking like an overdue task. */
    private static final int CHECKS_PER_TIMEOUT = 10;

    private final int threadCount;
    private final ThreadFactory factory;
    private final Duration taskTimeout;
    private final AtomicInteger unfinishedTaskCount = new AtomicInteger();

    /** The queue of the current threads. Stopped threads keep their own, so they cannot take a later task. */
    private BlockingQueue<Runnable> currentTasks = new LinkedBlockingQueue<>();

    private @Nullable Thread supervisor;

    ComputePool(int threadCount, ThreadFactory factory, Duration taskTimeout) {
        this.threadCount = threadCount;
        this.factory = factory;
        this.taskTimeout = taskTimeout;
    }

    /** Starts the threads if they are not running. */
    synchronized void executeTask(Runnable task) {
        BlockingQueue<Runnable> tasks = currentTasks;
        unfinishedTaskCount.incrementAndGet();
        tasks.add(task);
        if (supervisor == null) {
            supervisor = Thread.ofPlatform().daemon().name("pool-supervisor").start(() -> superviseThreads(tasks));
        }
    }

    /** Ends the threads, which frees their thread-local buffers, unless a task is queued or running. */
    synchronized void stopIdleThreads() {
        if (unfinishedTaskCount.get() == 0) {
            stopThreads();
        }
    }

    @Override
    public synchronized void close() {
        currentTasks.clear();
        stopThreads();
    }

    private void stopThreads() {
        if (supervisor != null) {
            supervisor.interrupt();
            supervisor = null;
            currentTasks = new LinkedBlockingQueue<>();
        }
    }

    private void superviseThreads(BlockingQueue<Runnable> tasks) {
        var runners = new Runner[threadCount];
        for (int index = 0; index < threadCount; index++) {
            runners[index] = startRunner(index, tasks);
        }
        try {
            while (true) {
                Thread.sleep(taskTimeout.dividedBy(CHECKS_PER_TIMEOUT));
                for (int index = 0; index < threadCount; index++) {
                    if (runners[index].retireIfOverdue()) {
                        LOGGER.warn(
                                "Replacing thread {}, whose task has run for {} s. If a model is in an infinite loop, "
                                        + "cancel its run and restart this worker",
                                runners[index].thread.getName(),
                                taskTimeout.toSeconds());
                        runners[index] = startRunner(index, tasks);
                    }
                }
            }
        } catch (InterruptedException _) {
            for (Runner runner : runners) {
                runner.state.set(REPLACED);
                runner.thread.interrupt();
            }
        }
    }

    private Runner startRunner(int index, BlockingQueue<Runnable> tasks) {
        var runner = new Runner(index, tasks);
        runner.thread.start();
        return runner;
    }

    private final class Runner {
        final Thread thread;

        /** {@code IDLE}, {@code REPLACED}, or the number of the running task, counted from 1. */
        final AtomicLong state = new AtomicLong(IDLE);

        private long observedState;
        private int unchangedCheckCount;

        Runner(int index, BlockingQueue<Runnable> tasks) {
            thread = factory.newThread(() -> {
                // Two compute threads that the scheduler queues on one CPU delay the whole cluster's barrier.
                new ThreadScheduling(0, ThreadScheduling.selectCpu(index, threadCount)).applyToCurrentThread();
                for (long taskNumber = 1; state.get() != REPLACED; taskNumber++) {
                    runNextTask(tasks, taskNumber);
                }
            });
        }

        boolean retireIfOverdue() {
            long currentState = state.get();
            if (currentState == IDLE || currentState != observedState) {
                observedState = currentState;
                unchangedCheckCount = 0;
                return false;
            }
            return ++unchangedCheckCount >= CHECKS_PER_TIMEOUT && state.compareAndSet(currentState, REPLACED);
        }

        private void runNextTask(BlockingQueue<Runnable> tasks, long taskNumber) {
            try {
                Runnable task = tasks.take();
                if (state.compareAndSet(IDLE, taskNumber)) {
                    task.run();
                    unfinishedTaskCount.decrementAndGet();
                    state.compareAndSet(taskNumber, IDLE);
                }
            } catch (InterruptedException _) {
                // Model code may interrupt its own thread, so only the state ends the loop.
            }
        }
    }
}
