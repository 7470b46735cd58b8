package io.tickgraph.scenario;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;

/** Finds the name that a misspelled name was meant to be. */
final class Suggestions {
    private static final int MAX_NAME_LENGTH = 100;

    private Suggestions() {}

    /** Returns the closest candidate, ignoring case, if at most a third of its characters differ. */
    static Optional<String> findSimilar(String name, Collection<String> candidates) {
        return candidates.stream()
                .filter(candidate -> {
                    int length = Math.max(name.length(), candidate.length());
                    return length <= MAX_NAME_LENGTH && computeEditDistance(name, candidate) <= length / 3;
                })
                .min(Comparator.comparingInt(candidate -> computeEditDistance(name, candidate)));
    }

    /** Returns whether at most two edits separate the names, which is rare for two valid keys of one table. */
    static boolean isTypingError(String name, String candidate) {
        return computeEditDistance(name, candidate) <= 2;
    }

    /** Returns a sentence that names the closest candidate, or all of them if none is close. */
    static String formatSuggestion(String name, Collection<String> candidates) {
        return findSimilar(name, candidates)
                .map(similar -> "Did you mean '" + similar + "'?")
                .orElse(
                        candidates.isEmpty()
                                ? "Remove it."
                                : "Expected one of: " + String.join(", ", candidates) + ".");
    }

    /** Counts insertions, deletions, substitutions and transpositions of adjacent characters. */
    private static int computeEditDistance(String first, String second) {
        String left = first.toLowerCase(Locale.ROOT);
        String right = second.toLowerCase(Locale.ROOT);
        int[][] distances = new int[left.length() + 1][right.length() + 1];
        for (int row = 0; row <= left.length(); row++) {
            for (int column = 0; column <= right.length(); column++) {
                int distance = row + column;
                if (row > 0 && column > 0) {
                    int substitutionCost = left.charAt(row - 1) == right.charAt(column - 1) ? 0 : 1;
                    distance = Math.min(
                            distances[row - 1][column - 1] + substitutionCost,
                            Math.min(distances[row - 1][column], distances[row][column - 1]) + 1);
                }
                if (row > 1
                        && column > 1
                        && left.charAt(row - 1) == right.charAt(column - 2)
                        && left.charAt(row - 2) == right.charAt(column - 1)) {
                    distance = Math.min(distance, distances[row - 2][column - 2] + 1);
                }
                distances[row][column] = distance;
            }
        }
        return distances[left.length()][right.length()];
    }
}
