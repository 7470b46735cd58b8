package io.tickgraph.server.jar;

import io.tickgraph.scenario.jar.ExitReporter;
import io.tickgraph.scenario.jar.JarStackTraces;
import io.tickgraph.scenario.jar.runtime.ScopedProgram;
import io.tickgraph.server.transport.SlackScheduler;
import io.tickgraph.server.transport.ThreadScheduling;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The child JVM. Each entry on stdin asks it to open a connection and serve it with one thread. It halts when stdin
 * closes, which the kernel ensures however the worker ends.
 */
public final class JarProcessMain {
    static final int OUT_OF_MEMORY_EXIT_STATUS = 71;
    private static final int FAILURE_EXIT_STATUS = 70;

    /** Freed so that a stack trace can be printed although the heap is full. */
    @SuppressWarnings("UnusedVariable")
    private static byte @Nullable [] heapReserve = new byte[4 << 20];

    private JarProcessMain() {}

    public static void main(String[] arguments) {
        var commands = new DataInputStream(System.in);
        System.setIn(InputStream.nullInputStream());
        ExitReporter.keepExitStatus();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltAfterFailure(failure));
        SlackScheduler.startThread();
        var handler = new RequestHandler();
        try {
            while (true) {
                var channel = new MessageChannel<>(
                        SocketChannel.open(UnixDomainSocketAddress.of(commands.readUTF())), Reply.CODEC, Request.CODEC);
                long token = commands.readLong();
                var scheduling = new ThreadScheduling(commands.readInt(), commands.readInt());
                new ModelThread(
                                () -> {
                                    scheduling.applyToCurrentThread();
                                    try (channel) {
                                        channel.sendMessage(
                                                new Reply.Connected(token, ThreadScheduling.getKernelThreadId()));
                                        handler.serveChannel(channel);
                                    } catch (MessageChannel.DisconnectedException _) {
                                        // The worker no longer needs this thread.
                                    }
                                },
                                scheduling)
                        .start();
            }
        } catch (IOException _) {
            Runtime.getRuntime().halt(FAILURE_EXIT_STATUS);
        }
    }

    private static synchronized void haltAfterFailure(Throwable failure) {
        heapReserve = null;
        boolean isOutOfMemory = true;
        try {
            // A full heap may first affect a thread that wraps the error.
            isOutOfMemory = failure instanceof OutOfMemoryError || failure.getCause() instanceof OutOfMemoryError;
            System.err.println(JarStackTraces.appendFrames(
                    failure + " in " + Thread.currentThread(),
                    Objects.requireNonNullElse(ScopedProgram.getLastMemoryError(), failure)));
        } finally {
            Runtime.getRuntime().halt(isOutOfMemory ? OUT_OF_MEMORY_EXIT_STATUS : FAILURE_EXIT_STATUS);
        }
    }
}
