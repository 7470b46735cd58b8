package io.tickgraph.server.archive;

import java.nio.file.FileSystemException;
import java.util.Objects;

/** The text of a failure, for a run's status. */
final class Failures {
    private static final int MAX_LENGTH = 2000;

    private Failures() {}

    static String describeFailure(Throwable failure) {
        // The message of a FileSystemException may be only a path.
        String text =
                Objects.requireNonNullElse(failure.getMessage(), "").isEmpty() || failure instanceof FileSystemException
                        ? failure.toString()
                        : String.valueOf(failure.getMessage());
        return text.substring(0, Math.min(text.length(), MAX_LENGTH));
    }
}
