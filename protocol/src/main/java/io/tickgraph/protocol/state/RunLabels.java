package io.tickgraph.protocol.state;

import io.tickgraph.api.InvalidInputException;

/** What a user says about a run. None of it affects the results. */
public record RunLabels(String name, String owner, Priority priority, ScenarioSource source) {
    public static final RunLabels NONE = new RunLabels("", "", Priority.NORMAL);
    private static final int MAX_TEXT_LENGTH = 200;

    public RunLabels {
        checkText("name", name);
        checkText("owner", owner);
    }

    public RunLabels(String name, String owner, Priority priority) {
        this(name, owner, priority, ScenarioSource.NONE);
    }

    public RunLabels withSource(ScenarioSource value) {
        return new RunLabels(name, owner, priority, value);
    }

    /** Throws unless {@code text} can be shown on one line of a table or a log. */
    public static void checkText(String key, String text) {
        if (text.length() > MAX_TEXT_LENGTH || text.chars().anyMatch(Character::isISOControl)) {
            throw new InvalidInputException(
                    key + " must have at most " + MAX_TEXT_LENGTH + " characters and no control character");
        }
    }
}
