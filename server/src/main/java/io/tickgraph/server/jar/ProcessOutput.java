package io.tickgraph.server.jar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies what a child process prints to the {@link OutputLog}, and keeps the end of it for a crash report. */
final class ProcessOutput {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessOutput.class);

    /** A model that prints in every update must not keep the disk busy. */
    private static final long MAX_LOGGED_CHARS = 10_000_000;

    private static final int MAX_TAIL_CHARS = 3500;

    private final StringBuilder tail = new StringBuilder();
    private final Thread reader;

    ProcessOutput(Process process, OutputLog log) {
        reader = Thread.ofPlatform().daemon().name("jar-output").start(() -> copyOutput(process, log));
    }

    /** Waits for the last output of a process that has exited. */
    String readTail() {
        try {
            reader.join(Duration.ofSeconds(1));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        synchronized (tail) {
            return tail.toString().strip();
        }
    }

    private void copyOutput(Process process, OutputLog log) {
        var buffer = new char[8192];
        long loggedChars = 0;
        try (Reader input = process.inputReader(UTF_8)) {
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                synchronized (tail) {
                    tail.append(buffer, 0, count).delete(0, Math.max(0, tail.length() - MAX_TAIL_CHARS));
                }
                if (loggedChars == 0) {
                    LOGGER.info("The output of model process pid={} is in {}", process.pid(), log.getFile());
                }
                if (loggedChars < MAX_LOGGED_CHARS) {
                    log.appendText(process.pid(), new String(buffer, 0, count));
                    loggedChars += count;
                    if (loggedChars >= MAX_LOGGED_CHARS) {
                        LOGGER.warn(
                                "Discarding the output of model process pid={} after {} characters",
                                process.pid(),
                                loggedChars);
                    }
                }
            }
        } catch (IOException exception) {
            LOGGER.debug("Cannot read the output of model process pid={}", process.pid(), exception);
        }
    }
}
