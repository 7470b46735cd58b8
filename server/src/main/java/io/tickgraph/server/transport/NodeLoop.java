package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that runs a node's sockets, timers and state machine. An uncaught exception halts the process. */
final class NodeLoop implements Executor, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeLoop.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 2;

    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("event-loop"), EpollIoHandler.newFactory())
            .next();
    private final Consumer<String> terminator;
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();
    private volatile boolean isStopped;

    NodeLoop(Consumer<String> terminator) {
        this.terminator = terminator;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Runs {@code callback} later on the loop, unless it has stopped by then. Callable from any thread. */
    @Override
    public void execute(Runnable callback) {
        try {
            eventLoop.execute(() -> runGuarded(callback));
        } catch (RejectedExecutionException exception) {
            halt("The event loop has terminated", exception);
        }
    }

    void schedule(long delayNanos, Runnable callback) {
        if (!isStopped) {
            var _ = eventLoop.schedule(() -> runGuarded(callback), delayNanos, NANOSECONDS);
        }
    }

    /** Runs {@code action} as soon as the current callback has returned; the caller is in that callback. */
    void executeAfterCallback(Runnable action) {
        deferredActions.add(action);
    }

    /** Runs {@code callback} now; the caller is on the loop. */
    void runGuarded(Runnable callback) {
        try {
            for (Runnable next = callback; next != null && !isStopped; next = deferredActions.poll()) {
                next.run();
            }
        } catch (RuntimeException | Error failure) {
            halt("Uncaught exception on the event loop", failure);
        }
    }

    void halt(String reason, @Nullable Throwable cause) {
        if (isStopped) {
            return;
        }
        isStopped = true;
        try {
            LOGGER.error("Halting the process: {}", reason, cause);
        } finally {
            terminator.accept(reason);
        }
    }

    @Override
    public void close() {
        isStopped = true;
        var terminated = eventLoop.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, SECONDS);
        if (!eventLoop.inEventLoop()) {
            terminated.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, SECONDS);
        }
    }
}
