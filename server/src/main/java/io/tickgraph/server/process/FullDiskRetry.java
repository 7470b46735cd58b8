package io.tickgraph.server.process;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** Lets a process that starts on a full disk wait for space, as a running one does. */
final class FullDiskRetry {
    private static final long MIN_USABLE_BYTES = 1 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    interface Operation<T> {
        T run() throws IOException, InterruptedException;
    }

    private FullDiskRetry() {}

    /** Repeats {@code operation} whenever it has failed with less than 1 MiB of {@code usableBytes}. */
    static <T> T runOperation(Path directory, Operation<Long> usableBytes, Operation<T> operation)
            throws IOException, InterruptedException {
        while (true) {
            try {
                return operation.run();
            } catch (FileAlreadyExistsException | AccessDeniedException exception) {
                throw exception;
            } catch (IOException exception) {
                if (usableBytes.run() >= MIN_USABLE_BYTES) {
                    throw exception;
                }
                LoggerFactory.getLogger(FullDiskRetry.class)
                        .warn("Waiting for free space in {}: {}", directory, exception.toString());
                do {
                    Thread.sleep(POLL_INTERVAL);
                } while (usableBytes.run() < MIN_USABLE_BYTES);
            }
        }
    }
}
