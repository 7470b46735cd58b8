package io.tickgraph.server.transport;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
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

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final int threadCount;
    private final ThreadFactory factory;
    private final Duration taskTimeout;
    private @Nullable Thread supervisor;

    ComputePool(int threadCount, ThreadFactory factory, Duration taskTimeout) {
        this.threadCount = threadCount;
        this.factory = factory;
        this.taskTimeout = taskTimeout;
    }

    /** The first call starts the threads. */
    synchronized void executeTask(Runnable task) {
        tasks.add(task);
        if (supervisor == null) {
            supervisor = Thread.ofPlatform().daemon().name("pool-supervisor").start(this::superviseThreads);
        }
    }

    @Override
    public synchronized void close() {
        tasks.clear();
        if (supervisor != null) {
            supervisor.interrupt();
        }
    }

    private void superviseThreads() {
        var runners = new Runner[threadCount];
        for (int index = 0; index < threadCount; index++) {
            runners[index] = startRunner(index);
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
                        runners[index] = startRunner(index);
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

    private Runner startRunner(int index) {
        var runner = new Runner(index);
        runner.thread.start();
        return runner;
    }

    private final class Runner {
        final Thread thread;

        /** {@code IDLE}, {@code REPLACED}, or the number of the running task, counted from 1. */
        final AtomicLong state = new AtomicLong(IDLE);

        private long observedState;
        private int unchangedCheckCount;

        Runner(int index) {
            thread = factory.newThread(() -> {
                // Two compute threads that the scheduler queues on one CPU hold up the whole cluster's barrier.
                ThreadScheduling.pinToCpu(index, threadCount);
                for (long taskNumber = 1; state.get() != REPLACED; taskNumber++) {
                    runNextTask(taskNumber);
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

        private void runNextTask(long taskNumber) {
            try {
                Runnable task = tasks.take();
                if (state.compareAndSet(IDLE, taskNumber)) {
                    task.run();
                    state.compareAndSet(taskNumber, IDLE);
                }
            } catch (InterruptedException _) {
                // Model code may interrupt its own thread, so only the state ends the loop.
            }
        }
    }
}
