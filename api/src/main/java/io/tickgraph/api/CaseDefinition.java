package io.tickgraph.api;

import java.util.List;

/**
 * Tells which rows of a transition list are cases, for the reproduction number. A row with an infector is a case. So is
 * any other row that enters one of {@code infectedStates}, unless it is one of {@code progressions}.
 */
public record CaseDefinition(List<String> infectedStates, List<Progression> progressions) {
    /**
     * In place of the infector -1, marks a row that is no progression although its states are those of one. Result files
     * have -1 for it.
     */
    public static final long SEED_INFECTOR_ID = -2;

    /** A change of state within one infection. */
    public record Progression(String from, String to) {}

    public CaseDefinition {
        infectedStates = List.copyOf(infectedStates);
        progressions = List.copyOf(progressions);
    }
}
