package io.tickgraph.protocol.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * How the user specified a run's scenario, for display. Empty in the runs of releases 0.1.0 and 0.2.0.
 *
 * @param name the scenario's file name without its extension
 * @param overrides {@code KEY=VALUE} arguments as typed; in a fork, only its own
 */
public record ScenarioSource(String name, List<String> overrides) {
    public static final ScenarioSource NONE = new ScenarioSource("", List.of());
    private static final int MAX_OVERRIDE_COUNT = 64;
    private static final int MAX_CODE_POINT_COUNT = 500;
    private static final String ELLIPSIS = "…";

    /** Returns a copy of bounded size, in which each text is one line. */
    public ScenarioSource abbreviateTexts() {
        Stream<String> shown = overrides.size() <= MAX_OVERRIDE_COUNT
                ? overrides.stream()
                : Stream.concat(overrides.stream().limit(MAX_OVERRIDE_COUNT - 1), Stream.of(ELLIPSIS));
        return new ScenarioSource(
                abbreviateText(name), shown.map(ScenarioSource::abbreviateText).toList());
    }

    private static String abbreviateText(String text) {
        String line = text.replaceAll("\\p{Cc}+", " ");
        return line.codePointCount(0, line.length()) <= MAX_CODE_POINT_COUNT
                ? line
                : line.substring(0, line.offsetByCodePoints(0, MAX_CODE_POINT_COUNT - 1)) + ELLIPSIS;
    }
}
