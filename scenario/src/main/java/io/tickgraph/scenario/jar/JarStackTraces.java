package io.tickgraph.scenario.jar;

import io.tickgraph.scenario.jar.runtime.NondeterminismError;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the part of a stack trace that a model's author needs. The size is bounded, since the commit log stores it. */
public final class JarStackTraces {
    private static final int MAX_MESSAGE_CHARS = 1000;
    private static final int MAX_FRAME_COUNT = 20;
    private static final int MAX_CAUSE_COUNT = 10;

    private JarStackTraces() {}

    /** Appends the frames of the innermost cause of {@code failure} that passes through a jar, if there is one. */
    public static String appendFrames(String message, Throwable failure) {
        String frames = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .filter(cause -> !formatFrames(cause.getStackTrace()).isEmpty())
                .reduce((_, inner) -> inner)
                .map(cause ->
                        (message.contains(cause.toString()) ? "" : "\nCaused by: " + truncateMessage(cause.toString()))
                                + formatFrames(cause.getStackTrace()))
                .orElse("");
        return truncateMessage(message) + frames;
    }

    /** Returns a line per frame down to the outermost one in a jar, or an empty string if no frame is in a jar. */
    static String formatFrames(StackTraceElement[] stack) {
        List<StackTraceElement> frames = Arrays.asList(stack).reversed().stream()
                .dropWhile(frame -> !NondeterminismError.JAR_LOADER_NAME.equals(frame.getClassLoaderName()))
                .toList();
        return frames.reversed().stream()
                .limit(MAX_FRAME_COUNT)
                .map(frame -> "\n    at "
                        + new StackTraceElement(
                                frame.getClassName(),
                                frame.getMethodName(),
                                frame.getFileName(),
                                frame.getLineNumber()))
                .collect(Collectors.joining());
    }

    private static String truncateMessage(String message) {
        return message.length() <= MAX_MESSAGE_CHARS ? message : message.substring(0, MAX_MESSAGE_CHARS) + "...";
    }
}
