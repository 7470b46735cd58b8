package io.tickgraph.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.ExitCode;

/**
 * Halts the process when a thread dies of an {@link OutOfMemoryError}. With a full heap, a task may be unable to report
 * even its failure, and the command would wait for it forever. That path therefore allocates nothing.
 */
final class OutOfMemoryHandler implements Thread.UncaughtExceptionHandler {
    private final Class<OutOfMemoryError> errorType = OutOfMemoryError.class;
    private final Runtime runtime = Runtime.getRuntime();
    private final FileOutputStream errorOutput = new FileOutputStream(FileDescriptor.err);
    private final byte[] message;

    OutOfMemoryHandler() {
        message = ("\n" + formatMessage("a thread has failed") + "\n").getBytes(StandardCharsets.UTF_8);
        // These calls load the classes that halt the JVM, which would otherwise need memory.
        var hook = new Thread();
        runtime.addShutdownHook(hook);
        runtime.removeShutdownHook(hook);
        var _ = errorType.isInstance(new Object());
    }

    static String formatMessage(String cause) {
        return String.join(
                "",
                "error: out of memory (",
                cause,
                "). The heap limit is ",
                Long.toString(Runtime.getRuntime().maxMemory() >> 20),
                " MiB; raise it with TICKGRAPH_JAVA_OPTIONS=-XmxSIZE.");
    }

    @Override
    public synchronized void uncaughtException(Thread thread, Throwable failure) {
        if (!errorType.isInstance(failure)) {
            System.err.print("Exception in thread \"" + thread.getName() + "\" ");
            failure.printStackTrace(System.err);
            return;
        }
        try {
            errorOutput.write(message);
        } catch (IOException _) {
            // The exit status still reports the failure.
        } finally {
            runtime.halt(ExitCode.SOFTWARE);
        }
    }
}
