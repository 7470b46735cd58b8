package io.tickgraph.results;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;

/** The threads that decode, sort and encode rows for all writers of a process. Only a blocking task waits for another. */
public final class ResultTasks {
    static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    /** For tasks that wait for the disk. */
    static final Executor IO_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("result-io-", 0).factory());

    private static final Executor EXECUTOR = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().daemon().name("result-", 0).factory());

    /** In the queue of {@link #EXECUTOR}, these long tasks for later ticks would delay those for the current ones. */
    private static final Executor PREFETCH_EXECUTOR = Executors.newFixedThreadPool(
            Math.ceilDiv(THREAD_COUNT, 2),
            Thread.ofPlatform().daemon().name("result-prefetch-", 0).factory());

    private ResultTasks() {}

    static <T> CompletableFuture<T> startTask(IOSupplier<T> task) {
        return CompletableFuture.supplyAsync(() -> Uncheck.get(task), EXECUTOR);
    }

    static <T> CompletableFuture<T> startPrefetch(IOSupplier<T> task) {
        return CompletableFuture.supplyAsync(() -> Uncheck.get(task), PREFETCH_EXECUTOR);
    }

    /** Starts a task that waits for the disk or for other tasks, on a thread of its own. */
    static CompletableFuture<Void> startBlockingTask(IORunnable task) {
        return CompletableFuture.runAsync(() -> Uncheck.run(task), IO_EXECUTOR);
    }

    /** Returns the result of {@code task}, or rethrows its exception. */
    public static <T> T awaitResult(Future<T> task) throws IOException {
        try {
            return task.get();
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        } catch (ExecutionException exception) {
            switch (exception.getCause()) {
                case UncheckedIOException cause -> throw cause.getCause();
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw new IOException(exception);
            }
        }
    }

    static InterruptedIOException convertInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        var exception = new InterruptedIOException("Interrupted while waiting for a task");
        exception.initCause(cause);
        return exception;
    }

    /** Waits until {@code task} has ended, even after an interrupt, and ignores its failure. */
    static void awaitEnd(CompletableFuture<?> task) {
        task.handle((_, _) -> true).join();
    }
}
