package io.tickgraph.server.transport;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the Linux scheduling priority of threads, which the JVM's own thread priorities do not affect by default. */
final class ThreadPriorities {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);

    private ThreadPriorities() {}

    /** Adds {@code increment} to the nice value of the calling thread. Other systems have one value per process. */
    @SuppressWarnings("restricted") // The descriptor matches the C declaration: int nice(int).
    static void lowerPriority(int increment) {
        if (increment == 0 || !"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle nice = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("nice"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
            int _ = (int) nice.invokeExact(increment);
        } catch (Throwable failure) {
            LOGGER.debug("Cannot lower the thread's priority", failure);
        }
    }
}
