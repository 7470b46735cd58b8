package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.Environment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files and the native memory of one run, so that closing the run frees whatever its components still hold. */
public final class OpenResources {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenResources.class);

    private final Environment environment;
    private final ArrayDeque<AutoCloseable> newestFirst = new ArrayDeque<>();

    /** {@code environment} outlives the run. */
    public OpenResources(Environment environment) {
        this.environment = environment;
    }

    /** May be called in a task. */
    public synchronized <T extends AutoCloseable> T addResource(T resource) {
        newestFirst.addFirst(resource);
        return resource;
    }

    /** Returns whether {@code resource} was open; the caller then closes it. May be called in a task. */
    public synchronized boolean removeResource(AutoCloseable resource) {
        return newestFirst.remove(resource);
    }

    /** Closes {@code resource} outside the event loop, because freeing gigabytes takes time. */
    public void closeResource(AutoCloseable resource) {
        if (removeResource(resource)) {
            closeInTask(List.of(resource), () -> {});
        }
    }

    /** Requires that the run has no pending task. */
    public synchronized void closeAll(Runnable onClosed) {
        closeInTask(List.copyOf(newestFirst), onClosed);
        newestFirst.clear();
    }

    private void closeInTask(List<AutoCloseable> resources, Runnable onClosed) {
        environment.submit(
                Environment.Lane.DISK,
                () -> {
                    for (AutoCloseable resource : resources) {
                        try {
                            resource.close();
                        } catch (IOException exception) {
                            LOGGER.warn("Cannot close a file: {}", exception.toString());
                        }
                    }
                    return resources;
                },
                _ -> onClosed.run(),
                failure -> environment.halt("Cannot release an executor: " + failure));
    }
}
